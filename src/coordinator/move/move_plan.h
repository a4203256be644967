#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/operation.h"

namespace gimbal::coordination {

// Where each part of an operator's range is to go; empty if the target has it already. Changes
// nothing. kUnavailable if the tablets are changing hands, which is soon over.
absl::StatusOr<std::vector<Leg>> PlanMove(const Context& context, const MoveRequest& request);

// What those slots of a tablet that is under repair are waiting for.
std::string DescribeRepair(const Context& context, const Tablet& tablet, SlotRange slots);

struct Replan {
  std::vector<Leg> legs;
  // Why the target, or one of the strays, is not ready.
  std::string refusal;
};
// New legs for those strays (see goal.h) that can go on now, in the waves that they were in.
Replan PlanAgain(const Context& context, const MoveRequest& request,
                 const std::vector<Leg>& strays);

// Gives the legs their way, which is `wanted` unless that is Way::kAuto, and tells the operation.
void ChooseWay(const Context& context, Way wanted, std::vector<Leg>& legs, Operation& operation);

}  // namespace gimbal::coordination
