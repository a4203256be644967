#pragma once

#include <optional>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/operation.h"

namespace gimbal::coordination {

// Measures the p99 of a move's range, for the operator. No decision depends on it, and a new
// coordinator starts to measure afresh.
class LatencyWatch {
 public:
  LatencyWatch(const Context& context, const Operation& move);

  // Of the last second.
  Duration Lately() const;
  // Updates `move.p99`. Call it in every round.
  void Review(Operation& move);
  // Once the move has arrived: it has a first figure for the time after it, or will get none soon.
  bool KnowsAfter(const Operation& move) const;
  // It has all that it will use.
  bool HasEnded() const;

 private:
  LatencyCounts Take();

  const Context& context_;
  SlotRange slots_;
  std::vector<NodeId> shards_;
  Instant sampled_at_;
  std::optional<Instant> arrived_at_;
  LatencyCounts during_;
  LatencyCounts after_;
};

}  // namespace gimbal::coordination
