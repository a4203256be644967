#include "coordinator/watch/latencies.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

// Twice what a shard sends in that time, in case its reports were held up.
constexpr size_t kReportsKeptMax = 2 * Latencies::kKeptFor / kMoveReportInterval;
// A load is averaged over about this long, so that it shows a sudden overload or relief.
constexpr Duration kLoadWindow = 200ms;
// A histogram counts in whole numbers, so a request weighs this much.
constexpr double kWeightOfARequest = 1024;

struct Counts {
  void Add(const TabletTraffic& traffic, double share) {
    reads += share * traffic.reads;
    writes += share * traffic.writes;
    skipping += share * traffic.skipping;
    exposed += share * traffic.exposed;
    misses += share * traffic.misses;
  }

  double reads = 0;
  double writes = 0;
  double skipping = 0;
  double exposed = 0;
  double misses = 0;
};

uint64_t WeightOf(double part, double whole) {
  return whole > 0 ? std::llround(kWeightOfARequest * std::clamp(part / whole, 0.0, 1.0)) : 0;
}

// `part` are some of the report's requests, and `whole` are all of them.
Sample Apportion(const LatencyReport& report, const Counts& part, const Counts& whole) {
  Sample sample{.requests = part.reads + part.writes,
                .skipping = part.skipping,
                .exposed = part.exposed,
                .misses = part.misses};
  const LatencyCounts immediate = report.requests.Since(report.replicated).Since(report.held);
  sample.reads.Add(immediate, WeightOf(part.reads - part.misses, whole.reads - whole.misses));
  sample.reads.Add(report.held, whole.misses > 0
                                    ? WeightOf(part.misses, whole.misses)
                                    : WeightOf(sample.requests, whole.reads + whole.writes));
  sample.all = sample.reads;
  sample.all.Add(report.replicated, WeightOf(part.writes, whole.writes));
  return sample;
}

}  // namespace

void Sample::Add(const Sample& other) {
  requests += other.requests;
  skipping += other.skipping;
  exposed += other.exposed;
  misses += other.misses;
  all.Add(other.all);
  reads.Add(other.reads);
}

void Latencies::Take(NodeId from, const LatencyReport& report) {
  if (report.period <= Duration{}) return;
  std::deque<Arrival>& arrivals = shards_[from];
  if (arrivals.size() == kReportsKeptMax) arrivals.pop_front();
  arrivals.push_back({clock_.Now(), report});
}

void Latencies::ForgetTheOld() {
  const Instant now = clock_.Now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kKeptFor / 4;
  for (auto& [shard, arrivals] : shards_) {
    while (!arrivals.empty() && arrivals.front().at < now - kKeptFor) arrivals.pop_front();
  }
  std::erase_if(shards_, [](const auto& entry) { return entry.second.empty(); });
}

ShardSample Latencies::OfShard(NodeId shard, Instant since) const {
  ShardSample sample{SampleOf(shard, nullptr, since)};
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return sample;
  double seconds = 0;
  for (const auto& [at, report] : found->second | std::views::reverse) {
    if (at <= since) break;
    if (seconds >= Seconds(kLoadWindow)) continue;
    seconds += Seconds(report.period);
    sample.load += (report.load - sample.load) * Seconds(report.period) / seconds;
  }
  return sample;
}

Sample Latencies::OfSlots(SlotRange slots, std::span<const NodeId> shards, Instant since) const {
  Sample sum;
  for (const NodeId shard : shards) sum.Add(SampleOf(shard, &slots, since));
  return sum;
}

Sample Latencies::SampleOf(NodeId shard, const SlotRange* slots, Instant since) const {
  Sample sum;
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return sum;
  for (const auto& [at, report] : found->second) {
    if (at <= since) continue;
    Counts part;
    Counts whole;
    for (const TabletTraffic& traffic : report.tablets) {
      part.Add(traffic, slots == nullptr ? 1 : ShareOf(*slots, traffic.slots));
      whole.Add(traffic, 1);
    }
    sum.Add(Apportion(report, part, whole));
  }
  return sum;
}

double Latencies::ShareOf(SlotRange slots, SlotRange tablet) const {
  if (!slots.Overlaps(tablet)) return 0;
  if (slots.Contains(tablet)) return 1;
  // Each slot counts for a little, in case the tablet's requests have only just begun.
  const auto weight = [&](SlotRange range) {
    const Traffic traffic = load_.Of(range).traffic;
    return traffic.reads + traffic.writes + 1e-3 * static_cast<double>(range.Size());
  };
  return weight(slots.Intersect(tablet)) / weight(tablet);
}

}  // namespace gimbal::coordination
