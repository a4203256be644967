#pragma once

#include <string_view>

#include "check/operation.h"

namespace gimbal::check {

// Returns `op` with what the replies to its commands say; they lie one after another. `plain` also
// accepts the refusals that only Redis has.
Operation Interpret(Operation op, std::string_view replies, bool plain);

}  // namespace gimbal::check
