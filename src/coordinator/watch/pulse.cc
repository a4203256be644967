#include "coordinator/watch/pulse.h"

namespace gimbal::coordination {
namespace {

// What the dashboard shows; longer history is Prometheus's job.
constexpr size_t kSecondsKept = 300;

}  // namespace

void Pulse::NoteActivity(const ClusterMap& map) {
  LatencySecond& second = Current();
  for (const Tablet& tablet : map.tablets()) {
    second.moving |= tablet.IsMoving() && !tablet.IsQueued();
    second.repairing |= tablet.IsUnderRepair();
  }
}

std::vector<LatencySecond> Pulse::Seconds() const {
  return {seconds_.begin(), seconds_.end() - (seconds_.empty() ? 0 : 1)};
}

LatencySecond& Pulse::Current() {
  const WallMs began = clock_.WallNow() / 1000 * 1000;
  if (seconds_.empty() || seconds_.back().at != began) seconds_.push_back({.at = began});
  if (seconds_.size() > kSecondsKept) seconds_.pop_front();
  return seconds_.back();
}

}  // namespace gimbal::coordination
