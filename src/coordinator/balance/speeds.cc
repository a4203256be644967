#include "coordinator/balance/speeds.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

namespace gimbal::coordination {
namespace {

// Speeds are not measured while the median shard is less busy than this. Most of its busy time is
// then not for requests, and no request waits for long.
constexpr double kBusyShareMin = 0.1;
constexpr double kSaturatedFrom = 0.9;

constexpr Duration kWindow = 4s;
// A new coordinator must know the speeds before its balancer acts, which takes 3 s.
constexpr Duration kFirstWindow = 2s;
// A window starts again if the shard's work changes by more than this fraction, because the count
// of work lags behind the busy time.
constexpr double kWorkChangeMax = 0.1;

// Batching lets a busier shard do more work in each second of busy time. At most, the work grows as
// this power of the busy time.
constexpr double kBatchingExponentMax = 2;
// A smaller error in a window's busy time is taken for noise.
constexpr double kNoise = 1.03;
// Each window after the first moves the estimate only this part of the way, so that one bad window
// has little effect.
constexpr double kWeightOfAWindow = 0.5;
// Estimates stay within this factor of the usual speed. A shard that is slower still needs the
// failure detector or an operator, not a smaller share.
constexpr double kSpeedRatioMax = 3;

struct Reading {
  NodeId shard;
  double work = 0;
  double busy = 0;
};

// A shard that takes part in a copy has more to do than its work shows, so it is left out.
std::vector<Reading> TakeReadings(const Context& context) {
  absl::flat_hash_set<NodeId> copying;
  for (const Tablet& tablet : context.map().tablets()) {
    if (context.IsCopying(tablet)) copying.insert(tablet.members.begin(), tablet.members.end());
  }
  const Instant since = context.clock.Now() - Latencies::kKeptFor;
  std::vector<Reading> readings;
  for (const auto& [shard, work] : PresentWork(context)) {
    const std::optional<double> busy = context.latencies.BusyShareOf(shard, since);
    if (busy && work > 0 && !copying.contains(shard)) readings.push_back({shard, work, *busy});
  }
  return readings;
}

template <typename Value>
double Median(const std::vector<Reading>& readings, Value value) {
  std::vector<double> values(readings.size());
  std::ranges::transform(readings, values.begin(), value);
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

WorkByShard PresentWork(const Context& context) {
  WorkByShard shards;
  for (const Tablet& tablet : context.map().tablets()) {
    const Work work = context.load.Of(tablet.slots).work;
    for (const NodeId member : tablet.members) {
      const bool as_owner = member == tablet.Owner();
      shards[member] += work.OnShard(as_owner);
      if (work.Shared(as_owner) == 0) continue;
      const uint16_t count = context.Server(member.server).shards;
      for (uint16_t shard = 0; shard < count; ++shard) {
        shards[{member.server, shard}] += work.Shared(as_owner) / count;
      }
    }
  }
  return shards;
}

void Speeds::Observe(const Context& context) {
  absl::erase_if(estimates_,
                 [&](const auto& entry) { return !context.map().IsLive(entry.first.server); });
  const std::vector<Reading> readings = TakeReadings(context);
  if (readings.empty()) return;
  const double usual_busy = Median(readings, [](const Reading& one) { return one.busy; });
  if (usual_busy < kBusyShareMin || usual_busy >= kSaturatedFrom) return;
  const double usual_work =
      Median(readings, [&](const Reading& one) { return one.work / Of(one.shard); });

  const Instant now = context.clock.Now();
  for (const auto& [shard, work, busy] : readings) {
    Estimate& estimate = estimates_[shard];
    Window& window = estimate.window;
    if (std::abs(work - window.first_work) > kWorkChangeMax * window.first_work) {
      window = {.began = now, .first_work = work};
    }
    ++window.samples;
    window.work += work / usual_work;
    window.busy += busy / usual_busy;
    window.saturated |= busy >= kSaturatedFrom;
    if (now - window.began < (estimate.is_measured ? kWindow : kFirstWindow)) continue;
    Correct(estimate);
    window = {.began = now, .first_work = work};
  }
}

void Speeds::Correct(Estimate& estimate) {
  const Window& window = estimate.window;
  const double work = window.work / window.samples;
  const double busy = std::max(window.busy / window.samples, 1e-3);
  const double without_batching = work / busy;
  const double with_batching = work / std::pow(busy, kBatchingExponentMax);
  const double least = window.saturated ? 0 : std::min(without_batching, with_batching) / kNoise;
  const double most = std::max(without_batching, with_batching) * kNoise;

  const double weight = estimate.is_measured ? kWeightOfAWindow : 1;
  estimate.speed += weight * (std::clamp(estimate.speed, least, most) - estimate.speed);
  estimate.speed = std::clamp(estimate.speed, 1 / kSpeedRatioMax, kSpeedRatioMax);
  estimate.is_measured = true;
}

double Speeds::Of(NodeId shard) const {
  const auto found = estimates_.find(shard);
  return found == estimates_.end() ? 1 : found->second.speed;
}

}  // namespace gimbal::coordination
