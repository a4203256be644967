#pragma once

#include <span>
#include <string>

#include "server/monitor/monitor.h"
#include "shard/shard_stats.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

// There are no `shards` until they have loaded their disks.
HealthReport ServerHealth(const std::string& name, const MemoryPool& pool,
                          std::span<const ShardStats> shards);

}  // namespace gimbal
