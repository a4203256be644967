#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/latency_counts.h"
#include "base/time.h"
#include "coordinator/watch/load.h"
#include "wire/report_messages.h"

namespace gimbal::coordination {

// The requests of some slots, or of a whole shard, over some time.
struct Sample {
  double requests = 0;
  // Of those, as in TabletTraffic.
  double skipping = 0;
  double misses = 0;
  // Only the shapes of these mean anything, since their counts are weights.
  LatencyCounts all;
  // Without the requests that waited only for a commit, which leaves the reads.
  LatencyCounts reads;

  void Add(const Sample& other);
};

// A shard's recent state.
struct ShardSample {
  Sample requests;
  double load = 0;
};

// What one shard serves of a hot key.
struct ShardsHotKey {
  NodeId shard;
  Slot slot = 0;
  // Printable, and different for each key.
  std::string name;
  Traffic traffic;
};

// Keeps the last second of each shard's latency reports. Standbys do this too.
//
// A shard times its requests together, and only counts them by tablet. That loses little: all of
// them wait in one queue, and the rest of a wait is for a commit or a pull, which are counted.
class Latencies {
 public:
  static constexpr Duration kKeptFor = 1s;
  // A load is averaged over about this long, so that it shows a sudden overload or relief.
  static constexpr Duration kLoadWindow = 200ms;

  Latencies(const Clock& clock, const Load& load) : clock_(clock), load_(load) {}

  void Take(NodeId from, const LatencyReport& report);
  void ForgetTheOld();

  // Each is made from the reports that arrived after `since`.
  ShardSample OfShard(NodeId shard, Instant since) const;
  Sample OfSlots(SlotRange slots, std::span<const NodeId> shards, Instant since) const;

  // The present share of its time that the shard spends on requests.
  double LoadOf(NodeId shard) const;
  bool IsSaturated(NodeId shard) const;
  // Nearly all shards are saturated, or gateways give up a tenth of the requests.
  bool AreSwamped() const;
  // The rates are averages over each shard's latest reports that cover `window`.
  std::vector<ShardsHotKey> HotKeys(Duration window) const;

 private:
  struct Arrival {
    Instant at;
    LatencyReport report;
  };

  double LoadSince(NodeId shard, Instant since) const;
  // Without `slots`, all of the shard's requests count.
  Sample SampleOf(NodeId shard, const SlotRange* slots, Instant since) const;
  // The share of a tablet's requests that are for some of its slots.
  double ShareOf(SlotRange slots, SlotRange tablet) const;

  const Clock& clock_;
  const Load& load_;
  std::map<NodeId, std::deque<Arrival>> shards_;
  Instant next_sweep_;
};

}  // namespace gimbal::coordination
