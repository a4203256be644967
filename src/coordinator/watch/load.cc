#include "coordinator/watch/load.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace gimbal::coordination {
namespace {

// Long enough to even out chance, short enough to follow a shift within a few reports.
constexpr double kSmoothingSeconds = 2;
// A fall by this factor is no chance. Smoothed, a bulk load would be balanced long after its end.
constexpr double kEndedBelow = 16;
constexpr uint64_t kRecordOverhead = 48;

}  // namespace

void Load::Take(NodeId from, const LoadReport& report, const ClusterMap& map) {
  slots_.resize(kSlotCount);
  const double seconds = Seconds(report.period);
  if (seconds <= 0) return;
  double expected = 0;
  double counted = 0;
  for (const SlotLoad& load : report.slots) {
    expected += slots_[load.slot].Requests() * seconds;
    counted += static_cast<double>(load.reads) + load.writes;
  }
  const bool has_ended = expected > kEndedBelow * (counted + kEndedBelow);
  const double weight = has_ended ? 1 : 1 - std::exp(-seconds / kSmoothingSeconds);

  const Tablet* tablet = nullptr;
  for (const SlotLoad& load : report.slots) {
    Usage& usage = slots_[load.slot];
    usage.traffic.reads += weight * (load.reads / seconds - usage.traffic.reads);
    usage.traffic.writes += weight * (load.writes / seconds - usage.traffic.writes);

    if (tablet == nullptr || !tablet->slots.Contains(load.slot)) tablet = map.FindTablet(load.slot);
    const bool falls_short = tablet != nullptr && Includes(tablet->filling, from) &&
                             load.key_value_bytes < usage.key_value_bytes;
    if (falls_short) continue;
    usage.records = load.records;
    usage.key_value_bytes = load.key_value_bytes;
    usage.memory_bytes =
        std::min(load.memory_bytes, load.key_value_bytes + kRecordOverhead * load.records);
  }
}

Usage Load::Of(SlotRange slots) const {
  Usage sum;
  if (slots_.empty()) return sum;
  for (const Slot slot : slots.Each()) {
    const Usage& usage = slots_[slot];
    sum.traffic.reads += usage.traffic.reads;
    sum.traffic.writes += usage.traffic.writes;
    sum.records += usage.records;
    sum.key_value_bytes += usage.key_value_bytes;
    sum.memory_bytes += usage.memory_bytes;
  }
  return sum;
}

}  // namespace gimbal::coordination
