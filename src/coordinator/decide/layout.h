#pragma once

#include <absl/status/status.h>

#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// What each shard owns after init, unless the cluster is large.
inline constexpr size_t kTabletsPerShard = 4;

size_t CountFirstTablets(const std::vector<const ServerInfo*>& servers, size_t tablets_per_shard);

// See Admin::Init(). The first tablets are equal in size, and spread evenly over the willing
// servers. Neighbours have different owners, so a hot range is spread from the start.
absl::Status InitTablets(const Context& context, size_t servers, size_t tablets_per_shard);

}  // namespace gimbal::coordination
