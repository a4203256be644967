#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>

#include "base/latency_counts.h"
#include "base/time.h"
#include "coordinator/admin.h"
#include "protocol/cluster_map.h"
#include "protocol/report_messages.h"

namespace gimbal::coordination {

// Keeps each server's latency and errors, and the hottest keys, for the last few seconds. They are
// only shown to operators; no decision depends on them.
class RecentRequests {
 public:
  explicit RecentRequests(const Clock& clock) : clock_(clock) {}

  void Take(ServerId from, const LatencyReport& report);
  RequestSummary Summarize(const ClusterMap& map) const;

 private:
  struct Counts {
    LatencyCounts latency;
    uint64_t errors = 0;
    uint64_t redirects = 0;
  };
  using KeyCounts = std::map<std::pair<Slot, std::string>, uint64_t>;
  struct Second {
    int64_t number = 0;
    std::map<ServerId, Counts> servers;
    KeyCounts keys;
  };

  int64_t PresentSecond() const { return clock_.Now().time_since_epoch() / 1s; }

  const Clock& clock_;
  std::deque<Second> seconds_;
};

}  // namespace gimbal::coordination
