#include "coordinator/decide/way_review.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"
#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

// A slow copy under load, in bytes a second. It matters only for a range of a few megabytes.
constexpr double kCopyRateAssumed = 200e6;
// The fewest requests that a p99 is judged by.
constexpr double kWindowRequestsMin = 200;
// A window over the bound adds one to the evidence for a change, or two if it is far over, and any
// other window takes one away. One stall of a machine, or the handover's own pause, spoils no more
// than two windows.
constexpr int kEvidenceForAChange = 6;
constexpr double kFarOver = 2 * kLatencyBound;
// Just long enough to include a report from a shard that is not moving anything.
constexpr Duration kOverloadWindow = 300ms;
// How long the latency after a move is measured for.
constexpr Duration kAfterWindow = 2s;

Duration P99(const LatencyCounts& counts) { return counts.Quantile(0.99); }

double RatioOf(const LatencyCounts& reads, const Course& course) {
  return Seconds(course.network + P99(reads)) / Seconds(std::max(course.reference, 1ns));
}

double ShareOf(double part, const Sample& sample) {
  return sample.requests > 0 ? part / sample.requests : 0;
}

Sample SampleOf(const Context& context, const std::vector<Leg>& legs, Instant since) {
  Sample sum;
  for (const Leg& leg : legs) {
    Nodes shards = NotIn(leg.to, leg.from);
    shards.insert(shards.end(), leg.to.begin(), leg.to.end());
    sum.Add(context.latencies.OfSlots(leg.slots, shards, since));
  }
  return sum;
}

// Of the busiest shard that `candidates(tablet, leg)` names, if they shared the legs' slots.
// Nothing if it names none for some of them.
template <typename Candidates>
std::optional<Demand> DemandWithRange(const Context& context, const std::vector<Leg>& legs,
                                      Candidates candidates, LoadSharing::Horizon horizon) {
  LoadSharing sharing(context, horizon);
  for (const Leg& leg : legs) {
    for (const Tablet& tablet : context.map().Overlapping(leg.slots)) {
      const Nodes shards = candidates(tablet, leg);
      if (shards.empty()) return std::nullopt;
      sharing.Give(tablet, tablet.slots.Intersect(leg.slots), shards);
    }
  }
  return sharing.highest();
}

template <typename Candidates>
std::optional<double> LoadWithRange(const Context& context, const std::vector<Leg>& legs,
                                    Candidates candidates) {
  const auto demand = DemandWithRange(context, legs, candidates, LoadSharing::Horizon::kNow);
  return demand ? std::optional(demand->Predicted()) : std::nullopt;
}

Outlook Survey(const Context& context, const std::vector<Leg>& legs, const Sample& range,
               uint64_t rate_max) {
  Outlook outlook{.requests_per_second = range.requests_per_second,
                  .exposed = ShareOf(range.exposed, range),
                  .source_p99 = P99(range.reads)};
  const Instant now = context.clock.Now();
  const Instant since = now - Latencies::kKeptFor;
  LatencyCounts round_trips;
  LatencyCounts at_target;
  double bytes = 0;
  for (const Leg& leg : legs) {
    const Tablet& tablet = *context.map().FindTablet(leg.slots.first);
    const NodeId owner = leg.to.front();
    if (!Includes(tablet.members, owner) || Includes(tablet.filling, owner)) {
      bytes += 1 + static_cast<double>(context.load.Of(leg.slots).key_value_bytes);
    }
    outlook.source_is_complete &= !Includes(tablet.filling, tablet.Owner());
    const ShardSample source = context.latencies.OfShard(tablet.Owner(), since);
    const ShardSample target = context.latencies.OfShard(owner, since);
    outlook.source_load = std::max(outlook.source_load, source.load);
    const Sample latest = context.latencies.OfShard(tablet.Owner(), now - kOverloadWindow).requests;
    outlook.source_median = std::max(outlook.source_median, latest.reads.Quantile(0.5));
    at_target.Add(target.requests.reads);
    round_trips.Add(target.round_trips.Count() > 0 ? target.round_trips : source.round_trips);
  }
  const double rate =
      rate_max > 0 ? std::min<double>(rate_max, kCopyRateAssumed) : kCopyRateAssumed;
  outlook.copy_time = std::chrono::ceil<Duration>(std::min(bytes / rate, 1e6) * 1.0s);
  outlook.network = round_trips.Quantile(0.5);
  outlook.pull = round_trips.Quantile(0.75);
  outlook.target_p99 = P99(at_target);
  const auto target = [](const Tablet&, const Leg& leg) { return Nodes{leg.to.front()}; };
  outlook.target =
      DemandWithRange(context, legs, target, LoadSharing::Horizon::kEndOfMoves).value_or(Demand{});
  outlook.backup_load_with_range = LoadWithRange(context, legs, CompleteBackups);
  return outlook;
}

}  // namespace

