#pragma once

#include <cstddef>
#include <cstdint>

#include "command/command.h"
#include "scheduler/input_queue.h"
#include "shard/client_memory.h"
#include "shard/meters.h"
#include "wire/cluster_map.h"
#include "wire/report_messages.h"

namespace gimbal {

// A copy of a shard's figures, for another thread. Its cost does not grow with slots or records.
struct Vitals {
  Meters meters;
  MapVersion map_version = 0;
  // The map has this incarnation as live.
  bool admitted = false;
  // Since it was admitted, it has seen a map in which no tablet lacks a copy. This stays true
  // through later repairs, or one crash would make every server unready at once. But it is false
  // whenever copies share a machine in a cluster that knows of three, and until a
  // coordinator has reached the server at its address.
  bool ready = false;
  bool leaving = false;
  size_t clients = 0;
  ClientMemory::Usage client_memory;
  uint64_t requests = 0;
  // The transport fills these in.
  InputQueue::Counts input;
  KeyCounts key_counts;
  RequestCounts::Errors errors;
  size_t requests_waiting = 0;
  uint64_t records = 0;
  size_t change_log_bytes = 0;
  // In seconds, if it owns slots of a standby. It is infinite until a follower has caught up.
  std::optional<double> standby_lag;

  FillCounts filled;
  uint64_t slots_incomplete = 0;

  Duration busy_time{};
  bool polling = false;

  // What paces bulk data.
  double bulk_share = 0;
  size_t bulk_window_bytes = 0;
};

}  // namespace gimbal
