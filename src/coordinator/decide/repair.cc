#include "coordinator/decide/repair.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/diagnosis.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// Thousands of events would push their own cause out of the event log.
constexpr size_t kEventsPerRoundMax = 256;
// A copy is not split into parts smaller than this share of its filler's budget.
constexpr double kPartShareMin = 1.0 / 256;

Tablet ProposeAfterFault(const Tablet& old, const Nodes& members) {
  Tablet next = Propose(old, old.slots, members);
  for (const NodeId member : old.members) {
    if (!Includes(members, member) && !Includes(old.filling, member)) {
      next.absentees.push_back(member);
    }
  }
  return next;
}

// The next epoch of some of a tablet's slots, with a server that would accept them for `member`.
std::optional<Tablet> ProposeWithout(const Context& context, const Placement& placement,
                                     const Tablet& tablet, SlotRange slots, NodeId member) {
  const std::optional<Nodes> members =
      placement.Complete(tablet, slots, KeptWithout(context, placement.census(), tablet, member),
                         Placement::Need::kRelief, tablet.members);
  return members ? std::optional(Propose(tablet, slots, *members)) : std::nullopt;
}

// The shortest beginning of the range that holds at least half of its data, but not all its slots.
SlotRange FirstHalf(const Load& load, SlotRange slots) {
  const uint64_t half = load.Of(slots).memory_bytes / 2;
  Slot last = slots.first;
  for (uint64_t bytes = 0; last + 1 < slots.last; ++last) {
    bytes += load.Of({last, last}).memory_bytes;
    if (bytes >= half) break;
  }
  return {slots.first, last};
}

// Gives the copy of a filler that lacks memory to another server, or a part of it if no server has
// room for it all. Failing that, the filler at least stops being the owner.
std::optional<Tablet> RelieveOfMemory(const Context& context, const Placement& placement,
                                      const Tablet& tablet, NodeId filler) {
  const MemoryAccount& memory = placement.census().memory();
  const bool may_split =
      memory.HasMemoryForAllCopies() && context.map().tablets().size() < kTabletsMax * 7 / 8;
  const double part_bytes_min =
      static_cast<double>(context.Server(filler.server).memory_budget) * kPartShareMin;
  // The account is only an estimate. If by that the copy fits where it is, only a server with more
  // room is tried; or the copy could go back and forth for ever.
  const bool seems_to_fit = memory.FitsAllItsFills(filler.server);

  for (SlotRange slots = tablet.slots;; slots = FirstHalf(context.load, slots)) {
    std::optional<Tablet> next = ProposeWithout(context, placement, tablet, slots, filler);
    const auto has_no_more_room = [&](NodeId recruit) {
      return memory.RoomAfter(recruit.server, slots) <= memory.Room(filler.server);
    };
    if (next && !(seems_to_fit &&
                  std::ranges::any_of(NotIn(tablet.members, next->members), has_no_more_room))) {
      if (slots != tablet.slots) Mark("coordinator.split_a_copy_to_fit");
      return next;
    }
    if (!may_split || slots.Size() == 1 || memory.SizeOf(slots) < 2 * part_bytes_min) break;
  }

  const NodeId heir = KeptWithout(context, placement.census(), tablet, filler).front();
  if (filler != tablet.Owner() || Includes(tablet.filling, heir)) return std::nullopt;
  return Propose(tablet, tablet.slots, OwnedBy(heir, ServingMembers(tablet)));
}

}  // namespace

void Repair::Review() {
  std::vector<std::pair<Tablet, std::string>> cases;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (std::string why = Diagnose(context_, tablet); !why.empty()) {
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
    if (const std::optional<Nodes> members = ChooseMembers(context_, placement, tablet)) {
      if (!tablet.started) Mark("coordinator.overtook_proposal");
      Replace(placement, tablet, ProposeAfterFault(tablet, *members), why);
    }
  }
}

void Repair::ReplaceStragglers() {
  const std::vector<Straggler> stragglers = stragglers_.Find();
  if (stragglers.empty()) return;
  Placement placement(context_);
  for (const auto& [tablet, member, cause] : stragglers) {
    if (!HasEpochsLeft(tablet) || context_.IsUnavailable(tablet)) continue;
    const bool full = cause == Straggler::Cause::kOutOfMemory;
    const std::optional<Tablet> next =
        full ? RelieveOfMemory(context_, placement, tablet, member)
             : ProposeWithout(context_, placement, tablet, tablet.slots, member);
    if (!next) continue;
    Mark(full ? "coordinator.replaced_a_full_member" : "coordinator.replaced_an_unheard_member");
    Replace(placement, tablet, *next,
            context_.Server(member.server).name +
                (full ? " has run out of memory" : " cannot be heard to say that it is complete"));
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
    if (leaver != tablet.members.end() && HasEpochsLeft(tablet) && context_.IsSound(tablet)) {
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
    Replace(placement, tablet, Propose(tablet, tablet.slots, *members),
            context_.Server(leaver.server).name + " is leaving");
  }
}

void Repair::UncapMovesFromLeavers() {
  const auto is_leaving = [&](NodeId donor) { return context_.IsLeaving(donor.server); };
  std::vector<Tablet> uncapped;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (tablet.rate_max == 0 || std::ranges::none_of(tablet.donors, is_leaving)) continue;
    uncapped.emplace_back(tablet).rate_max = 0;
    context_.events.Add("move", "{} move without their --max-rate: a donor is waiting to exit",
                        Describe(tablet.slots));
  }
  if (!uncapped.empty()) context_.draft.PutTablets(std::move(uncapped));
}

absl::StatusOr<std::vector<SlotRange>> Repair::AcceptLoss(SlotRange slots) {
  std::vector<Tablet> lost;
  for (const Tablet& tablet : context_.map().Overlapping(slots)) {
    if (context_.IsUnavailable(tablet) && HasEpochsLeft(tablet)) lost.push_back(tablet);
  }
  if (lost.empty()) {
    return Refusal("none of {} is unavailable", Describe(slots));
  }

  Placement placement(context_);
  std::vector<SlotRange> accepted;
  for (const Tablet& tablet : lost) {
    const std::optional<Nodes> members = ChooseMembers(context_, placement, tablet);
    if (!members) continue;
    Tablet next = Propose(tablet, tablet.slots, *members);
    next.accept_loss = true;
    AddAsDonors(HoldersOf(context_, tablet.slots), next);
    context_.events.Add("loss", "{} go on with what has survived", Describe(tablet.slots));
    Replace(placement, tablet, next, "an operator accepted a loss");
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

void Repair::Replace(Placement& placement, const Tablet& old, const Tablet& next,
                     std::string_view why) {
  moves_.Overtake(old, why);
  placement.census().Remove(old);
  std::vector<Tablet> pieces = WithRemainders(old, {next});
  for (const Tablet& piece : pieces) placement.census().Add(piece);
  context_.draft.PutTablets(std::move(pieces));
  if (++replaced_in_round_ > kEventsPerRoundMax) return;
  context_.events.Add("repair", "{} go from {} to {}: {}", Describe(next.slots),
                      context_.List(old.members), context_.List(next.members), why);
}

}  // namespace gimbal::coordination
