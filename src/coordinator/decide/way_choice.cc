#include "coordinator/decide/way_choice.h"

#include <fmt/format.h>

#include <algorithm>

namespace gimbal::coordination {
namespace {

// With fewer requests a second, a p99 says nothing about a move.
constexpr double kIdleBelow = 100;
// A smaller share of the requests cannot reach p99, however long they wait.
constexpr double kTail = 0.01;
// The shortest time over which the bound is meant to hold.
constexpr Duration kShortestWindow = 200ms;
// At this load the queue, and so the latency, no longer has a steady value.
constexpr double kSaturated = 0.95;
// Another owner must be less busy by this much to be worth a redirection of every client.
constexpr double kLoadMargin = 0.1;

// A queue's delay grows as the inverse of the time that its server has to spare.
Duration AtLoad(Duration p99, double measured_at, double load) {
  const auto spare = [](double busy) { return 1 - std::min(busy, kSaturated); };
  return std::chrono::round<Duration>(p99 * (spare(measured_at) / spare(load)));
}

bool IsSaturated(const Outlook& outlook) { return outlook.source_load >= kSaturated; }

// Inside the target, once it owns the range and is complete. An idle target has no figure of its
// own, and a saturated source has none that could be scaled.
Duration FinalP99(const Outlook& outlook) {
  const double load = outlook.target_load_with_range;
  if (outlook.target_p99 > Duration{}) return AtLoad(outlook.target_p99, outlook.target_load, load);
  if (IsSaturated(outlook)) return outlook.pull;
  return AtLoad(outlook.source_p99, outlook.source_load, load);
}

bool IsRelief(std::optional<double> other_load, double owner_load) {
  return other_load && *other_load <= owner_load - kLoadMargin;
}

std::string Percent(double share) { return fmt::format("{:.0f}%", 100 * share); }

// For a move whose reads must be kept off the incomplete copy.
WayChoice ChooseKeeper(const Outlook& outlook, const std::string& harm) {
  const bool backups_have_room =
      outlook.backup_load_with_range && *outlook.backup_load_with_range < kSaturated;
  if (!outlook.source_is_complete) {
    if (backups_have_room) return {Way::kThroughBackups, harm + ", and the source is incomplete"};
    return {Way::kOwnershipFirst, "no complete copy has the time to serve the range"};
  }
  if (!IsSaturated(outlook)) {
    return {Way::kCopyFirst, fmt::format("{}, and the source, {} busy, can wait", harm,
                                         Percent(outlook.source_load))};
  }
  if (outlook.backup_load_with_range &&
      (backups_have_room || *outlook.backup_load_with_range <= outlook.target_load_with_range)) {
    return {Way::kThroughBackups, harm + ", and the source is saturated"};
  }
  return {Way::kOwnershipFirst, "the source is saturated, and so would its backups be"};
}

}  // namespace

Duration ReferenceOf(const Outlook& outlook) {
  if (IsSaturated(outlook)) return outlook.network + FinalP99(outlook);
  const bool ends_busier = outlook.target_load_with_range > outlook.source_load;
  return outlook.network + std::max(outlook.source_p99, ends_busier ? FinalP99(outlook) : 0ns);
}

WayChoice ChooseWay(const Outlook& outlook) {
  const auto ownership_first = [](std::string why) {
    return WayChoice{Way::kOwnershipFirst, std::move(why)};
  };
  if (outlook.copy_time == Duration{}) return ownership_first("the new owner has nothing to copy");
  if (outlook.requests_per_second < kIdleBelow) return ownership_first("the range is idle");
  if (outlook.exposed < kTail) return ownership_first("its clients read from complete copies");
  if (outlook.exposed * outlook.copy_time < kTail * kShortestWindow) {
    return ownership_first("the copy is too short to show in p99");
  }

  const Duration predicted = outlook.network + FinalP99(outlook) + outlook.pull;
  const double ratio = Seconds(predicted) / Seconds(std::max(ReferenceOf(outlook), 1ns));
  if (ratio <= kLatencyBound) {
    return ownership_first(fmt::format("p99 is predicted at {:.1f} times the reference", ratio));
  }
  return ChooseKeeper(
      outlook,
      fmt::format("waiting for pulls would take p99 to {:.1f} times the reference", ratio));
}

std::optional<WayChoice> CorrectWay(const Observation& seen) {
  if (seen.ratio <= kLatencyBound) return std::nullopt;
  const auto change = [&](Way way, std::string_view cause) {
    return WayChoice{way, fmt::format("p99 reached {:.1f} times the reference with {}: {}",
                                      seen.ratio, NameOf(seen.way), cause)};
  };
  if (seen.way == Way::kOwnershipFirst) {
    if (seen.exposed < kTail || seen.misses < kTail) return std::nullopt;
    // The backups come first, because the source has left the log and would have to catch up.
    const std::string cause =
        Percent(std::min(seen.misses, 1.0)) + " of requests waited for a pull";
    const auto copes = [&](std::optional<double> load) {
      return load && (*load < kSaturated || *load <= seen.owner_load);
    };
    if (copes(seen.backup_load_with_range)) return change(Way::kThroughBackups, cause);
    if (copes(seen.source_load_with_range)) return change(Way::kCopyFirst, cause);
    return std::nullopt;
  }
  if (seen.way == Way::kCopyFirst && IsRelief(seen.backup_load_with_range, seen.owner_load)) {
    return change(Way::kThroughBackups, "the source was " + Percent(seen.owner_load) + " busy");
  }
  if (seen.way == Way::kThroughBackups && IsRelief(seen.source_load_with_range, seen.owner_load)) {
    return change(Way::kCopyFirst, "a backup was " + Percent(seen.owner_load) + " busy");
  }
  return std::nullopt;
}

}  // namespace gimbal::coordination
