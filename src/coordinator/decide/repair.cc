#include "coordinator/decide/repair.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/marks.h"
#include "coordinator/decide/cut.h"
#include "coordinator/decide/diagnosis.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/decide/planned_absences.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/roster.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// Thousands of events would push their own cause out of the event log.
constexpr size_t kEventsPerRoundMax = 256;
// A round must not hold up the beats, or a standby would take over. The rest wait for the next.
constexpr size_t kRepairsPerRoundMax = 2048;
// By now a filler has granted whatever room it can (see FillReservations).
constexpr Duration kGrantedWithin = 7s;
// Healing a full cluster takes a tablet about half as many epochs.
constexpr uint32_t kEpochsOfABounce = 16;
constexpr int kHalvingsToFreeDonors = 4;
// A lossy zone's heirs get half as much again to own, which must not saturate them.
constexpr double kLoadOfAnHeirMax = 0.6;
constexpr std::string_view kCopiesWereLost = "too many copies were lost";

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
  Tablet next = Propose(tablet, slots, chosen);
  // Whatever it had before, it has failed to complete its copy, and is not to be seated again.
  if (Includes(tablet.filling, member) && !Includes(next.partial_donors, member)) {
    next.partial_donors.push_back(member);
  }
  const bool must_stay =
      FindStrandedDonor(context, next) == member || MustAwaitAHub(context, tablet, chosen);
  return must_stay ? std::nullopt : std::optional(std::move(next));
}

