#pragma once

// An operator's move is a goal: its target is to own the range, with three complete copies. A
// repair may take any of its tablets, which have then *strayed*, and are put on their way again as
// soon as they can be. Only a cancel or a later order, such as a recovery, ends it early. See
// journal/goals.md.
//
// All of that is derived from the map and the move's record, so the next coordinator carries on.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/decide/operations.h"

namespace gimbal::coordination {

// The parts of the range that are in no move and have another owner than the target. Each lies in
// one tablet, and is a copy of the leg that it was in; without one it has only its slots and a way.
std::vector<Leg> StraysOf(const Context& context, const Operation& move);
// What the goal still lacks, whether or not the move has tablets.
std::optional<std::string> FindShortfall(const Context& context, const Operation& move);
// The first slots of tablets that must not settle yet, since the target would then free the part
// that it has copied.
std::vector<Slot> PartialCopiesOf(const Context& context, const Operation& move);

// Why a queued tablet cannot go where it was to go.
std::optional<std::string> FindObstacle(const Context& context, const Tablet& tablet);
// A fault that repair can do nothing about.
std::optional<std::string> FindDeadEnd(const Context& context, const Tablet& tablet);

// Works towards the goal of one move.
class Goal {
 public:
  explicit Goal(const Context& context) : context_(context) {}

  // Returns what must replace the strays that can go on, and notes in the move what the rest wait
  // for. `plans_apart` is the least time between two plans, each of which takes a census.
  std::vector<Tablet> Pursue(Operation& move, Duration plans_apart);

 private:
  struct Attempts {
    Instant last_at;
    int count = 0;
  };

  void YieldToLaterOrders(Operation& move);
  std::vector<Leg> ChooseDue(const Operation& move, std::vector<Leg> strays);
  std::vector<Tablet> SetOut(Operation& move, std::vector<Leg> legs);

  const Context& context_;
  OperationId orders_seen_{};
  Instant next_plan_;
  // Why the last plan left a stray out.
  std::string refusal_;
  // By a stray's first slot.
  std::map<Slot, Attempts> attempts_;
};

}  // namespace gimbal::coordination
