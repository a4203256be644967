#include "coordinator/decide/repair.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/diagnosis.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/recovery.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// Thousands of events would push their own cause out of the event log.
constexpr size_t kEventsPerRoundMax = 256;
// By now a filler has granted whatever room it can (see FillReservations).
constexpr Duration kGrantedWithin = 7s;
// Healing a full cluster takes a tablet about half as many epochs.
constexpr uint32_t kEpochsOfABounce = 16;

// The next epoch of some of a tablet's slots, with a server that would accept them for `member`.
// The tablet serves as it is, so that is never on fewer machines than `than`.
std::optional<Tablet> ProposeWithout(const Context& context, const Placement& placement,
                                     const Tablet& tablet, SlotRange slots, NodeId member,
                                     const Nodes& than) {
  const std::optional<Nodes> members =
      placement.Complete(tablet, slots, KeptWithout(context, placement.census(), tablet, member),
                         Placement::Need::kRelief, tablet.members);
  if (!members) return std::nullopt;
  const Nodes apart = KeptApart(context, placement, tablet, *members);
  const Nodes& chosen = Includes(apart, member) ? *members : apart;
  if (IsOnFewerMachines(context, chosen, than)) return std::nullopt;
  return Propose(tablet, slots, chosen);
}

// The copies whose machines must not be lost when a filler lacks memory. After a fault there are
// none, since a third copy beside the second is better than no third copy. Nor are there if a donor
// must go.
Nodes HoldersToKeepApart(const Context& context, const Tablet& tablet,
                         const std::set<ServerId>& forced) {
  if (!tablet.absentees.empty() || tablet.recovery) return {};
  Nodes holders = NotIn(tablet.filling, tablet.members);
  for (const NodeId donor : tablet.donors) {
    const ServerId id = donor.server;
    if (!context.IsRunning(id) || context.IsLeaving(id) || forced.contains(id)) return {};
    holders.push_back(donor);
  }
  return holders;
}

// Gives `slots` of a filler that lacks memory to another server or, if none has room for them all,
// their first half, or quarter, and so on.
std::optional<Tablet> ProposeWhatFits(const Context& context, const Placement& placement,
                                      const Tablet& tablet, SlotRange slots, NodeId filler,
                                      const Nodes& apart, bool may_split) {
  const MemoryAccount& memory = placement.census().memory();
  // If the copy could fit where it is, it goes only to a server that is then left with more room.
  // Otherwise it might go back and forth for ever. And a server that must give up room to serve
  // grants it only after a wait, which each move would begin again. So unless the filler is too
  // full, or has stalled although that wait is over, the copy goes only where it need not wait.
  const bool could_stay = memory.FitsAllItsFills(filler.server);
  const bool may_wait = !could_stay || memory.IsOverfilled(filler.server) ||
                        context.draft.Age(tablet) > kGrantedWithin;
  // Full donors seem to lack next to nothing, and would pass the copy round among them for ever.
  const bool has_bounced =
      static_cast<uint32_t>(tablet.epoch) - static_cast<uint32_t>(tablet.settled) >
      kEpochsOfABounce;
  for (std::optional<SlotRange> part = slots; part;
       part = may_split ? memory.FirstHalf(*part, filler.server) : std::nullopt) {
    std::optional<Tablet> next = ProposeWithout(context, placement, tablet, *part, filler, apart);
    const auto is_no_better = [&](NodeId recruit) {
      const double room = memory.RoomAfter(recruit.server, *part);
      const bool has_most = memory.Lacking(recruit.server, *part) <= memory.SizeOf(*part) / 8;
      return (could_stay && room <= memory.Room(filler.server)) ||
             (!may_wait && room < 0 && !has_most) ||
             (has_bounced && NodeOn(tablet.donors, recruit.server) &&
              !memory.FitsWithin(kFullnessWithSlack, recruit.server, *part));
    };
    if (next && std::ranges::none_of(NotIn(tablet.members, next->members), is_no_better))
      return next;
  }
  return std::nullopt;
}

