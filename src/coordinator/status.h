#pragma once

#include "coordinator/admin.h"
#include "coordinator/placement/context.h"
namespace gimbal::coordination {

// Fills in the whole status except the coordinator's name.
ClusterStatus DescribeCluster(const Context& context);

size_t CountUnavailable(const Context& context);

}  // namespace gimbal::coordination
