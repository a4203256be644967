#pragma once

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
namespace gimbal::coordination {

// All but the coordinator's name.
ClusterStatus DescribeCluster(const Context& context);

size_t CountSharingAMachine(const Context& context);
size_t CountUnavailable(const Context& context);

}  // namespace gimbal::coordination
