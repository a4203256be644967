#pragma once

#include <deque>
#include <vector>

#include "base/latency_counts.h"
#include "base/time.h"
#include "coordinator/admin.h"
#include "protocol/cluster_map.h"

namespace gimbal::coordination {

// Keeps the whole cluster's latency for each second of the last few minutes, and whether data moved
// in it.
class LatencyHistory {
 public:
  explicit LatencyHistory(const Clock& clock) : clock_(clock) {}

  void Take(const LatencyCounts& latency) { Current().latency.Add(latency); }
  void NoteActivity(const ClusterMap& map);

  // Returns the seconds, oldest first, without the one that is still going on.
  std::vector<LatencySecond> Seconds() const;

 private:
  LatencySecond& Current();

  const Clock& clock_;
  std::deque<LatencySecond> seconds_;
};

}  // namespace gimbal::coordination
