#include "coordinator/health/load.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace gimbal::coordination {
namespace {

// Rates are smoothed over a time that evens out chance, and still follows a shift within a few
// reports.
constexpr double kSmoothingSeconds = 2;
// A rate that falls by this factor has really ended, and is not smoothed. Otherwise a bulk load
// would be balanced long after its end.
constexpr double kEndedBelow = 16;
constexpr uint64_t kRecordOverhead = 48;

constexpr double kBackups = kCopies - 1;

// Rough costs, against a stock client's read. The balancer corrects what they predict for a shard
// by the time that it is busy.
constexpr double kCostOfAMultiplexedRead = 0.5;
constexpr double kCostOfOrderingAWrite = 2;
constexpr double kCostOfBackingUpAWrite = 1;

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
  for (const SlotReads& reads : report.reads) Count(reads);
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

    // A new owner has counted for only a part of the period, and the old one may have reported its
    // last reads as a backup's.
    const std::optional<NodeId> earlier = std::exchange(slot.by, from);
    if (earlier != from) {
      slot.is_by_a_new_owner = earlier.has_value();
      slot.reads_counted = {};
      continue;
    }
    usage.growth =
        (static_cast<double>(usage.memory_bytes) - static_cast<double>(before.memory_bytes)) /
        seconds;
    TakeTraffic(load, usage.records - std::min(usage.records, before.records), seconds, weight,
                slot);
  }
}

void Load::Count(const SlotReads& reads) {
  Reads& counted = slots_[reads.slot].reads_counted;
  if (reads.as_owner) {
    counted.owner_multiplexed += reads.multiplexed;
  } else {
    counted.backups_direct += reads.reads - reads.multiplexed;
    counted.backups_multiplexed += reads.multiplexed;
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
  const Reads counted = std::exchange(slot.reads_counted, {});
  smooth(slot.reads.owner_multiplexed, counted.owner_multiplexed);
  if (!std::exchange(slot.is_by_a_new_owner, false)) {
    smooth(slot.reads.backups_direct, counted.backups_direct);
    smooth(slot.reads.backups_multiplexed, counted.backups_multiplexed);
  }
  const auto inserts = static_cast<double>(std::min<uint64_t>(added, load.writes));
  all_writes_.inserts += smooth(slot.writes.inserts, inserts);
  all_writes_.overwrites += smooth(slot.writes.overwrites, load.writes - inserts);
}

Usage Load::Of(SlotRange slots) const {
  Usage sum;
  if (slots_.empty()) return sum;
  // Some of a load's writes look like overwrites: they were retried, or had yet to commit.
  const bool is_loading = all_writes_.inserts > all_writes_.overwrites;
  for (const Slot slot : slots.Each()) {
    const Usage& usage = slots_[slot].usage;
    const Reads& reads = slots_[slot].reads;
    const double writes = is_loading ? 0 : slots_[slot].writes.overwrites;
    sum.traffic.reads += usage.traffic.reads;
    sum.traffic.writes += usage.traffic.writes;
    sum.work.Add(
        {.owner = usage.traffic.reads - reads.owner_multiplexed + kCostOfOrderingAWrite * writes,
         .backup = reads.backups_direct / kBackups + kCostOfBackingUpAWrite * writes,
         .owner_shared = kCostOfAMultiplexedRead * reads.owner_multiplexed,
         .backup_shared = kCostOfAMultiplexedRead * reads.backups_multiplexed / kBackups});
    sum.growth += usage.growth;
    sum.records += usage.records;
    sum.key_value_bytes += usage.key_value_bytes;
    sum.memory_bytes += usage.memory_bytes;
  }
  return sum;
}

}  // namespace gimbal::coordination
