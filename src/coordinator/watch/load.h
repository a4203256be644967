#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/admin.h"
#include "wire/cluster_map.h"
#include "wire/report_messages.h"

namespace gimbal::coordination {

// Work is counted in reads. A write costs about six, half of that at its owner. See
// journal/balancing-by-work.md.
inline double WorkAtOwner(const Traffic& traffic) { return traffic.reads + 3 * traffic.writes; }
// Packets are most of it, and writes share those once a slot has one for each tick of the link.
inline double WorkAtBackup(double writes_of_a_slot) {
  constexpr double kTicksPerSecond = 1400;
  return 0.25 * writes_of_a_slot + 1.25 * std::min(writes_of_a_slot, kTicksPerSecond);
}
// The part of an owner's work that falls to the connections' threads, whichever shard has the slot.
inline double WorkAtConnections(const Traffic& traffic) {
  return 0.75 * (traffic.reads + traffic.writes);
}

// Of one copy of some slots.
struct Usage {
  Traffic traffic;
  uint64_t records = 0;
  uint64_t key_value_bytes = 0;
  // What a new copy would need: without the garbage, which comes and goes.
  uint64_t memory_bytes = 0;
  // Without the writes that add a record. Those are mostly a bulk load's, which has
  // gone on to other slots before a move could help.
  Traffic recurring;
  double recurring_work_at_backup = 0;
  // A third of the reads that any copy may answer; `recurring` has these for the owner's part.
  // Which copy did answer says only how quick its server was, and where the clients are.
  double free_reads = 0;
  // By how much `memory_bytes` rose each second, between the last two reports.
  double growth = 0;
};

// Each slot's size and smoothed request rate, as its owners have reported them.
class Load {
 public:
  // `map` may be old or empty.
  void Take(NodeId from, const LoadReport& report, const ClusterMap& map);

  Usage Of(SlotRange slots) const;
  // Each slot counts for a little, in case its requests have only just begun.
  double RequestsOf(SlotRange slots) const {
    const Traffic traffic = Of(slots).traffic;
    return traffic.reads + traffic.writes + 1e-3 * static_cast<double>(slots.Size());
  }
  // Otherwise Of() leaves some of them out.
  bool HasHeardOf(SlotRange slots) const;
  // By what share of it the server's work goes up and down, as when it is denied its CPU at times.
  double WaveringOf(ServerId id) const;

 private:
  // A second.
  struct Rates {
    double inserts = 0;
    double overwrites = 0;
    double owners_reads = 0;
    double free_reads = 0;
  };
  struct Reported {
    Usage usage;
    Rates rates;
    std::optional<NodeId> by;
    // As last reported, by place among the members. Any beyond the third are filling.
    std::array<double, kCopies> reads_by_place{};
    double ReadsAtBackups() const { return reads_by_place[1] + reads_by_place[2]; }
    // By what share the last report that began with this slot exceeded the smoothed rates.
    double surprise = 0;
  };

  double Weigh(ServerId from, const LoadReport& report, size_t servers);

  // Empty until the first report.
  std::vector<Reported> slots_;
  Rates all_;
  // Squared. The typical one stands for a server that has had a few calm seconds by chance.
  std::map<ServerId, double> wavering_;
  double typical_wavering_ = 0;
};

}  // namespace gimbal::coordination