// Takes parts of the copy off a filler that lacks memory, until the rest fits or nobody has room.
// Failing any, the filler at least stops being the owner. The census is left as it was.
std::vector<Tablet> RelieveOfMemory(const Context& context, Placement& placement,
                                    const Tablet& tablet, NodeId filler, const Nodes& apart) {
  Census& census = placement.census();
  // A step that makes room for a repair must outlast the wait before its filler grants the memory.
  if (tablet.move == kBalancerMove && !census.memory().IsOverfilled(filler.server)) return {};
  if (PartsCopies(context.map(), tablet, filler) &&
      census.memory().FitsAllItsFills(filler.server)) {
    return {};
  }
  const auto may_split = [&](size_t parts) {
    return census.memory().HasMemoryForAllCopies() && census.memory().IsOverfilled(filler.server) &&
           context.map().tablets().size() + parts < kTabletsMax * 7 / 8;
  };
  std::vector<Tablet> parts;
  std::optional<Tablet> rest = tablet;
  while (rest && (parts.empty() || may_split(parts.size()))) {
    const std::optional<Tablet> part = ProposeWhatFits(context, placement, tablet, rest->slots,
                                                       filler, apart, may_split(parts.size()));
    if (!part) break;
    parts.push_back(*part);
    census.Remove(*rest);
    census.Add(*part);
    if (part->slots == rest->slots) {
      rest.reset();
    } else {
      Mark("coordinator.split_a_copy_to_fit");
      rest->slots.first = part->slots.last + 1;
      census.Add(*rest);
    }
  }
  if (!parts.empty()) {
    if (rest) census.Remove(*rest);
    for (const Tablet& part : parts) census.Remove(part);
    census.Add(tablet);
    return parts;
  }

  const NodeId heir = KeptWithout(context, census, tablet, filler).front();
  if (filler != tablet.Owner() || Includes(tablet.filling, heir)) return {};
  return {Propose(tablet, tablet.slots, OwnedBy(heir, ServingMembers(tablet)))};
}

// A member or a donor that is heard again, and is about to be admitted.
std::optional<NodeId> FindReturningHolder(const Context& context, const Tablet& tablet) {
  if (Planted("loss.accepted_as_its_holder_returns")) return std::nullopt;
  for (const Nodes* nodes : {&tablet.members, &tablet.donors}) {
    for (const NodeId node : *nodes) {
      if (!context.map().IsLive(node.server) && context.reports.Hears(node.server)) return node;
    }
  }
  return std::nullopt;
}

}  // namespace

void Repair::Review() {
  // By their complete copies, since those with the fewest get the first choice of servers.
  std::multimap<size_t, std::pair<Tablet, std::string>> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (std::string why = Diagnose(context_, tablet); !why.empty()) {
      cases.emplace(CountComplete(tablet, context_.Live(tablet.members)),
                    std::pair(tablet, std::move(why)));
    }
  }
  if (cases.empty()) return;

  Placement placement(context_);
  for (const auto& [tablet, why] : cases | std::views::values) {
    if (const std::optional<Nodes> members = ChooseMembers(context_, placement, tablet)) {
      if (!tablet.started) Mark("coordinator.overtook_proposal");
      Replace(placement, tablet, {absentees_.ProposeAfterFault(tablet, *members)}, why);
    }
  }
}

