#pragma once

#include <set>
#include <utility>
#include <vector>

#include "tablet/context.h"
#include "tablet/fill/bulk_puller.h"

namespace gimbal {

// Answers probes, and hands echoes to the puller. Both wait for the end of their turn, when the
// shard knows how much of the round trip may be its own doing, and not the links'.
//
// While no bulk data flows through this server it also probes its peers in turn, so that the next
// move knows their tail at rest.
class Probes {
 public:
  Probes(Context& context, BulkPuller& puller) : context_(context), puller_(puller) {}

  void OnProbe(NodeId from, const Probe& probe) { probes_.emplace_back(from, probe); }
  void OnEcho(NodeId from, const Echo& echo) { echoes_.emplace_back(from, echo); }
  void OnPeerHeard(NodeId peer) { heard_.insert(peer); }

  // Just before the turn's output is sent. None of its input came before `input_since`.
  void EndTurn(Instant input_since, bool has_requests);
  void Tick(Instant now, Instant was_due_at);

 private:
  bool IsAtRest();
  void ProbeAtRest(Instant now);

  Context& context_;
  BulkPuller& puller_;
  // Of this turn.
  std::vector<std::pair<NodeId, Probe>> probes_;
  std::vector<std::pair<NodeId, Echo>> echoes_;
  // See Echo::lag.
  Duration lag_{};

  // Since the last tick.
  std::set<NodeId> heard_;
  NodeId probed_at_rest_;
  Instant rest_probed_at_ = Instant::min();
  MapVersion rest_checked_in_ = 0;
  bool is_at_rest_ = false;
};

}  // namespace gimbal
