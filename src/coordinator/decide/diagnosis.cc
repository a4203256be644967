#include "coordinator/decide/diagnosis.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// For a proposal that stalls with nothing known to be wrong. It doubles with each one in a row,
// since epochs are finite and each lengthens the history.
constexpr Duration kStallTimeout = 3s;
constexpr size_t kDoublingsMax = 8;
// It has not stalled while logs are on their way, unless those are only being repeated.
constexpr Duration kTransferTimeMax = 60s;

// A member has stopped, and none of those that should be running has been heard since. If they have
// crashed, an epoch without it would have nobody left to say that it never started.
bool MayHaveOutlivedTheRest(const Context& context, const Tablet& tablet, const Nodes& live) {
  std::optional<Instant> stopped_at;
  std::optional<Instant> heard_at;
  for (const NodeId member : tablet.members) {
    if (context.HasStopped(member.server)) {
      stopped_at = std::max(stopped_at, context.reports.Find(member.server)->stopped_at);
    } else if (Includes(live, member)) {
      heard_at = std::max(heard_at, std::optional(context.reports.HeardAt(member.server)));
    }
  }
  // A report can outlive its sender.
  return stopped_at && heard_at && *heard_at <= *stopped_at + kReportInterval;
}

}  // namespace

std::string Diagnose(const Context& context, const Tablet& tablet) {
  if (!HasEpochsLeft(tablet) || tablet.frozen) return "";
  const Nodes live = context.Live(tablet.members);
  if (live.empty()) {
    const Nodes left = context.Live(tablet.log_members);
    return !left.empty() && context.reports.Hears(left.front().server) ? "its members are down"
                                                                       : "";
  }
  // As when the power comes back: the rest are about to be found dead too.
  const auto is_unheard = [&](NodeId node) { return !context.reports.Hears(node.server); };
  if (live.size() < tablet.members.size() && std::ranges::all_of(live, is_unheard) &&
      !HoldersOf(context, tablet.slots).empty()) {
    return "";
  }
  if (MayHaveOutlivedTheRest(context, tablet, live)) return "";
  for (const NodeId member : tablet.members) {
    if (!Includes(live, member)) return context.Server(member.server).name + " is down";
  }
  if (context.detector.AnyBroken(live)) {
    Mark("coordinator.broken_link");
    return "a link is broken among " + context.List(live);
  }
  const auto is_cut_off = [&](NodeId node) { return IsCutOffFromThePast(context, tablet, node); };
  if (is_cut_off(tablet.Owner()) && !std::ranges::all_of(live, is_cut_off)) {
    Mark("coordinator.owner_cut_off_from_the_past");
    return context.Server(tablet.Owner().server).name + " cannot reach the earlier members";
  }
  if (const std::optional<NodeId> donor = FindStrandedDonor(context, tablet)) {
    return context.Server(donor->server).name + " has its machine's only copy";
  }
  return IsOverdue(context, tablet) ? "the change of membership has stalled" : "";
}

bool IsCutOffFromThePast(const Context& context, const Tablet& tablet, NodeId node) {
  // Whether broken links, with or without crashes, keep it from that many of them.
  const auto misses = [&](const Nodes& holders, size_t count) {
    const Nodes live = context.Live(holders);
    const size_t broken = std::ranges::count_if(
        live, [&](NodeId holder) { return context.detector.IsBroken(node.server, holder.server); });
    return broken > 0 && broken + holders.size() - live.size() >= count;
  };
  if (tablet.filling.size() == tablet.members.size() && misses(tablet.donors, kCopies)) return true;
  return std::ranges::any_of(tablet.history, [&](const Membership& earlier) {
    return misses(earlier.members, earlier.members.size());
  });
}

bool IsOverdue(const Context& context, const Tablet& tablet) {
  if (tablet.started) return false;
  const auto earlier = std::ranges::count_if(tablet.history, [&](const Membership& membership) {
    return membership.slots.Contains(tablet.slots.first);
  });
  const size_t doublings = std::clamp<size_t>(earlier, 1, kDoublingsMax) - 1;
  // One that cannot be dialled counts, since a repair takes it if it has no other choice.
  const auto can_be_seated = [&](const auto& entry) {
    return entry.second.state == ServerState::kUp && context.reports.Hears(entry.first);
  };
  const auto any_sends = [&](const Nodes& nodes) {
    return std::ranges::any_of(nodes, [&](NodeId node) {
      const Report* report = context.reports.Latest(node);
      return report != nullptr && report->carries_a_handover && context.reports.Hears(node.server);
    });
  };
  const Duration age = context.draft.Age(tablet);
  if (age <= kStallTimeout * (1 << doublings)) return false;
  const bool is_moving = any_sends({tablet.Owner()}) ||
                         std::ranges::any_of(tablet.history, any_sends, &Membership::members);
  return (!is_moving || age > kTransferTimeMax) && !context.IsStranded(tablet) &&
         std::cmp_greater_equal(std::ranges::count_if(context.map().servers(), can_be_seated),
                                kCopies);
}

}  // namespace gimbal::coordination
