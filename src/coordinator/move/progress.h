#pragma once

#include "coordinator/decide/context.h"
#include "coordinator/decide/operation.h"

namespace gimbal::coordination {

// What an operator is told of it.
OperationStatus DescribeOperation(const Context& context, const Operation& operation);

// The target of an operator's move owns the whole range, and serves it.
bool HasHandedOver(const Context& context, const Operation& move);

}  // namespace gimbal::coordination
