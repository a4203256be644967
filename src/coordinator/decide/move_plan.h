#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/course.h"

namespace gimbal::coordination {

struct MovePlan {
  ServerId target{};
  // Those that belong to the move, and the remainders of the tablets that it splits. Empty if the
  // target has the range already.
  std::vector<Tablet> proposals;
  Course course;
};

// Shares a cap, if there is one, among the members that are filling for that move.
void DivideRate(const Load& load, uint64_t rate_max, MoveId id, std::span<Tablet> tablets);

// Changes nothing. kUnavailable if the tablets are changing hands, which is soon over.
absl::StatusOr<MovePlan> PlanMove(const Context& context, const MoveRequest& request, MoveId id);

}  // namespace gimbal::coordination
