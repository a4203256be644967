#include "coordinator/decide/way_choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace gimbal::coordination {
namespace {

// With fewer requests a second, a p99 says nothing about a move.
constexpr double kIdleBelow = 100;
// A smaller share of the requests cannot reach p99, however long they wait.
constexpr double kTail = 0.01;
// The shortest time over which the bound is meant to hold.
constexpr Duration kShortestWindow = 200ms;
// Batching keeps a shard's load near 1 long before it falls behind, so it counts as overloaded only
// if most of its reads queue too, for as long as the whole p99 that Gimbal aims for.
constexpr double kOverloadedFrom = 0.9;
constexpr Duration kOverloadedMedian = 3ms;
// How fast a busy shard's spare time shrinks with what is added. This is fitted to measurements.
constexpr double kSpareTimeDecay = 2.4;
// A miss costs the target about as much again as the request does.
constexpr double kCostOfAMiss = 1;
// Loads are too coarse to tell less spare time than this apart.
constexpr double kSpareTimeMin = 0.01;
// Another owner must have this many times the spare time to be clearly the better one.
constexpr double kClearlyMore = 2;

double SpareTime(double load) { return std::max(1 - load, kSpareTimeMin); }

bool HasClearlyMoreTime(std::optional<double> load, double other_load) {
  return load && SpareTime(*load) >= kClearlyMore * SpareTime(other_load);
}

bool IsOverloaded(const Outlook& outlook) {
  return outlook.source_load >= kOverloadedFrom && outlook.source_median >= kOverloadedMedian;
}

// While it owns the range and lacks its keys.
double LoadOfFillingTarget(const Outlook& outlook) {
  const auto [load, added] = outlook.target;
  return Demand{load, added * (1 + kCostOfAMiss * outlook.exposed)}.Predicted();
}

// A queue's delay grows as the inverse of its server's spare time. An idle target has no delay of
// its own to scale, and an overloaded source has none that means anything.
Duration TargetP99At(double load, const Outlook& outlook) {
  const auto scaled = [&](Duration p99, double measured_at) {
    return std::chrono::round<Duration>(p99 * (SpareTime(measured_at) / SpareTime(load)));
  };
  if (outlook.target_p99 > Duration{}) return scaled(outlook.target_p99, outlook.target.load);
  return IsOverloaded(outlook) ? outlook.pull : scaled(outlook.source_p99, outlook.source_load);
}

std::string Percent(double share) { return fmt::format("{:.0f}%", 100 * std::min(share, 1.0)); }

WayChoice OwnershipFirst(std::string why) { return {Way::kOwnershipFirst, std::move(why)}; }

// For a source that cannot keep the range.
WayChoice ChooseRelief(const Outlook& outlook, const std::string& why) {
  const std::optional<double> backups = outlook.backup_load_with_range;
  if (!backups ||
      (*backups >= kOverloadedFrom && HasClearlyMoreTime(LoadOfFillingTarget(outlook), *backups))) {
    return OwnershipFirst(why + ", and its backups cannot take the range");
  }
  return {Way::kThroughBackups, why};
}

}  // namespace

double Demand::Predicted() const {
  return std::min(Sum(), 1 - (1 - load) * std::exp(-kSpareTimeDecay * added));
}

Duration ReferenceOf(const Outlook& outlook) {
  const double final_load = outlook.target.Predicted();
  const Duration final_p99 = TargetP99At(final_load, outlook);
  if (IsOverloaded(outlook)) return outlook.network + final_p99;
  const bool ends_busier = final_load > outlook.source_load;
  return outlook.network + std::max(outlook.source_p99, ends_busier ? final_p99 : 0ns);
}

WayChoice ChooseWay(const Outlook& outlook) {
  if (outlook.copy_time == Duration{}) return OwnershipFirst("the new owner has nothing to copy");
  if (outlook.requests_per_second < kIdleBelow) return OwnershipFirst("the range is idle");
  if (outlook.exposed < kTail) return OwnershipFirst("its clients would not wait for pulls");
  if (outlook.exposed * outlook.copy_time < kTail * kShortestWindow) {
    return OwnershipFirst("the copy is too short to show in p99");
  }
  // Pulls would also wait in its queue, so no prediction is needed.
  if (IsOverloaded(outlook)) return ChooseRelief(outlook, "the source is overloaded");

  const Duration predicted =
      outlook.network + TargetP99At(LoadOfFillingTarget(outlook), outlook) + outlook.pull;
  const double ratio = Seconds(predicted) / Seconds(std::max(ReferenceOf(outlook), 1ns));
  if (ratio <= kLatencyBound) {
    return OwnershipFirst(fmt::format("p99 is predicted at {:.1f} times the reference", ratio));
  }
  const std::string harm =
      fmt::format("waiting for pulls would take p99 to {:.1f} times the reference", ratio);
  if (!outlook.source_is_complete)
    return ChooseRelief(outlook, harm + "; the source is incomplete");
  return {Way::kCopyFirst, harm + ", and the source can wait"};
}

std::optional<WayChoice> CorrectWay(const Observation& seen) {
  if (seen.ratio <= kLatencyBound) return std::nullopt;
  const auto change = [&](Way way, std::string_view cause) {
    return WayChoice{way, fmt::format("p99 reached {:.1f} times the reference with {}: {}",
                                      seen.ratio, NameOf(seen.way), cause)};
  };
  const std::optional<double> backups = seen.backup_load_with_range;
  const std::optional<double> source = seen.source_load_with_range;
  if (seen.way == Way::kOwnershipFirst) {
    if (seen.exposed < kTail || seen.misses < kTail) return std::nullopt;
    const std::string cause = Percent(seen.misses) + " of requests waited for a pull";
    const auto copes = [&](std::optional<double> load) {
      return load && *load <= std::max(kOverloadedFrom, seen.owner_load);
    };
    // The backups come first, because the source has left the log and would have to catch up.
    if (copes(backups)) return change(Way::kThroughBackups, cause);
    if (copes(source)) return change(Way::kCopyFirst, cause);
  } else if (seen.way == Way::kCopyFirst) {
    if (HasClearlyMoreTime(backups, seen.owner_load)) {
      return change(Way::kThroughBackups, "the source was " + Percent(seen.owner_load) + " busy");
    }
  } else if (HasClearlyMoreTime(source, seen.owner_load)) {
    return change(Way::kCopyFirst, "a backup was " + Percent(seen.owner_load) + " busy");
  }
  return std::nullopt;
}

}  // namespace gimbal::coordination
