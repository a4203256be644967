#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "transfer/cluster/courier.h"
#include "wire/region_role.h"

namespace gimbal::transfer {

// The roles that a cluster's tablets have, each once. There are several while a change is under
// way, or after one was interrupted.
absl::StatusOr<std::vector<RegionRole>> ReadRoles(Courier& cluster);

// Returns when every tablet has started an epoch in that role.
absl::Status SetRole(Courier& cluster, RegionRole role);

// In a term of its own.
RegionRole NewStandbyOf(int64_t source);

}  // namespace gimbal::transfer
