#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <string_view>

#include "command/table.h"
#include "gateway/relayed_request.h"
#include "gimbal/client.h"

namespace gimbal::gateway {

// Requests that follow each other on one slot of one connection, and go as one TRANSACT. So they
// keep their order through any retry, and cost one round trip and one outcome.
//
// Nobody can tell that from their having run in a row. The run takes a version for each write, but
// all its records get the last. So it ends before a write to a key whose version it has shown.
class Run {
 public:
  // A server runs these in one slice of its time.
  static constexpr size_t kSizeMax = 128;

  // No script, since it could show the version of any key.
  static bool MayCarry(const Command& command);

  // Servers of 0.3.0 cannot take several versions at once, so there a run has one write at most.
  Run(RelayedRequest& first, bool may_write_twice)
      : first_(first), last_(&first), may_write_twice_(may_write_twice), writes_(first.writes) {}

  // The request that waits only for the last one, if it fits.
  RelayedRequest* Candidate();
  void Add(RelayedRequest& candidate);
  size_t size() const { return size_; }

  // Returns false if the library has no room for it. A run with a large reply, or one that is
  // costly, is refused and changes nothing.
  bool Send(Duration timeout, client::Client& cluster, client::Client::Callback done) const;

  // What one request would have got, given its element of the run's reply.
  static client::Result ResultOf(const client::Reply& element);

 private:
  RelayedRequest& first_;
  RelayedRequest* last_;
  const bool may_write_twice_;
  size_t writes_;
  size_t size_ = 1;
  size_t bytes_ = 0;
  absl::InlinedVector<std::string_view, 4> keys_shown_;
};

}  // namespace gimbal::gateway
