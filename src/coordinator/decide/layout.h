#pragma once

#include <absl/status/status.h>

#include "coordinator/decide/context.h"
#include "coordinator/decide/placement.h"

namespace gimbal::coordination {

// What each shard owns after init, unless the cluster is large.
inline constexpr size_t kTabletsPerShard = 4;

struct MapSize {
  // Runs of neighbouring slots that have the same servers, and the same one as their owner.
  size_t ranges = 0;
  size_t tablets = 0;
};
MapSize SizeOfFirstMap(const Servers& servers);

// See Admin::Init(). The first tablets are equal in size, and spread evenly over the willing
// servers. Each server owns a few ranges, each with other backups, and a range's tablets are dealt
// to the server's shards. See journal/placing-slots-on-servers.md.
absl::Status InitTablets(const Context& context, size_t servers, size_t tablets_per_shard);

}  // namespace gimbal::coordination
