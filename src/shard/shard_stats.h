#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/cluster_map.h"
#include "protocol/report_messages.h"
#include "shard/client_memory.h"
#include "shard/meters.h"

namespace gimbal {

// A copy of a shard's figures, for another thread. Its cost does not grow with slots or records.
struct ShardStats {
  Meters meters;
  MapVersion map_version = 0;
  // The map has this incarnation as live.
  bool admitted = false;
  // Since the shard was admitted, it has seen a map in which no tablet lacks a copy. This stays
  // true through later repairs, or one crash would make every server unready at once.
  bool ready = false;
  bool leaving = false;
  size_t clients = 0;
  ClientMemory::Usage client_memory;
  uint64_t requests = 0;
  RequestStats request_stats;
  size_t requests_waiting = 0;
  uint64_t records = 0;

  FillCounts filled;
  uint64_t slots_incomplete = 0;

  Duration busy_time{};
  bool polling = false;

  // The rate that the flow controller allows.
  double bulk_rate = 0;
  size_t bulk_window_bytes = 0;
  Duration latency_target{};
  Duration round_trip_target{};
};

}  // namespace gimbal
