#include "coordinator/reconcile/diagnosis.h"

#include <algorithm>

#include "base/marks.h"
#include "coordinator/placement/holders.h"
#include "coordinator/placement/proposal.h"

namespace gimbal::coordination {
namespace {

// A proposal that has not started after this long is replaced, though nothing is known to be wrong.
// The time doubles with each stall in a row, since epochs are finite and each lengthens the
// history.
constexpr Duration kStallTimeout = 3s;
constexpr size_t kDoublingsMax = 8;

// A member counts as stuck only after this long. The tablet serves meanwhile, so there is time to
// be sure.
constexpr Duration kStuckFor = 2s;
// A filler that lacks memory for this long is replaced. That is sooner than it would take the
// memory that its server keeps for serving (see FillReservations).
constexpr Duration kOutOfMemoryFor = 1s;
// How often room is looked for again while there is none.
constexpr Duration kRetryInterval = 500ms;

}  // namespace

std::string Diagnose(const Context& context, const Tablet& tablet) {
  if (!HasEpochsLeft(tablet)) return "";
  const Nodes live = context.Live(tablet.members);
  if (live.empty()) return "";
  // If some members are down and the rest are unheard, while disks hold the slots, the rest are
  // probably about to be declared down too. This happens when the power comes back.
  const auto is_unheard = [&](NodeId node) { return !context.reports.Hears(node.server); };
  if (live.size() < tablet.members.size() && std::ranges::all_of(live, is_unheard) &&
      !HoldersOf(context, tablet.slots).empty()) {
    return "";
  }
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
  return IsOverdue(context, tablet) ? "the change of membership has stalled" : "";
}

bool IsCutOffFromThePast(const Context& context, const Tablet& tablet, NodeId node) {
  // Returns whether `node` cannot reach at least `count` of the holders, because of broken links
  // alone or together with crashes.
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
  return context.draft.Age(tablet) > kStallTimeout * (1 << doublings) &&
         !context.IsStranded(tablet) && context.Willing().size() >= kCopies;
}

std::vector<Straggler> Stragglers::Find() {
  WatchFillers();
  std::vector<Straggler> found;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (tablet.IsSettled() || !context_.IsSound(tablet)) continue;
    if (const std::optional<NodeId> full = FindOutOfMemory(tablet)) {
      found.push_back({tablet, *full, Straggler::Cause::kOutOfMemory});
    } else if (const std::optional<NodeId> unheard = FindUnheard(tablet)) {
      found.push_back({tablet, *unheard, Straggler::Cause::kUnheard});
    }
  }
  return found;
}

// An unheard member is a straggler only if the members that are heard are all complete, and one of
// them has been heard all along. Otherwise it may be the coordinator that was out of touch.
std::optional<NodeId> Stragglers::FindUnheard(const Tablet& tablet) const {
  const Reports& reports = context_.reports;
  std::optional<NodeId> unheard;
  bool in_touch = false;
  for (const NodeId member : tablet.members) {
    if (reports.Unheard(member.server) >= kStuckFor) {
      unheard = member;
    } else if (!reports.Hears(member.server) || Includes(tablet.filling, member)) {
      return std::nullopt;
    } else if (context_.clock.Now() - reports.Find(member.server)->steady_since >= kStuckFor) {
      in_touch = true;
    }
  }
  return in_touch ? unheard : std::nullopt;
}

void Stragglers::WatchFillers() {
  const auto before = std::exchange(due_at_, {});
  for (const auto& [id, server] : context_.reports.servers()) {
    for (uint16_t shard = 0; shard < server.shards.size(); ++shard) {
      for (const CopySize& size : server.shards[shard].report.copy_sizes) {
        if (!size.lacks_memory) continue;
        const std::pair key(size.tablet, NodeId{id, shard});
        const auto known = before.find(key);
        due_at_[key] =
            known != before.end() ? known->second : context_.clock.Now() + kOutOfMemoryFor;
      }
    }
  }
}

std::optional<NodeId> Stragglers::FindOutOfMemory(const Tablet& tablet) {
  for (const NodeId filler : tablet.filling) {
    const auto due = due_at_.find({{tablet.slots, tablet.epoch}, filler});
    if (due == due_at_.end() || context_.clock.Now() < due->second) continue;
    due->second = context_.clock.Now() + kRetryInterval;
    return filler;
  }
  return std::nullopt;
}

}  // namespace gimbal::coordination