void Repair::ReplaceStragglers(const std::set<ServerId>& forced) {
  std::vector<Straggler> stragglers = stragglers_.Find();
  if (stragglers.empty()) return;
  // A tablet that lacks two copies needs room on two servers, so it gets the first choice.
  std::ranges::stable_sort(stragglers, {}, [&](const Straggler& straggler) {
    return context_.map().CountCompleteCopies(straggler.tablet);
  });
  Placement placement(context_);
  for (const auto& [tablet, member, cause] : stragglers) {
    if (!HasEpochsLeft(tablet) || context_.IsUnavailable(tablet)) continue;
    if (tablet.NeedsItsDecider() && tablet.IsDecider(member)) continue;
    const std::string& name = context_.Server(member.server).name;
    if (cause == Straggler::Cause::kOutOfMemory) {
      const std::vector<Tablet> parts = RelieveOfMemory(
          context_, placement, tablet, member, HoldersToKeepApart(context_, tablet, forced));
      if (parts.empty()) continue;
      Mark("coordinator.replaced_a_full_member");
      Replace(placement, tablet, parts, name + " has run out of memory");
    } else if (const auto next = ProposeWithout(context_, placement, tablet, tablet.slots, member,
                                                tablet.members)) {
      Mark("coordinator.replaced_an_unheard_member");
      Replace(placement, tablet, {*next}, name + " cannot be heard to say that it is complete");
    }
  }
}

void Repair::ReplaceLeavers() {
  const auto is_leaving = [&](ServerId id) {
    return context_.Server(id).state == ServerState::kDraining && context_.IsLeaving(id);
  };
  if (std::ranges::none_of(context_.map().servers() | std::views::keys, is_leaving)) return;
  // A tablet changes once in a round, so it loses one leaver at a time.
  std::vector<std::pair<Tablet, NodeId>> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    const auto leaver = std::ranges::find_if(tablet.members, is_leaving, &NodeId::server);
    if (leaver != tablet.members.end() && HasEpochsLeft(tablet) && context_.IsSound(tablet) &&
        !tablet.NeedsItsDecider()) {
      cases.emplace_back(tablet, *leaver);
    }
  }
  if (cases.empty()) return;
  Placement placement(context_);
  for (const auto& [tablet, leaver] : cases) {
    const std::optional<Nodes> members = placement.Complete(
        tablet, tablet.slots, KeptWithout(context_, placement.census(), tablet, leaver),
        Placement::Need::kOptional, tablet.members);
    if (!members) continue;
    const Nodes apart = KeptApart(context_, placement, tablet, *members);
    Replace(placement, tablet, {Propose(tablet, tablet.slots, apart)},
            context_.Server(leaver.server).name + " is leaving");
  }
}

void Repair::ReplaceLimpers() {
  const Addresses& addresses = context_.detector.addresses();
  if (!context_.detector.IsAnyLimping() && !addresses.IsAnyUnreachable()) return;
  const auto limps = [&](NodeId node) {
    return context_.detector.IsLimping(node.server) || addresses.IsUnreachableNewcomer(node.server);
  };
  // Any other that is unreachable may only be behind a firewall, and keeps its copies. But clients
  // need no more than the owner, and passing that on copies nothing.
  const auto must_not_own = [&](NodeId node) {
    return limps(node) || addresses.StaysUnreachable(node.server);
  };
  std::vector<Tablet> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    const bool is_affected = std::ranges::any_of(tablet.members, limps) ||
                             (must_not_own(tablet.Owner()) && tablet.IsSettled());
    if (is_affected && HasEpochsToSpare(tablet) && context_.IsSound(tablet) &&
        !context_.IsUnavailable(tablet) && !tablet.NeedsItsDecider()) {
      cases.push_back(tablet);
    }
  }
  if (cases.empty()) return;
  Placement placement(context_);
  for (const Tablet& tablet : cases) {
    const auto found = std::ranges::find_if(tablet.members, limps);
    const NodeId limper = found == tablet.members.end() ? tablet.Owner() : *found;
    const Nodes kept = KeptWithout(context_, placement.census(), tablet, limper);
    std::optional<Nodes> members =
        placement.Complete(tablet, tablet.slots, kept, Placement::Need::kOptional, tablet.members);
    if (!limps(limper) || !members || std::ranges::any_of(NotIn(kept, *members), limps) ||
        IsOnFewerMachines(context_, *members, tablet.members)) {
      const NodeId heir = kept.front();
      if (limper != tablet.Owner() || must_not_own(heir) || Includes(tablet.filling, heir)) {
        continue;
      }
      absentees_.RememberLayout(tablet);
      members = OwnedBy(heir, tablet.members);
    }
    Replace(
        placement, tablet, {Propose(tablet, tablet.slots, *members)},
        context_.Server(limper.server).name +
            (context_.detector.IsLimping(limper.server) ? " is limping" : " cannot be reached"));
  }
}

