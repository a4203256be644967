#pragma once

#include <cstdint>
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

  double Requests() const { return traffic.reads + traffic.writes; }
};

// Each slot's size and smoothed request rate, as its owners have reported them.
class Load {
 public:
  // `map` may be old or empty.
  void Take(NodeId from, const LoadReport& report, const ClusterMap& map);

  Usage Of(SlotRange slots) const;

 private:
  // Empty until the first report.
  std::vector<Usage> slots_;
};

}  // namespace gimbal::coordination
