#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "shard/request.h"
#include "shard/session_services.h"
#include "shard/shard_group.h"

namespace gimbal {

// One shard's end of the forwarding between a server's threads. Requests go to the shard that holds
// their slot and come back with their replies, in one batch a turn for each shard.
//
// - Other threads' connections share this shard's time through its run queue, as its own do.
// - A request is run even if its connection has closed since, as it would have been on that
//   connection's own thread. It is dropped only if it is held, or if megabytes of such have piled
//   up.
class Forwarder {
 public:
  explicit Forwarder(SessionServices& services);
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder();

  // This shard runs it at once. For another it leaves at the next Flush() or Receive().
  void Send(uint16_t shard, std::unique_ptr<Request> request);
  // The same for the way back to its connection.
  void Return(std::unique_ptr<Request> request);
  // Runs one that has come from elsewhere, in its turn.
  void Admit(std::unique_ptr<Request> request);
  // Executor::Hurry() at that shard, after the requests that have been sent to it.
  void Hurry(uint16_t shard, Slot slot);
  // Has every shard drop the held requests of the connections that are closed.
  void AnnounceClosing();

  // Runs the requests that have arrived, and delivers the replies. Returns whether there were any.
  bool Receive();
  void Flush();
  bool HasWork() const { return has_outgoing_ || has_closing_; }

 private:
  class Backlog;

  void Post(uint16_t shard, std::unique_ptr<Request> request);
  void Run(std::unique_ptr<Request> request);
  void Refuse(std::unique_ptr<Request> request, std::string_view why);
  void DropClosed();

  SessionServices& services_;
  // By the shard that they go to.
  std::vector<Inbox::Batch> outgoing_;
  bool has_outgoing_ = false;
  bool has_closing_ = false;
  Inbox::Batch incoming_;
  // Of the connections with requests that did not fit in the turn that received them.
  absl::flat_hash_map<const ReturnAddress*, std::unique_ptr<Backlog>> backlogs_;
  std::vector<const ReturnAddress*> emptied_backlogs_;
};

}  // namespace gimbal
