#pragma once

#include <span>

#include "check/judge/judge.h"

namespace gimbal::check {

// Judges the promises that concern one key's operations, which are in order of invocation.
void JudgeKey(std::span<const Operation> history, const JudgeOptions& options, Verdict& verdict);

}  // namespace gimbal::check
