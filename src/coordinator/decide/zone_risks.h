#pragma once

#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/memory_account.h"

namespace gimbal::coordination {

// For each zone that has a live server, by name: whether the cluster would survive its loss.
std::vector<ZoneStatus> DescribeZones(const Context& context, const MemoryAccount& memory);

}  // namespace gimbal::coordination