// The copies whose machines must not be lost when a filler lacks memory. After a fault there are
// none, since a third copy beside the second is better than no third copy. Nor are there if a donor
// must go.
Nodes HoldersToKeepApart(const Context& context, const Tablet& tablet) {
  if (!tablet.absentees.empty() || tablet.IsRecovering()) return {};
  Nodes holders = NotIn(tablet.filling, tablet.members);
  for (const NodeId donor : tablet.donors) {
    const ServerId id = donor.server;
    if (!context.IsRunning(id) || context.IsLeaving(id) || context.roster->forced().contains(id))
      return {};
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

// Donors may hold the very memory that their fillers wait for, and free it only when the whole
// tablet settles. In pieces, what is complete settles at once, and makes room for the rest.
std::vector<Tablet> SplitToFreeDonors(const Context& context, const MemoryAccount& memory,
                                      const Tablet& tablet, NodeId filler) {
  if (!memory.HasMemoryForAllCopies() || context.draft.Age(tablet) <= kGrantedWithin ||
      context.Live(NotIn(tablet.members, tablet.donors)).size() < 2 ||
      context.map().tablets().size() >= TabletsMax(context.map()) * 7 / 8) {
    return {};
  }
  // Fillers that were replaced are donors too, but may hold next to nothing. A split would then
  // only begin the wait for a grant again.
  const double size = memory.SizeOf(tablet.slots);
  double held = 0;
  for (const NodeId donor : context.Live(NotIn(tablet.members, tablet.donors))) {
    held += size - memory.Lacking(donor.server, tablet.slots, size);
  }
  if (held < size / 2) return {};
  std::vector<SlotRange> ranges = {tablet.slots};
  for (int halvings = 0; halvings < kHalvingsToFreeDonors; ++halvings) {
    for (SlotRange range : std::exchange(ranges, {})) {
      if (const std::optional<SlotRange> half = memory.FirstHalf(range, filler.server)) {
        ranges.push_back(*half);
        range.first = half->last + 1;
      }
      ranges.push_back(range);
    }
  }
  if (ranges.size() == 1) return {};
  std::vector<Tablet> pieces;
  pieces.reserve(ranges.size());
  for (const SlotRange range : ranges) {
    pieces.push_back(Propose(tablet, range, BestThree(context.map(), tablet.members)));
  }
  return pieces;
}

// Takes parts of the copy off a filler that lacks memory, until the rest fits or nobody has room.
// Failing any, a donor takes its seat, or it at least stops being the owner. The census is left as
// it was.
std::vector<Tablet> RelieveOfMemory(const Context& context, Placement& placement,
                                    const Tablet& tablet, NodeId filler, const Nodes& apart) {
  Census& census = placement.census();
  // A step that makes room for a repair must outlast the wait before its filler grants the memory.
  if (tablet.IsBalancing() && !census.memory().IsOverfilled(filler.server)) return {};
  if (PartsCopies(context.map(), tablet, filler) &&
      census.memory().FitsAllItsFills(filler.server)) {
    return {};
  }
  const auto may_split = [&](size_t parts) {
    return census.memory().HasMemoryForAllCopies() && census.memory().IsOverfilled(filler.server) &&
           context.map().tablets().size() + parts < TabletsMax(context.map()) * 7 / 8;
  };
  const std::optional<Nodes> back = BackToADonor(context, census, tablet, filler);
  std::vector<Tablet> parts;
  std::optional<Tablet> rest = tablet;
  while (rest && (parts.empty() || may_split(parts.size()))) {
    const std::optional<Tablet> part =
        ProposeWhatFits(context, placement, tablet, rest->slots, filler, back.value_or(apart),
                        may_split(parts.size()));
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

  if (back) return {Propose(tablet, tablet.slots, *back)};
  const NodeId heir = KeptWithout(context, census, tablet, filler).front();
  if (filler != tablet.Owner() || Includes(tablet.filling, heir)) {
    return SplitToFreeDonors(context, census.memory(), tablet, filler);
  }
  return {Propose(tablet, tablet.slots, BestThree(context.map(), OwnedBy(heir, tablet.members)))};
}

// Its peers do reach it, or the epoch would not have started. So a firewall is in the way.
bool HasAnUndialledLogMember(const Context& context, const Tablet& tablet) {
  return !tablet.log_members.empty() && context.IsSound(tablet) &&
         !context.FitnessOf(tablet.log_members.front().server).is_reachable &&
         !Planted("machines.firewall_keeps_copies_away");
}

// As a backup, if it has the room: clients need to reach only the owner.
std::optional<Nodes> ApartOnItsLogMember(const Context& context, const Placement& placement,
                                         const Tablet& tablet) {
  const NodeId taker = tablet.log_members.front();
  if (placement.census().memory().RoomAfter(taker.server, tablet.slots) < 0) return std::nullopt;
  return WithASharersSeat(context.map(), tablet.members, tablet, taker);
}

// Nothing of the frozen tablet's past counts any more but the cuts, and those who have their
// chains.
Tablet ProposeFromCuts(const Tablet& frozen, const Nodes& members, std::span<const Cut> cuts) {
  Tablet next{.slots = frozen.slots,
              .epoch = Next(frozen.epoch),
              .members = members,
              .settled = frozen.settled,
              .filling = members,
              .voids = frozen.voids,
              .recovery = RecoveryStage::kAtCut,
              .role = frozen.role};
  std::ranges::copy(VoidsOf(cuts, next.epoch), std::back_inserter(next.voids));
  for (const Cut& cut : cuts) {
    std::ranges::copy(NotIn(next.donors, cut.sources), std::back_inserter(next.donors));
  }
  return next;
}

}  // namespace

void Repair::Review() {
  if (!context_.roster->IsRegrouping()) ReplaceTheFailed();
  ReplaceStragglers();
  ReplaceLeavers();
  ReplaceLimpers();
  EndRound();
}

void Repair::ReplaceTheFailed() {
  // By their complete copies, since those with the fewest get the first choice of servers.
  std::multimap<size_t, std::pair<Tablet, std::string>> cases;
  for (const Tablet& tablet : context_.Troubled()) {
    if (left_to_hubs_.contains({tablet.slots, tablet.epoch}) &&
        AroundAHub(context_, tablet) == tablet.members) {
      continue;
    }
    if (std::string why = Diagnose(context_, tablet); !why.empty()) {
      cases.emplace(CountComplete(tablet, context_.Live(tablet.members)),
                    std::pair(tablet, std::move(why)));
    }
  }
  if (cases.empty()) return;

  Placement placement(context_);
  for (const auto& [tablet, why] : cases | std::views::values) {
    if (replaced_in_round_ == kRepairsPerRoundMax) return;
    const std::optional<Nodes> members = ChooseMembers(context_, placement, tablet);
    if (!members) continue;
    if (*members == tablet.members && context_.detector.AnyBroken(*members) && !tablet.IsMoving() &&
        !FindStrandedDonor(context_, tablet)) {
      Mark("coordinator.left_a_tablet_to_its_hub");
      left_to_hubs_.insert({tablet.slots, tablet.epoch});
      continue;
    }
    if (!tablet.started) Mark("coordinator.overtook_proposal");
    Replace(placement, tablet, {absentees_.ProposeAfterFault(tablet, *members)}, why,
            Urgency::kVital);
  }
}

void Repair::ReconsiderHubs() {
  left_to_hubs_.clear();
  std::vector<Tablet> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    if ((context_.detector.AnyBroken(AllInTheLog(tablet)) ||
         HasAnUndialledLogMember(context_, tablet)) &&
        tablet.IsSettled() && context_.map().CountMachines(tablet.members) < kCopies &&
        MayChange(context_, tablet, Urgency::kOptional)) {
      cases.push_back(tablet);
    }
  }
  if (cases.empty()) return;
  Placement placement(context_);
  for (const Tablet& tablet : cases) {
    const std::optional<Nodes> members = context_.detector.AnyBroken(AllInTheLog(tablet))
                                             ? ApartAroundAHub(context_, placement, tablet)
                                             : ApartOnItsLogMember(context_, placement, tablet);
    if (!members) continue;
    Replace(placement, tablet, {Propose(tablet, tablet.slots, *members)}, "copies share a host",
            Urgency::kOptional);
  }
  EndRound();
}

void Repair::ReplaceStragglers() {
  std::vector<Straggler> stragglers = stragglers_.Find();
  if (stragglers.empty()) return;
  // A tablet that lacks two copies needs room on two servers, so it gets the first choice.
  std::ranges::stable_sort(stragglers, {}, [&](const Straggler& straggler) {
    return context_.map().CountCompleteCopies(straggler.tablet);
  });
  Placement placement(context_);
  for (const auto& [tablet, member, cause] : stragglers) {
    if (!MayChange(context_, tablet, Urgency::kOrdinary)) continue;
    const std::string why = context_.Server(member.server).name + Describe(cause);
    const bool is_unheard = cause == Straggler::Cause::kUnheard;
    const bool is_slow = cause == Straggler::Cause::kSlow;
    const Nodes apart =
        is_unheard || is_slow ? tablet.members : HoldersToKeepApart(context_, tablet);
    if (cause == Straggler::Cause::kOutOfMemory) {
      const std::vector<Tablet> parts = RelieveOfMemory(context_, placement, tablet, member, apart);
      if (parts.empty()) continue;
      Mark("coordinator.replaced_a_full_member");
      heirless_.NoteReturns(tablet, parts);
      Replace(placement, tablet, parts, why, Urgency::kOrdinary);
    } else if (auto next =
                   ProposeWithout(context_, placement, tablet, tablet.slots, member, apart)) {
      if (is_slow && !IsAsWellPlaced(context_, placement, tablet, *next)) continue;
      is_unheard ? Mark("coordinator.replaced_an_unheard_member")
                 : Mark("coordinator.replaced_a_filler_without_data");
      Replace(placement, tablet, {*next}, why, Urgency::kOrdinary);
    }
  }
}

void Repair::ReplaceLeavers() {
  const auto is_leaver = [&](ServerId id) { return IsALeaver(context_, id); };
  std::vector<Tablet> cases;
  if (std::ranges::any_of(context_.map().servers() | std::views::keys, is_leaver)) {
    for (const Tablet& tablet : context_.map().tablets()) {
      if (std::ranges::any_of(tablet.members, is_leaver, &NodeId::server)) cases.push_back(tablet);
    }
  }
  if (!cases.empty()) {
    Placement placement(context_);
    const HeirSearch search(context_, placement);
    for (const Tablet& tablet : cases) ReplaceALeaver(placement, search, tablet);
  }
  heirless_.EndRound();
}

void Repair::ReplaceALeaver(Placement& placement, const HeirSearch& search, const Tablet& tablet) {
  bool may_change = MayChange(context_, tablet, Urgency::kPrompt);
  // Review() has looked for an heir already, and has left the leaver in its seat.
  const bool has_a_hub = AroundAHub(context_, tablet) == tablet.members;
  for (const NodeId leaver : tablet.members) {
    if (!IsALeaver(context_, leaver.server)) continue;
    // Its disk may have the last copy, so it keeps its seat until a member that runs misses it.
    if (context_.HasStopped(leaver.server)) continue;
    if (!may_change || heirless_.IsResting(tablet, leaver)) {
      heirless_.NoteSeat(tablet, leaver, has_a_hub);
      continue;
    }
    // One that has got its seat back is not stood in for again until the tablet has settled.
    const bool returns = IsExcused(context_, leaver.server) && !Includes(tablet.filling, leaver) &&
                         !Includes(tablet.donors, leaver);
    const auto [members, lacks_an_heir] = search.Find(tablet, leaver, returns);
    heirless_.NoteSeat(tablet, leaver, lacks_an_heir && !members);
    if (!members) continue;
    may_change = false;
    Replace(placement, tablet,
            {returns || lacks_an_heir ? absentees_.ProposeAfterFault(tablet, *members)
                                      : Propose(tablet, tablet.slots, *members)},
            context_.Server(leaver.server).name + " is leaving", Urgency::kPrompt,
            Cause::kDeparture);
  }
}

void Repair::ReplaceLimpers() {
  const Addresses& addresses = context_.detector.addresses();
  const auto is_limping = [&](ServerId id) {
    return context_.detector.paces().Of(id) == Pace::kLimping;
  };
  if (std::ranges::none_of(context_.map().servers() | std::views::keys, is_limping) &&
      !addresses.IsAnyUnreachable() && !context_.detector.paces().IsAnyZoneLossy())
    return;
  const auto limps = [&](NodeId node) {
    return is_limping(node.server) || addresses.IsUnreachableNewcomer(node.server);
  };
  // Any other that is unreachable may only be behind a firewall, and keeps its copies. But clients
  // need no more than the owner, and passing that on copies nothing.
  const auto must_not_own = [&](NodeId node) {
    return limps(node) || addresses.StaysUnreachable(node.server);
  };
  const std::vector<SlotRange> pinned = context_.operations->Pinned();
  const auto leaves_a_lossy_zone = [&](const Tablet& tablet) {
    const auto is_ready = [&](NodeId heir) {
      return !context_.FitnessOf(heir.server).loses_packets &&
             context_.latencies.LoadOf(heir) <= kLoadOfAnHeirMax;
    };
    return context_.FitnessOf(tablet.Owner().server).loses_packets && context_.IsAtRest(tablet) &&
           std::ranges::all_of(Without(tablet.members, tablet.Owner()), is_ready) &&
           std::ranges::none_of(pinned, [&](SlotRange pin) { return pin.Overlaps(tablet.slots); });
  };
  std::vector<Tablet> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    const bool is_affected = std::ranges::any_of(tablet.members, limps) ||
                             leaves_a_lossy_zone(tablet) ||
                             (must_not_own(tablet.Owner()) && tablet.IsSettled());
    if (is_affected && MayChange(context_, tablet, Urgency::kOptional)) {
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
    const bool stays = !limps(limper) || !members ||
                       std::ranges::any_of(NotIn(kept, *members), limps) ||
                       IsOnFewerMachines(context_, *members, tablet.members);
    const NodeId heir = kept.front();
    const bool has_heir = limper == tablet.Owner() && !must_not_own(heir) &&
                          !Includes(tablet.filling, heir) &&
                          context_.detector.Reaches(heir.server, AllInTheLog(tablet));
    // A new owner holds every request until it has reached its recruit, while one that stays goes
    // on serving. So the heir first changes places with the limper.
    if (has_heir && (stays || tablet.members.size() == kCopies)) {
      members = OwnedBy(heir, tablet.members);
    } else if (stays) {
      continue;
    }
    const bool may_return = is_limping(limper.server) || Includes(*members, limper);
    Replace(placement, tablet,
            {may_return ? absentees_.ProposeAfterFault(tablet, *members)
                        : Propose(tablet, tablet.slots, *members)},
            context_.Server(limper.server).name + (is_limping(limper.server) ? " is limping"
                                                   : must_not_own(limper)
                                                       ? " cannot be reached"
                                                       : " is in a zone that loses packets"),
            Urgency::kOptional);
  }
}

std::vector<TabletRef> Repair::Freeze(const std::vector<SlotRange>& tablets) {
  std::vector<TabletRef> refs;
  std::vector<Tablet> frozen;
  for (const SlotRange slots : tablets) {
    const Tablet& tablet = *context_.map().FindTablet(slots.first);
    frozen.push_back(Propose(tablet, slots, BestThree(context_.map(), tablet.members)));
    frozen.back().frozen = true;
    refs.push_back({slots, frozen.back().epoch});
  }
  context_.operations->Write(
      {std::move(frozen), Urgency::kVital, Cause::kRecovery, kCopiesWereLost});
  return refs;
}

absl::Status Repair::GoOnFrom(std::span<const Cut> cuts) {
  Placement placement(context_);
  std::vector<Tablet> proposals;
  while (!cuts.empty()) {
    const Tablet& tablet = *context_.map().FindTablet(cuts.front().slots.first);
    CHECK(tablet.frozen);
    const auto own = std::span(
        cuts.begin(), std::ranges::upper_bound(cuts, tablet.slots.last, {},
                                               [](const Cut& cut) { return cut.slots.last; }));
    cuts = cuts.subspan(own.size());
    const std::optional<Nodes> members = ChooseMembersAfterLoss(context_, placement, tablet);
    if (!members) return Refusal("{}", kNeedsThreeServers);
    proposals.push_back(ProposeFromCuts(tablet, *members, own));
    placement.census().Remove(tablet);
    placement.census().Add(proposals.back());
  }
  for (const Tablet& next : proposals | std::views::take(kEventsPerRoundMax)) {
    context_.events.Add("loss", "{} go on with what has survived, at {}", Describe(next.slots),
                        context_.List(next.members));
  }
  context_.operations->Write(
      {std::move(proposals), Urgency::kVital, Cause::kRecovery, kCopiesWereLost});
  return absl::OkStatus();
}

void Repair::EndRound() {
  const size_t replaced = std::exchange(replaced_in_round_, 0);
  if (replaced <= kEventsPerRoundMax) return;
  context_.events.Add("repair", "{} more tablets change their members too",
                      replaced - kEventsPerRoundMax);
}

void Repair::Replace(Placement& placement, const Tablet& old, std::vector<Tablet> parts,
                     std::string_view why, Urgency urgency, Cause cause) {
  for (Tablet& part : parts) part = KeepingMachines(context_, old, std::move(part));
  placement.census().Remove(old);
  std::vector<Tablet> pieces = WithRemainders(old, parts);
  for (const Tablet& piece : pieces) placement.census().Add(piece);
  context_.operations->Write({std::move(pieces), urgency, cause, why});
  for (const Tablet& next : parts) {
    if (++replaced_in_round_ > kEventsPerRoundMax) return;
    context_.events.Add("repair", "{} go from {} to {}: {}", Describe(next.slots),
                        context_.List(old.members), context_.List(next.members), why);
  }
}

}  // namespace gimbal::coordination
