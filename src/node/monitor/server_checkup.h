#pragma once

#include <span>
#include <string>

#include "node/monitor/monitor.h"
#include "shard/vitals.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

// There are no `shards` until they have loaded their disks.
Checkup CheckUpServer(const std::string& name, const MemoryPool& pool,
                      std::span<const Vitals> shards);

}  // namespace gimbal
