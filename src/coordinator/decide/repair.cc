#include "coordinator/decide/repair.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// For a proposal that stalls with nothing known to be wrong. It doubles with each one in a row,
// since epochs are finite and each lengthens the history.
constexpr Duration kStallTimeout = 3s;
constexpr size_t kDoublingsMax = 8;

Tablet ProposeAfterFault(const Tablet& old, const Nodes& members) {
  Tablet next = Propose(old, old.slots, members);
  for (const NodeId member : old.members) {
    if (!Includes(members, member) && !Includes(old.filling, member)) {
      next.absentees.push_back(member);
    }
  }
  return next;
}

}  // namespace

void Repair::Review() {
  std::vector<std::pair<Tablet, std::string>> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (std::string why = Diagnose(tablet); !why.empty()) {
      cases.emplace_back(tablet, std::move(why));
    }
  }
  if (cases.empty()) return;

  // Those with the fewest copies get the first choice of servers.
  std::ranges::stable_sort(cases, {}, [&](const auto& entry) {
    return CountComplete(entry.first, context_.Live(entry.first.members));
  });
  Placement placement(context_);
  for (const auto& [tablet, why] : cases) {
    if (const std::optional<Nodes> members = ChooseMembers(placement, tablet)) {
      if (!tablet.started) Mark("coordinator.overtook_proposal");
      Replace(placement, tablet, ProposeAfterFault(tablet, *members), why);
    }
  }
}

void Repair::ReplaceStragglers() {
  const std::vector<Straggler> stragglers = stragglers_.Find();
  if (stragglers.empty()) return;
  Placement placement(context_);
  const Census& census = placement.census();
  for (const auto& [tablet, member, cause] : stragglers) {
    if (!HasEpochsLeft(tablet) || context_.IsUnavailable(tablet)) continue;
    const Nodes kept = KeptWithout(census, tablet, member);
    const std::optional<Nodes> members =
        placement.Complete(tablet, tablet.slots, kept, Placement::Need::kVital, tablet.members);
    if (!members) continue;

    const bool full = cause == Straggler::Cause::kOutOfMemory;
    if (const ServerId recruit = members->back().server; kept.size() < kCopies) {
      if (!context_.IsWilling(recruit) || !census.CouldSqueezeIn(recruit, tablet.slots)) continue;
    }
    Mark(full ? "coordinator.replaced_a_full_member" : "coordinator.replaced_an_unheard_member");
    Replace(placement, tablet, Propose(tablet, tablet.slots, *members),
            context_.Server(member.server).name +
                (full ? " has run out of memory" : " cannot be heard to say that it is complete"));
  }
}

void Repair::ReplaceLeavers() {
  std::vector<std::pair<Tablet, NodeId>> cases;
  for (const auto& [id, server] : context_.map().servers()) {
    if (server.state != ServerState::kDraining || !context_.IsLeaving(id)) continue;
    for (const Tablet& tablet : context_.map().tablets()) {
      const std::optional<NodeId> leaver = NodeOn(tablet.members, id);
      if (leaver && HasEpochsLeft(tablet) && context_.IsSound(tablet)) {
        cases.emplace_back(tablet, *leaver);
      }
    }
    if (!cases.empty()) break;  // A tablet changes once in a round.
  }
  if (cases.empty()) return;
  Placement placement(context_);
  for (const auto& [tablet, leaver] : cases) {
    const std::optional<Nodes> members =
        placement.Complete(tablet, tablet.slots, KeptWithout(placement.census(), tablet, leaver),
                           Placement::Need::kOptional, tablet.members);
    if (!members) continue;
    Replace(placement, tablet, Propose(tablet, tablet.slots, *members),
            context_.Server(leaver.server).name + " is leaving");
  }
}

Nodes Repair::KeptWithout(const Census& census, const Tablet& tablet, NodeId member) const {
  Nodes kept = Without(tablet.members, member);
  kept = OwnedBy(ChooseOwner(census, tablet, kept), kept);
  kept.resize(std::min(kept.size(), kCopies));
  return kept;
}

absl::StatusOr<std::vector<SlotRange>> Repair::AcceptLoss(SlotRange slots) {
  std::vector<Tablet> lost;
  for (const Tablet& tablet : context_.map().Overlapping(slots)) {
    if (context_.IsUnavailable(tablet) && HasEpochsLeft(tablet)) lost.push_back(tablet);
  }
  if (lost.empty()) {
    return absl::FailedPreconditionError(fmt::format("none of {} is unavailable", Describe(slots)));
  }

  Placement placement(context_);
  std::vector<SlotRange> accepted;
  for (const Tablet& tablet : lost) {
    const std::optional<Nodes> members = ChooseMembers(placement, tablet);
    if (!members) continue;
    Tablet next = Propose(tablet, tablet.slots, *members);
    next.accept_loss = true;
    AddAsDonors(HoldersOf(context_, tablet.slots), next);
    context_.events.Add("loss", "{} go on with what has survived", Describe(tablet.slots));
    Replace(placement, tablet, next, "an operator accepted a loss");
    accepted.push_back(tablet.slots);
  }
  if (accepted.empty()) {
    return absl::FailedPreconditionError("a tablet needs three live servers that reach each other");
  }
  return accepted;
}

