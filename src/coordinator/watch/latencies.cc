#include "coordinator/watch/latencies.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

// Twice what a shard sends in that time, in case its reports were held up.
constexpr size_t kReportsKeptMax = 2 * Latencies::kKeptFor / kMoveReportInterval;
// A shard that has sent no report for this long has had no requests.
constexpr Duration kIdleAfter = 600ms;
// The rest of a saturated shard's time goes to background work and to polling.
constexpr double kSaturatedFrom = 0.85;
// A histogram counts in whole numbers, so a request weighs this much.
constexpr double kWeightOfARequest = 1024;

struct Counts {
  void Add(const TabletTraffic& traffic, double share) {
    reads += share * traffic.reads;
    writes += share * traffic.writes;
    skipping += share * traffic.skipping;
    misses += share * traffic.misses;
  }

  double reads = 0;
  double writes = 0;
  double skipping = 0;
  double misses = 0;
};

uint64_t WeightOf(double part, double whole) {
  return whole > 0 ? std::llround(kWeightOfARequest * std::clamp(part / whole, 0.0, 1.0)) : 0;
}

// `part` are some of the report's requests, and `whole` are all of them.
Sample Apportion(const LatencyReport& report, const Counts& part, const Counts& whole) {
  Sample sample{
      .requests = part.reads + part.writes, .skipping = part.skipping, .misses = part.misses};
  const LatencyCounts immediate = report.requests.Since(report.replicated).Since(report.held);
  sample.reads.Add(immediate, WeightOf(part.reads - part.misses, whole.reads - whole.misses));
  sample.reads.Add(report.held, whole.misses > 0
                                    ? WeightOf(part.misses, whole.misses)
                                    : WeightOf(sample.requests, whole.reads + whole.writes));
  sample.all = sample.reads;
  sample.all.Add(report.replicated, WeightOf(part.writes, whole.writes));
  return sample;
}

std::string PrintableName(const KeyTraffic& key) {
  std::string name = absl::CHexEscape(key.key);
  if (key.digest != 0) name += fmt::format("...#{:016x}", key.digest);
  return name;
}

}  // namespace

void Sample::Add(const Sample& other) {
  requests += other.requests;
  skipping += other.skipping;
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
  return {SampleOf(shard, nullptr, since), LoadSince(shard, since)};
}

double Latencies::LoadSince(NodeId shard, Instant since) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return 0;
  double load = 0;
  double seconds = 0;
  for (const auto& [at, report] : found->second | std::views::reverse) {
    if (at <= since || seconds >= Seconds(kLoadWindow)) break;
    seconds += Seconds(report.period);
    load += (report.load - load) * Seconds(report.period) / seconds;
  }
  return load;
}

double Latencies::LoadOf(NodeId shard) const { return LoadSince(shard, clock_.Now() - kIdleAfter); }

bool Latencies::IsSaturated(NodeId shard) const { return LoadOf(shard) >= kSaturatedFrom; }

bool Latencies::AreSwamped() const {
  size_t saturated = 0;
  uint64_t served = 0;
  uint64_t given_up = 0;
  for (const auto& [shard, arrivals] : shards_) {
    saturated += IsSaturated(shard);
    served += arrivals.back().report.requests.Count();
    given_up += arrivals.back().report.given_up;
  }
  return (saturated >= kCopies && 4 * saturated > 3 * shards_.size()) || 10 * given_up > served;
}

std::vector<ShardsHotKey> Latencies::HotKeys(Duration window) const {
  std::vector<ShardsHotKey> keys;
  const Instant idle_before = clock_.Now() - kIdleAfter;
  for (const auto& [shard, arrivals] : shards_) {
    if (arrivals.back().at <= idle_before) continue;
    std::map<std::pair<Slot, std::string>, Traffic> counts;
    double seconds = 0;
    for (const auto& [at, report] : arrivals | std::views::reverse) {
      if (seconds >= Seconds(window)) break;
      seconds += Seconds(report.period);
      for (const KeyTraffic& key : report.hot_keys) {
        Traffic& count = counts[{key.slot, PrintableName(key)}];
        count.reads += key.reads;
        count.writes += key.writes;
      }
    }
    for (const auto& [key, count] : counts) {
      keys.push_back(
          {shard, key.first, key.second, {count.reads / seconds, count.writes / seconds}});
    }
  }
  return keys;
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
  return load_.RequestsOf(slots.Intersect(tablet)) / load_.RequestsOf(tablet);
}

}  // namespace gimbal::coordination
