#pragma once

#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// What each shard owns after init, unless the cluster is large.
inline constexpr size_t kTabletsPerShard = 4;

size_t CountFirstTablets(const std::vector<const ServerInfo*>& servers, size_t tablets_per_shard);

// The first tablets: equal in size, spread evenly over the willing servers, of which there must be
// at least kCopies. Neighbours have different owners, so a hot range is spread from the start.
std::vector<Tablet> LayOut(const Context& context, size_t tablets_per_shard);

}  // namespace gimbal::coordination
