#pragma once

#include <vector>

#include "check/judge/judge.h"

namespace gimbal::check {

// Finds each range's longest time without a read, and without a write, and judges them against
// `options.available_within`. Reorders the history.
void JudgeAvailability(std::vector<Operation>& history, const JudgeOptions& options,
                       Verdict& verdict);

}  // namespace gimbal::check
