#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "shard/session.h"
#include "wire/message.h"

namespace gimbal {

// Scans and flushes this shard's slots for its server's other shards, and for the servers that
// cover them. Each request runs in a session of its own, and so by the same rules as a client's.
class SweepResponder {
 public:
  SweepResponder(SessionServices& services, const NodeView& node, Outbox& outbox);
  SweepResponder(const SweepResponder&) = delete;
  SweepResponder& operator=(const SweepResponder&) = delete;
  ~SweepResponder();

  void OnRequest(NodeId from, const SweepRequest& request);
  // Sends the replies that are ready.
  void Advance(Instant now);

 private:
  struct Job;
  using RequestId = std::pair<NodeId, uint64_t>;

  SessionServices& services_;
  const NodeView& node_;
  Outbox& outbox_;
  std::map<RequestId, std::unique_ptr<Job>> running_;
  // Until its lease ends. A copy of the request could otherwise delete what was written after the
  // reply.
  std::map<RequestId, Instant> flushed_;
};

}  // namespace gimbal
