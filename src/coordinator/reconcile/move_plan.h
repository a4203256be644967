#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/placement/context.h"
#include "coordinator/reconcile/course.h"

namespace gimbal::coordination {

struct MovePlan {
  ServerId target{};
  // The proposals of the move, and the remainders of the tablets that it splits. It is empty if the
  // target has the range already.
  std::vector<Tablet> proposals;
  Course course;
};

// Shares a cap, if there is one, among the members that are filling for that move.
void DivideRate(const Load& load, uint64_t rate_max, MoveId id, std::span<Tablet> tablets);

// Plans a move, and changes nothing. Returns kUnavailable if the tablets are in a handover, which
// is soon over.
absl::StatusOr<MovePlan> PlanMove(const Context& context, const MoveRequest& request, MoveId id);

}  // namespace gimbal::coordination
