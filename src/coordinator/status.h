#pragma once

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {

// All but the coordinator's name.
ClusterStatus DescribeCluster(const Context& context, const Roster& roster);

size_t CountUnavailable(const Context& context, const Roster& roster);

}  // namespace gimbal::coordination
