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
// A rise by this factor is believed only when it has lasted. A bulk load or a backup passes through
// each slot within one report, or two.
constexpr double kSurgeOver = 4;
constexpr int kSurgingReportsIgnored = 2;
constexpr double kLeapOver = 1.25;
// This many more requests, or records, from one report to the next may be chance.
constexpr double kChanceMax = 32;
constexpr uint64_t kRecordOverhead = 48;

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
    SlotRecord& slot = slots_[load.slot];
    Usage& usage = slot.usage;
    // A new owner has counted for only a part of the period.
    const std::optional<NodeId> last_reporter = std::exchange(slot.reporter, from);
    if (last_reporter.value_or(from) == from) TakeTraffic(load, seconds, weight, slot);

    if (tablet == nullptr || !tablet->slots.Contains(load.slot)) tablet = map.FindTablet(load.slot);
    const bool falls_short = tablet != nullptr && Includes(tablet->filling, from) &&
                             load.key_value_bytes < usage.key_value_bytes;
    if (falls_short) continue;
    if (last_reporter && load.records > kLeapOver * usage.records + kChanceMax) {
      records_loaded_ += load.records - usage.records;
    }
    usage.records = load.records;
    usage.key_value_bytes = load.key_value_bytes;
    usage.memory_bytes =
        std::min(load.memory_bytes, load.key_value_bytes + kRecordOverhead * load.records);
  }
}

void Load::TakeTraffic(const SlotLoad& load, double seconds, double weight, SlotRecord& slot) {
  const auto smooth = [&](double& rate, double count) {
    rate += weight * (count / seconds - rate);
  };
  Usage& usage = slot.usage;
  smooth(usage.traffic.reads, load.reads);
  smooth(usage.traffic.writes, load.writes);

  const double count = static_cast<double>(load.reads) + load.writes;
  const bool surges = count > kSurgeOver * usage.lasting_requests * seconds + kChanceMax;
  slot.surging_reports = surges ? slot.surging_reports + 1 : 0;
  if (!surges) {
    smooth(usage.lasting_requests, count);
  } else if (slot.surging_reports > kSurgingReportsIgnored) {
    usage.lasting_requests = usage.traffic.reads + usage.traffic.writes;
  }
}

Usage Load::Of(SlotRange slots) const {
  Usage sum;
  if (slots_.empty()) return sum;
  for (const Slot slot : slots.Each()) {
    const Usage& usage = slots_[slot].usage;
    sum.traffic.reads += usage.traffic.reads;
    sum.traffic.writes += usage.traffic.writes;
    sum.lasting_requests += usage.lasting_requests;
    sum.records += usage.records;
    sum.key_value_bytes += usage.key_value_bytes;
    sum.memory_bytes += usage.memory_bytes;
  }
  return sum;
}

}  // namespace gimbal::coordination
