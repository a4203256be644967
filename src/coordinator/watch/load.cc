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
    Reported& slot = slots_[load.slot];
    Usage& usage = slot.usage;
    const Usage before = usage;
    if (tablet == nullptr || !tablet->slots.Contains(load.slot)) tablet = map.FindTablet(load.slot);
    const bool falls_short = tablet != nullptr && Includes(tablet->filling, from) &&
                             load.key_value_bytes < usage.key_value_bytes;
    if (!falls_short) TakeSize(load, usage);

    // A new owner has counted for only a part of the period.
    if (std::exchange(slot.by, from) != from) continue;
    usage.growth =
        (static_cast<double>(usage.memory_bytes) - static_cast<double>(before.memory_bytes)) /
        seconds;
    TakeTraffic(load, usage.records - std::min(usage.records, before.records), seconds, weight,
                slot);
  }
}

void Load::TakeTraffic(const SlotLoad& load, uint64_t added, double seconds, double weight,
                       Reported& slot) {
  const auto smooth = [&](double& rate, double count) {
    const double change = weight * (count / seconds - rate);
    rate += change;
    return change;
  };
  smooth(slot.usage.traffic.reads, load.reads);
  smooth(slot.usage.traffic.writes, load.writes);
  const auto inserts = static_cast<double>(std::min<uint64_t>(added, load.writes));
  all_writes_.inserts += smooth(slot.writes.inserts, inserts);
  all_writes_.overwrites += smooth(slot.writes.overwrites, load.writes - inserts);
}

Load Load::WithRatesOf(const Load& earlier) const {
  Load mixed = *this;
  mixed.all_writes_ = earlier.all_writes_;
  for (size_t slot = 0; slot < std::min(slots_.size(), earlier.slots_.size()); ++slot) {
    mixed.slots_[slot].usage.traffic = earlier.slots_[slot].usage.traffic;
    mixed.slots_[slot].writes = earlier.slots_[slot].writes;
  }
  return mixed;
}

bool Load::HasHeardOf(SlotRange slots) const {
  const auto is_reported = [&](Slot slot) { return slots_[slot].by.has_value(); };
  return !slots_.empty() && std::ranges::all_of(slots.Each(), is_reported);
}

Usage Load::Of(SlotRange slots) const {
  Usage sum;
  if (slots_.empty()) return sum;
  // Some of a load's writes look like overwrites: they were retried, or had yet to commit.
  const bool is_loading = all_writes_.inserts > all_writes_.overwrites;
  for (const Slot slot : slots.Each()) {
    const auto& [usage, writes, by] = slots_[slot];
    sum.traffic.reads += usage.traffic.reads;
    sum.traffic.writes += usage.traffic.writes;
    sum.recurring.reads += usage.traffic.reads;
    sum.recurring.writes += is_loading ? 0 : writes.overwrites;
    sum.recurring_work_at_backup += is_loading ? 0 : WorkAtBackup(writes.overwrites);
    sum.growth += usage.growth;
    sum.records += usage.records;
    sum.key_value_bytes += usage.key_value_bytes;
    sum.memory_bytes += usage.memory_bytes;
  }
  return sum;
}

}  // namespace gimbal::coordination
