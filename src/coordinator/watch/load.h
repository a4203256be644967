#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coordinator/admin.h"
#include "wire/cluster_map.h"
#include "wire/report_messages.h"

namespace gimbal::coordination {

// Of one copy of some slots.
struct Usage {
  Traffic traffic;
  uint64_t records = 0;
  uint64_t key_value_bytes = 0;
  // What a new copy would need: without the garbage, which comes and goes.
  uint64_t memory_bytes = 0;
  // Requests a second, without bursts that were over before a move could have helped.
  double lasting_requests = 0;
};

// Each slot's size and smoothed request rate, as its owners have reported them.
class Load {
 public:
  // `map` may be old or empty.
  void Take(NodeId from, const LoadReport& report, const ClusterMap& map);

  Usage Of(SlotRange slots) const;
  // Of the records that came in leaps, as they do when a load goes through the slots in turn.
  uint64_t records_loaded() const { return records_loaded_; }

 private:
  struct SlotRecord {
    Usage usage;
    std::optional<NodeId> reporter;
    int surging_reports = 0;
  };

  static void TakeTraffic(const SlotLoad& load, double seconds, double weight, SlotRecord& slot);

  // Empty until the first report.
  std::vector<SlotRecord> slots_;
  uint64_t records_loaded_ = 0;
};

}  // namespace gimbal::coordination
