#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "coordinator/admin.h"
#include "coordinator/config.h"
#include "protocol/message.h"
#include "protocol/meta_store.h"

namespace gimbal {

// One coordinator process, active or standing by. It is not thread-safe. The driver calls EndTurn()
// after any other calls, including admin calls and the MetaStore's callbacks, and also by
// NextDeadline(). A coordinator sends only to shards from which it has had a message.
class Coordinator {
 public:
  Coordinator(CoordinatorConfig config, const Clock& clock, Outbox& outbox, MetaStore& store);
  ~Coordinator();

  void OnMessage(NodeId from, const Message& message);
  // Reports that a shard has closed its connection, as happens when its process ends. The driver
  // may leave this out.
  void OnHangUp(NodeId from);
  void EndTurn();
  Instant NextDeadline() const;

  // Gives up its term, if it has one, and seeks no other.
  void Resign();
  bool HasResigned() const;

  Leader leader() const;
  // kUnavailable on a standby; kFailedPrecondition if the store has lost what the servers have
  // seen. The pointer is good until the next call on this object or callback from the store.
  absl::StatusOr<Admin*> admin();
  // The latest map that this coordinator knows to be recorded. A standby's may be old.
  const ClusterMap& map() const;
  // The recent events after that sequence number, oldest first.
  std::vector<Event> EventsAfter(uint64_t sequence) const;
  // The cluster's latency in each second of the last few minutes, oldest first.
  std::vector<LatencySecond> RecentLatency() const;
  RequestSummary SummarizeRequests() const;

  // Crashes if an invariant of the term is broken. The simulator calls this after every turn.
  void CheckInvariants() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace gimbal
