#include "coordinator/decide/absentees.h"

#include <algorithm>
#include <vector>

#include "base/marks.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// A server that fails again so soon after a recall probably cannot bear the load.
constexpr Duration kRelapseWithin = 5s;
// Longer than it takes to find that one of its links is still broken.
constexpr Duration kBackFor = 300ms;
// A replacement with less than this part of the slots to go is left to finish.
constexpr size_t kWorthRecallingShare = 4;

}  // namespace

Tablet Absentees::ProposeAfterFault(const Tablet& old, const Nodes& members) {
  RememberLayout(old);
  Tablet next = Propose(old, old.slots, members);
  for (const NodeId member : old.members) {
    if (!Includes(members, member) && !Includes(old.filling, member) &&
        !recalled_at_.contains(member.server)) {
      next.absentees.push_back(member);
    }
  }
  // This is asked only now, because connections are also reset when a cut heals.
  const auto has_ended = [&](NodeId node) { return context_.reports.HasHungUp(node.server); };
  next.awaits_absentee = IsWorthAwaiting(next) && std::ranges::none_of(next.absentees, has_ended);
  return next;
}

void Absentees::RememberLayout(const Tablet& tablet) {
  if (tablet.IsSettled()) layouts_.try_emplace(tablet.slots, tablet.members);
}

void Absentees::Review() {
  std::erase_if(recalled_at_, [&](const auto& entry) {
    return context_.clock.Now() - entry.second >= kRelapseWithin;
  });
  std::vector<Tablet> changed;
  for (const Tablet& tablet : context_.draft.Unsettled()) {
    if (tablet.absentees.empty()) continue;
    if (std::optional<Tablet> next = Recall(tablet)) {
      changed.push_back(*std::move(next));
    } else if (tablet.AwaitsAnAbsentee() && !IsWorthAwaiting(tablet)) {
      changed.emplace_back(tablet).awaits_absentee = false;
    }
  }
  context_.operations->Write(
      {std::move(changed), Urgency::kPrompt, Cause::kRepair, "a server is back"});
  RestoreOwners();
}

bool Absentees::IsWorthAwaiting(const Tablet& tablet) const {
  const auto may_return = [&](NodeId absentee) {
    const ServerInfo& server = context_.Server(absentee.server);
    return server.state != ServerState::kDraining && !context_.reports.HasHeardRival(server) &&
           !context_.detector.IsLimping(server.id);
  };
  return context_.map().CountCompleteCopies(tablet) == kCopies - 1 &&
         std::ranges::any_of(tablet.absentees, may_return);
}

bool Absentees::IsFit(ServerId id) const {
  return context_.IsWilling(id) && !context_.detector.IsAccused(id) &&
         !context_.detector.IsLimping(id);
}

std::optional<Nodes> Absentees::MembersWith(const Tablet& tablet, NodeId absentee) const {
  const ServerId server = absentee.server;
  if (!IsFit(server) || context_.detector.AnswersSlowly(server) ||
      context_.clock.Now() - context_.reports.Find(server)->steady_since < kBackFor ||
      NodeOn(tablet.members, server)) {
    return std::nullopt;
  }
  for (const NodeId filler : tablet.filling) {
    const ReplicaStatus* status = context_.reports.StatusOf(filler, tablet);
    // One that is a donor too is itself making up an absence.
    if (filler == tablet.Owner() || Includes(tablet.donors, filler) || status == nullptr ||
        status->slots_incomplete * kWorthRecallingShare < tablet.slots.Size()) {
      continue;
    }
    Nodes members = tablet.members;
    std::ranges::replace(members, filler, absentee);
    const auto earlier = layouts_.find(tablet.slots);
    if (earlier != layouts_.end() && std::ranges::is_permutation(earlier->second, members)) {
      members = OwnedBy(tablet.Owner(), earlier->second);
    }
    if (!context_.detector.AnyBroken(members) &&
        Crowding(context_, members) <= Crowding(context_, tablet.members)) {
      return members;
    }
  }
  return std::nullopt;
}

std::optional<Tablet> Absentees::Recall(const Tablet& tablet) {
  if (tablet.IsMoving() || !HasEpochsToSpare(tablet) || !context_.IsSound(tablet)) {
    return std::nullopt;
  }
  for (const NodeId absentee : tablet.absentees) {
    const std::optional<Nodes> members = MembersWith(tablet, absentee);
    if (!members) continue;
    Mark("coordinator.recalled_an_absentee");
    recalled_at_[absentee.server] = context_.clock.Now();
    context_.events.Add("repair", "{} go from {} to {}: {} is back", Describe(tablet.slots),
                        context_.List(tablet.members), context_.List(*members),
                        context_.Server(absentee.server).name);
    return Propose(tablet, tablet.slots, *members);
  }
  return std::nullopt;
}

void Absentees::RestoreOwners() {
  std::vector<Tablet> restored;
  std::erase_if(layouts_, [&](const auto& entry) {
    const auto& [slots, members] = entry;
    const Tablet& tablet = *context_.map().FindTablet(slots.first);
    if (tablet.slots != slots || tablet.IsMoving()) return true;
    if (!context_.IsAtRest(tablet)) return false;
    const NodeId owner = members.front();
    if (tablet.Owner() == owner || !std::ranges::is_permutation(members, tablet.members)) {
      return true;
    }
    if (!IsFit(owner.server)) return false;
    Mark("coordinator.restored_an_owner");
    context_.events.Add("repair", "{} go back to their owner, {}", Describe(slots),
                        context_.Server(owner.server).name);
    restored.push_back(Propose(tablet, slots, members));
    return true;
  });
  context_.operations->Write({std::move(restored)});
}

}  // namespace gimbal::coordination