Course PlanCourse(const Context& context, std::vector<Leg> legs, Way wanted, uint64_t rate_max) {
  const Sample range = SampleOf(context, legs, context.clock.Now() - Latencies::kKeptFor);
  const Outlook outlook = Survey(context, legs, range, rate_max);
  bool forced = wanted != Way::kAuto;
  WayChoice choice = forced ? WayChoice{wanted, "an operator chose it"} : ChooseWay(outlook);
  // A target that cannot reach the source would have to pause the slots until the source's promises
  // have run out.
  const auto is_cut_off = [&](const Leg& leg) {
    return context.detector.IsBroken(leg.from.front().server, leg.to.front().server);
  };
  if (!forced && std::ranges::any_of(legs, is_cut_off)) {
    choice = {Way::kThroughBackups, "the link between the source and the target is broken"};
    forced = true;
  }
  return {.legs = std::move(legs),
          .way = choice.way,
          .why = std::move(choice.why),
          .forced = forced,
          // A forced move has no use for them, unless its clients would read from them.
          .keeps_backups = !forced || range.skipping > range.requests / 2,
          .reference = ReferenceOf(outlook),
          .network = outlook.network,
          .p99 = {.before = P99(range.all)}};
}

bool WayReview::ReviewDuring(const Context& context, MoveId id, Course& course) {
  const Instant now = context.clock.Now();
  if (now < sampled_at_.value_or(now) + kMoveReportInterval) {
    if (!sampled_at_) sampled_at_ = now;
    return false;
  }
  const Sample sample = TakeSample(context, course);
  during_.Add(sample.all);
  if (during_.Count() > 0) course.p99.during = P99(during_);
  if (course.forced || course.cancelled) return false;

  window_.Add(sample);
  if (window_.requests < kWindowRequestsMin) return false;
  std::optional<WayChoice> choice = Judge(context, id, course);
  const LatencyCounts reads = std::exchange(window_, {}).reads;
  reads_on_this_way_.Add(reads);
  const int weight = !choice ? -1 : RatioOf(reads, course) > kFarOver ? 2 : 1;
  evidence_ = std::clamp(evidence_ + weight, 0, kEvidenceForAChange);
  // A bad spell is no reason to change a way that keeps the bound on the whole.
  if (!choice || evidence_ < kEvidenceForAChange ||
      RatioOf(reads_on_this_way_, course) <= kLatencyBound) {
    return false;
  }
  Mark("move.corrected_its_way");
  evidence_ = 0;
  reads_on_this_way_ = {};
  course.TurnTo(choice->way, std::move(choice->why));
  return true;
}

std::optional<WayChoice> WayReview::Judge(const Context& context, MoveId id, const Course& course) {
  LoadSharing present(context);
  Observation seen{.way = course.way,
                   .ratio = RatioOf(window_.reads, course),
                   .exposed = ShareOf(window_.exposed, window_),
                   .misses = ShareOf(window_.misses, window_)};
  if (seen.ratio <= kLatencyBound) return std::nullopt;
  std::vector<Leg> unfinished;
  for (const Leg& leg : course.legs) {
    for (const Tablet& tablet : context.map().Overlapping(leg.slots)) {
      if (tablet.move != id || !Includes(tablet.filling, leg.to.front())) continue;
      unfinished.push_back({tablet.slots, leg.from, leg.to});
      seen.owner_load = std::max(seen.owner_load, present.DemandOf(tablet.Owner()).Predicted());
    }
  }
  if (unfinished.empty()) return std::nullopt;

  // A move never returns to a way that it has left, so it changes at most twice.
  const auto is_open = [&](Way way) { return std::ranges::count(course.earlier_ways, way) == 0; };
  const auto source = [&](const Tablet&, const Leg& leg) {
    return context.Live({leg.from.front()});
  };
  if (is_open(Way::kCopyFirst)) {
    seen.source_load_with_range = LoadWithRange(context, unfinished, source);
  }
  if (is_open(Way::kThroughBackups)) {
    seen.backup_load_with_range = LoadWithRange(context, unfinished, CompleteBackups);
  }
  return CorrectWay(seen);
}

bool WayReview::ReviewAfter(const Context& context, Course& course) {
  const Instant now = context.clock.Now();
  if (!settled_at_) {
    settled_at_ = now;
    during_.Add(TakeSample(context, course).all);
    if (during_.Count() > 0) course.p99.during = P99(during_);
  }
  const LatencyCounts latest = TakeSample(context, course).all;
  // A very short move is over before its first report, which is then all that is known of it.
  if (course.p99.during == Duration{}) course.p99.during = P99(latest);
  after_.Add(latest);
  course.p99.after = P99(after_);
  const bool is_idle = course.p99.before == Duration{} && course.p99.during == Duration{};
  return is_idle || after_.Count() > 0 || now >= *settled_at_ + 2 * kMoveReportInterval;
}

bool WayReview::HasEnded(Instant now) const {
  return !settled_at_ || now >= *settled_at_ + kAfterWindow;
}

Sample WayReview::TakeSample(const Context& context, const Course& course) {
  const Instant now = context.clock.Now();
  return SampleOf(context, course.legs, std::exchange(sampled_at_, now).value_or(now));
}

}  // namespace gimbal::coordination