void Repair::UncapMovesFromLeavers() {
  const auto is_leaving = [&](NodeId donor) { return context_.IsLeaving(donor.server); };
  std::vector<Tablet> uncapped;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (tablet.rate_max == 0 || tablet.AwaitsAnAbsentee() ||
        std::ranges::none_of(tablet.donors, is_leaving)) {
      continue;
    }
    uncapped.emplace_back(tablet).rate_max = 0;
    context_.events.Add("move", "{} move without their --max-rate: a donor is waiting to exit",
                        Describe(tablet.slots));
  }
  if (!uncapped.empty()) context_.draft.PutTablets(std::move(uncapped));
}

absl::StatusOr<std::vector<SlotRange>> Repair::AcceptLoss(SlotRange slots) {
  std::vector<Tablet> lost;
  for (const Tablet& tablet : context_.map().Overlapping(slots)) {
    if (NeedsAnAcceptance(context_, tablet) && HasEpochsLeft(tablet)) lost.push_back(tablet);
  }
  if (lost.empty()) {
    return Refusal("none of {} is unavailable", Describe(slots));
  }
  return AcceptLossOf(lost);
}

absl::StatusOr<std::vector<SlotRange>> Repair::AcceptLossOf(const std::vector<Tablet>& lost) {
  for (const Tablet& tablet : lost) {
    if (const std::optional<NodeId> holder = FindReturningHolder(context_, tablet)) {
      return absl::UnavailableError(fmt::format("{} is coming back, and may have {}",
                                                context_.Server(holder->server).name,
                                                Describe(tablet.slots)));
    }
  }

  Placement placement(context_);
  std::vector<SlotRange> accepted;
  for (const Tablet& tablet : lost) {
    std::optional<Nodes> members = ChooseMembersAfterLoss(context_, placement, tablet);
    if (!members) continue;
    // Backups free their loaded copies in this order, so one with an empty disk must fill first.
    // It has nothing to free in any tablet, so it waits for nobody's turn.
    if (HolderOn(context_, (*members)[1].server, tablet.slots) &&
        !HolderOn(context_, (*members)[2].server, kAllSlots)) {
      std::swap((*members)[1], (*members)[2]);
    }
    Tablet next = Propose(tablet, tablet.slots, *members);
    AddAsDonors(HoldersOf(context_, tablet.slots), next);
    BeginRecovery(context_.map(), next);
    context_.events.Add("loss", "{} go on with what has survived", Describe(tablet.slots));
    Replace(placement, tablet, {next}, "an operator accepted a loss");
    accepted.push_back(tablet.slots);
  }
  if (accepted.empty()) {
    return Refusal("a tablet needs three live servers that reach each other");
  }
  return accepted;
}

void Repair::EndRound() {
  const size_t replaced = std::exchange(replaced_in_round_, 0);
  if (replaced <= kEventsPerRoundMax) return;
  context_.events.Add("repair", "{} more tablets change their members too",
                      replaced - kEventsPerRoundMax);
}

void Repair::Replace(Placement& placement, const Tablet& old, const std::vector<Tablet>& parts,
                     std::string_view why) {
  moves_.Overtake(old, why);
  placement.census().Remove(old);
  std::vector<Tablet> pieces = WithRemainders(old, parts);
  for (const Tablet& piece : pieces) placement.census().Add(piece);
  context_.draft.PutTablets(std::move(pieces));
  for (const Tablet& next : parts) {
    if (++replaced_in_round_ > kEventsPerRoundMax) return;
    context_.events.Add("repair", "{} go from {} to {}: {}", Describe(next.slots),
                        context_.List(old.members), context_.List(next.members), why);
  }
}

}  // namespace gimbal::coordination
