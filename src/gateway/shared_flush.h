#pragma once

#include <vector>

#include "base/time.h"
#include "gimbal/client.h"

namespace gimbal::gateway {

// Empties the cluster for one thread's sessions, one sweep at a time. A sweep answers every
// FLUSHALL that was waiting when it began, so none waits for more than two, however many there are.
class SharedFlush {
 public:
  explicit SharedFlush(client::Client& cluster) : cluster_(cluster) {}

  // As Client::Flush(). A sweep goes on while any of those that it answers has time left.
  [[nodiscard]] bool Join(client::Client::TimeLeft time_left, client::Client::Callback done);

 private:
  struct Caller {
    client::Client::TimeLeft time_left;
    client::Client::Callback done;
  };

  bool Begin();
  Duration TimeLeft() const;
  void OnResult(const client::Result& result);

  client::Client& cluster_;
  // Of the sweep that is under way, and of the next.
  std::vector<Caller> running_;
  std::vector<Caller> waiting_;
};

}  // namespace gimbal::gateway
