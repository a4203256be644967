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
constexpr double kWaveringSeconds = 10;
constexpr uint64_t kRecordOverhead = 48;

}  // namespace

// Returns how much an owner's report counts against the smoothed rates.
double Load::Weigh(ServerId from, const LoadReport& report, size_t servers) {
  const double seconds = Seconds(report.period);
  double expected = 0;
  double counted = 0;
  for (const SlotLoad& load : report.slots) {
    const auto& [inserts, overwrites, owners_reads, free_reads] = slots_[load.slot].rates;
    expected += (inserts + overwrites + owners_reads + free_reads) * seconds;
    counted += slots_[load.slot].ReadsAtBackups() * seconds + load.reads + load.writes;
  }
  // A shift of the load surprises in one direction, and chance by less than three deviations.
  const double scale = std::max({expected, counted, 1.0});
  const double surprise = (counted - expected) / scale;
  const double last = std::exchange(slots_[report.slots.front().slot].surprise, surprise);
  const double reversal = std::clamp(-surprise * last - 9 / scale, 0.0, 0.25);
  const double part = static_cast<double>(report.slots.size() * servers) / kSlotCount;
  // It rises before the balancer would act, and fades slowly.
  const double over = reversal > wavering_[from] ? kSmoothingSeconds : kWaveringSeconds;
  wavering_[from] += (reversal - wavering_[from]) * std::min(1.0, part * seconds / over);
  typical_wavering_ +=
      (reversal - typical_wavering_) * std::min(1.0, part * seconds / over / servers);

  const bool has_ended = expected > kEndedBelow * (counted + kEndedBelow);
  return has_ended ? 1 : 1 - std::exp(-seconds / kSmoothingSeconds);
}

void Load::Take(NodeId from, const LoadReport& report, const ClusterMap& map) {
  slots_.resize(kSlotCount);
  const double seconds = Seconds(report.period);
  if (seconds <= 0) return;
  for (const auto& [first, counts] : report.reads_at_backup) {
    const Tablet* tablet = map.FindTablet(first);
    if (tablet == nullptr || !Includes(tablet->members, from)) continue;
    const size_t place = std::ranges::find(tablet->members, from) - tablet->members.begin();
    for (size_t i = 0; i < counts.size() && place < kCopies; ++i) {
      slots_[first + i].reads_by_place[place] = counts[i] / seconds;
    }
  }
  if (report.slots.empty()) return;
  if (wavering_.size() > 2 * map.servers().size()) wavering_.clear();
  const double weight = Weigh(from.server, report, std::max(kCopies, map.servers().size()));
  const auto smooth = [&](double& rate, double count) {
    const double change = weight * (count / seconds - rate);
    rate += change;
    return change;
  };

  const Tablet* tablet = nullptr;
  for (const SlotLoad& load : report.slots) {
    Reported& slot = slots_[load.slot];
    Usage& usage = slot.usage;
    const Usage before = usage;
    if (tablet == nullptr || !tablet->slots.Contains(load.slot)) tablet = map.FindTablet(load.slot);
    const bool falls_short = tablet != nullptr && Includes(tablet->filling, from) &&
                             load.key_value_bytes < usage.key_value_bytes;
    if (!falls_short) {
      usage.records = load.records;
      usage.key_value_bytes = load.key_value_bytes;
      usage.memory_bytes =
          std::min(load.memory_bytes, load.key_value_bytes + kRecordOverhead * load.records);
    }

    // A new owner has counted for only a part of the period.
    if (std::exchange(slot.by, from) != from) continue;
    usage.growth =
        (static_cast<double>(usage.memory_bytes) - static_cast<double>(before.memory_bytes)) /
        seconds;
    smooth(usage.traffic.reads, load.reads);
    smooth(usage.traffic.writes, load.writes);
    smooth(slot.rates.free_reads, load.free_reads + slot.ReadsAtBackups() * seconds);
    smooth(slot.rates.owners_reads, load.reads - std::min(load.reads, load.free_reads));
    const uint64_t added = usage.records - std::min(usage.records, before.records);
    const auto inserts = static_cast<double>(std::min<uint64_t>(added, load.writes));
    all_.inserts += smooth(slot.rates.inserts, inserts);
    all_.overwrites += smooth(slot.rates.overwrites, load.writes - inserts);
  }
}

double Load::WaveringOf(ServerId id) const {
  return std::sqrt(std::max(typical_wavering_, wavering_.contains(id) ? wavering_.at(id) : 0));
}

bool Load::HasHeardOf(SlotRange slots) const {
  const auto is_reported = [&](Slot slot) { return slots_[slot].by.has_value(); };
  return !slots_.empty() && std::ranges::all_of(slots.Each(), is_reported);
}

Usage Load::Of(SlotRange slots) const {
  Usage sum;
  if (slots_.empty()) return sum;
  // Some of a load's writes look like overwrites: they were retried, or had yet to commit.
  const bool is_loading = all_.inserts > all_.overwrites;
  for (const Slot slot : slots.Each()) {
    const Usage& usage = slots_[slot].usage;
    const Rates& rates = slots_[slot].rates;
    sum.traffic.reads += usage.traffic.reads;
    sum.traffic.writes += usage.traffic.writes;
    sum.free_reads += rates.free_reads / kCopies;
    sum.recurring.reads += rates.owners_reads + rates.free_reads / kCopies;
    sum.recurring.writes += is_loading ? 0 : rates.overwrites;
    sum.recurring_work_at_backup += is_loading ? 0 : WorkAtBackup(rates.overwrites);
    sum.growth += usage.growth;
    sum.records += usage.records;
    sum.key_value_bytes += usage.key_value_bytes;
    sum.memory_bytes += usage.memory_bytes;
  }
  return sum;
}

}  // namespace gimbal::coordination
