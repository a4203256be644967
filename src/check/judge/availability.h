#pragma once

#include <vector>

#include "check/judge/judge.h"

namespace gimbal::check {

// Finds the longest time that each range, or a slot in it, went without a read, and without a
// write, and judges them against `options.available_within`. Reorders the history.
void JudgeAvailability(std::vector<Operation>& history, const JudgeOptions& options,
                       Verdict& verdict);

}  // namespace gimbal::check
