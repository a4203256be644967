#pragma once

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// A member that is back has only its absence to make up, so it takes the seat of a replacement
// that still has much to copy. See journal/coming-back.md.
void RecallAbsentees(const Context& context);

}  // namespace gimbal::coordination
