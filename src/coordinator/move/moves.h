#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/move/goal.h"
#include "coordinator/move/latency_watch.h"

namespace gimbal::coordination {

// Takes the tablets of moves to their targets, wave by wave, and follows every operation to its
// end. It looks only at the tablets that belong to one.
class Moves {
 public:
  explicit Moves(const Context& context) : context_(context), operations_(*context.operations) {}

  // A target that takes a copy off a draining server joins that drain. The others become steps of
  // the balancer: one for each reason and new owner.
  void Begin(std::span<const Target> targets);
  // Writes tablets of the operation, with their shares of its cap.
  void Write(const Operation& operation, Change change);
  // Does at once what the next Review() would do for its tablets.
  void Advance(Operation& operation);

  // `recorded` is the version of the map that is in the store. `held` are the first slots of the
  // tablets that must keep their owners for now.
  void Review(MapVersion recorded, std::set<Slot> held);
  // The first slots of the tablets that must not settle yet, though they may be complete.
  std::set<Slot> HeldBack() const;

 private:
  // Of an operator's move. A new coordinator measures and waits afresh.
  struct Watch {
    LatencyWatch latency;
    Goal goal;
    std::optional<Instant> freed_by;
  };

  void Pursue(Operation& move);
  void DropUnreachableTargets(Operation& operation);
  void KeepOnCourse(const Operation& operation);
  void NoteArrival(Operation& operation);
  bool ExpectsTablets(Operation& operation);
  void AwaitRelease(Operation& move, Watch& watch);

  const Context& context_;
  Operations& operations_;
  std::set<Slot> held_;
  std::map<OperationId, Watch> watches_;
};

// The tablet as it is without the move that it was queued for.
Tablet Dequeued(Tablet tablet);

}  // namespace gimbal::coordination