std::string Repair::Diagnose(const Tablet& tablet) const {
  if (!HasEpochsLeft(tablet)) return "";
  const Nodes live = context_.Live(tablet.members);
  if (live.empty()) return "";
  // As when the power comes back: the rest are about to be found dead too.
  const auto is_unheard = [&](NodeId node) { return !context_.reports.Hears(node.server); };
  if (live.size() < tablet.members.size() && std::ranges::all_of(live, is_unheard) &&
      !HoldersOf(context_, tablet.slots).empty()) {
    return "";
  }
  for (const NodeId member : tablet.members) {
    if (!Includes(live, member)) return context_.Server(member.server).name + " is down";
  }
  if (context_.links.AnyBroken(live)) {
    Mark("coordinator.broken_link");
    return "a link is broken among " + context_.List(live);
  }
  const auto is_cut_off = [&](NodeId node) { return IsCutOffFromThePast(tablet, node); };
  if (is_cut_off(tablet.Owner()) && !std::ranges::all_of(live, is_cut_off)) {
    Mark("coordinator.owner_cut_off_from_the_past");
    return context_.Server(tablet.Owner().server).name + " cannot reach the earlier members";
  }
  return IsOverdue(tablet) ? "the change of membership has stalled" : "";
}

bool Repair::IsCutOffFromThePast(const Tablet& tablet, NodeId node) const {
  // Whether broken links, with or without crashes, keep it from that many of them.
  const auto misses = [&](const Nodes& holders, size_t count) {
    const Nodes live = context_.Live(holders);
    const size_t broken = std::ranges::count_if(
        live, [&](NodeId holder) { return context_.links.IsBroken(node.server, holder.server); });
    return broken > 0 && broken + holders.size() - live.size() >= count;
  };
  if (tablet.filling.size() == tablet.members.size() && misses(tablet.donors, kCopies)) return true;
  return std::ranges::any_of(tablet.history, [&](const Membership& earlier) {
    return misses(earlier.members, earlier.members.size());
  });
}

bool Repair::IsOverdue(const Tablet& tablet) const {
  if (tablet.started) return false;
  const auto earlier = std::ranges::count_if(tablet.history, [&](const Membership& membership) {
    return membership.slots.Contains(tablet.slots.first);
  });
  const size_t doublings = std::clamp<size_t>(earlier, 1, kDoublingsMax) - 1;
  return context_.draft.Age(tablet) > kStallTimeout * (1 << doublings) &&
         !context_.IsStranded(tablet) && context_.Willing().size() >= kCopies;
}

size_t Repair::CountComplete(const Tablet& tablet, const Nodes& nodes) const {
  return std::ranges::count_if(nodes, [&](NodeId node) { return !Includes(tablet.filling, node); });
}

std::optional<Nodes> Repair::ChooseMembers(const Placement& placement, const Tablet& tablet) const {
  for (const Nodes& survivors : SurvivorsByPreference(tablet)) {
    const Nodes kept = survivors.empty()
                           ? survivors
                           : OwnedBy(ChooseOwner(placement.census(), tablet, survivors), survivors);
    auto members =
        placement.Complete(tablet, tablet.slots, kept.empty() ? WhereItWas(tablet) : kept,
                           Placement::Need::kVital, tablet.members);
    if (members) return members;
  }
  return std::nullopt;
}

// So that a recovery keeps the layout, and no server needs room for more than it had.
Nodes Repair::WhereItWas(const Tablet& tablet) const {
  std::vector<Holder> holders = HoldersOf(context_, tablet.slots);
  const std::string& owner = context_.Server(tablet.Owner().server).name;
  std::ranges::stable_partition(holders, [&](const Holder& holder) {
    return context_.Server(holder.node.server).name == owner;
  });
  return WithHolders(context_, {}, holders);
}

// Every set of live members that could stay together. The largest need the least copying; then, of
// a broken link's two ends, the one with more broken links goes.
std::vector<Nodes> Repair::SurvivorsByPreference(const Tablet& tablet) const {
  const Nodes live = context_.Live(tablet.members);
  if (live.empty()) return {Nodes()};
  std::vector<Nodes> sets;
  for (size_t mask = 1; mask < size_t{1} << live.size(); ++mask) {
    Nodes set;
    for (size_t i = 0; i < live.size(); ++i) {
      if ((mask >> i & 1) != 0) set.push_back(live[i]);
    }
    if (set.size() <= kCopies && !context_.links.AnyBroken(set)) sets.push_back(set);
  }
  std::ranges::stable_sort(sets, {}, [&](const Nodes& set) {
    size_t broken = 0;
    for (const NodeId node : set) broken += context_.links.CountBroken(node.server);
    return std::tuple(kCopies - set.size(), broken, kCopies - CountComplete(tablet, set));
  });
  return sets;
}

NodeId Repair::ChooseOwner(const Census& census, const Tablet& tablet,
                           const Nodes& survivors) const {
  const bool stalled = IsOverdue(tablet);
  return *std::ranges::min_element(survivors, {}, [&](NodeId node) {
    const Share& share = census.Of(node.server);
    const bool doubtful = !context_.reports.Hears(node.server) ||
                          context_.links.IsAccused(node.server) ||
                          (stalled && node == tablet.Owner());
    // An owner that serves stays, even if it is filling: clients need not be redirected.
    const bool serving = tablet.started && node == tablet.Owner();
    return std::tuple(IsCutOffFromThePast(tablet, node), doubtful, !serving,
                      Includes(tablet.filling, node), node != tablet.Owner(),
                      std::round(share.requests), share.slots_owned);
  });
}

void Repair::Replace(Placement& placement, const Tablet& old, const Tablet& next,
                     std::string_view why) {
  moves_.Overtake(old, why);
  placement.census().Remove(old);
  placement.census().Add(next);
  context_.draft.PutTablets({next});
  context_.events.Add("repair", "{} go from {} to {}: {}", Describe(old.slots),
                      context_.List(old.members), context_.List(next.members), why);
}

}  // namespace gimbal::coordination
