#include "coordinator/watch/load.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace gimbal::coordination {
namespace {

// Long enough to even out chance, short enough to follow a shift within a few reports.
constexpr double kSmoothingSeconds = 2;
// A fall by this factor is no chance. Smoothed, a bulk load would be balanced long after its end.
constexpr double kEndedBelow = 16;
constexpr uint64_t kRecordOverhead = 48;

void TakeTraffic(const SlotLoad& load, double inserts, double seconds, double weight,
                 Usage& usage) {
  const auto smooth = [&](double& rate, double count) {
    rate += weight * (count / seconds - rate);
  };
  smooth(usage.traffic.reads, load.reads);
  smooth(usage.traffic.writes, load.writes);
  smooth(usage.recurring_requests, load.reads + std::max(0.0, load.writes - inserts));
}

void TakeSize(const SlotLoad& load, Usage& usage) {
  usage.records = load.records;
  usage.key_value_bytes = load.key_value_bytes;
  usage.memory_bytes =
      std::min(load.memory_bytes, load.key_value_bytes + kRecordOverhead * load.records);
}

}  // namespace

void Load::Take(NodeId from, const LoadReport& report, const ClusterMap& map) {
  slots_.resize(kSlotCount);
  const double seconds = Seconds(report.period);
  if (seconds <= 0) return;
  double expected = 0;
  double counted = 0;
  for (const SlotLoad& load : report.slots) {
    const Traffic& traffic = slots_[load.slot].usage.traffic;
    expected += (traffic.reads + traffic.writes) * seconds;
    counted += static_cast<double>(load.reads) + load.writes;
  }
  const bool has_ended = expected > kEndedBelow * (counted + kEndedBelow);
  const double weight = has_ended ? 1 : 1 - std::exp(-seconds / kSmoothingSeconds);

  const Tablet* tablet = nullptr;
  for (const SlotLoad& load : report.slots) {
    auto& [usage, reported_by] = slots_[load.slot];
    const Usage before = usage;
    if (tablet == nullptr || !tablet->slots.Contains(load.slot)) tablet = map.FindTablet(load.slot);
    const bool falls_short = tablet != nullptr && Includes(tablet->filling, from) &&
                             load.key_value_bytes < usage.key_value_bytes;
    if (!falls_short) TakeSize(load, usage);

    // A new owner has counted for only a part of the period.
    if (std::exchange(reported_by, from) != from) continue;
    usage.growth =
        (static_cast<double>(usage.memory_bytes) - static_cast<double>(before.memory_bytes)) /
        seconds;
    const uint64_t inserts = usage.records - std::min(usage.records, before.records);
    TakeTraffic(load, static_cast<double>(inserts), seconds, weight, usage);
  }
}

Usage Load::Of(SlotRange slots) const {
  Usage sum;
  if (slots_.empty()) return sum;
  for (const Slot slot : slots.Each()) {
    const Usage& usage = slots_[slot].usage;
    sum.traffic.reads += usage.traffic.reads;
    sum.traffic.writes += usage.traffic.writes;
    sum.recurring_requests += usage.recurring_requests;
    sum.growth += usage.growth;
    sum.records += usage.records;
    sum.key_value_bytes += usage.key_value_bytes;
    sum.memory_bytes += usage.memory_bytes;
  }
  return sum;
}

}  // namespace gimbal::coordination
