#pragma once

#include <deque>
#include <vector>

#include "base/latency_counts.h"
#include "base/time.h"
#include "coordinator/admin.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// The whole cluster's latency for each of the last few minutes' seconds, and what moved meanwhile.
class Pulse {
 public:
  explicit Pulse(const Clock& clock) : clock_(clock) {}

  void Take(const LatencyCounts& latency) { Current().latency.Add(latency); }
  void NoteActivity(const ClusterMap& map);

  // Oldest first, without the second that is still going on.
  std::vector<LatencySecond> Seconds() const;

 private:
  LatencySecond& Current();

  const Clock& clock_;
  std::deque<LatencySecond> seconds_;
};

}  // namespace gimbal::coordination
