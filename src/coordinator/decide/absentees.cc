#include "coordinator/decide/absentees.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/planned_absences.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

const std::string kAwaitedNote = "awaited";

struct AwaitedServer {
  ServerId id{};
  uint32_t seconds = 0;
  GIMBAL_FIELDS(id, seconds)
};

// A server that fails again so soon after a recall may be unable to bear the load.
constexpr Duration kRelapseWithin = 5s;
// Longer than it takes to find that one of its links is still broken.
constexpr Duration kBackFor = 300ms;
// Each failure holds its tablets' writes up, so a server that flaps must do so ever more rarely.
constexpr Duration kBackAfterRelapseFor = 4s;
constexpr int kRelapseDoublingsMax = 8;
// A replacement with less than this part of the slots to go is left to finish.
constexpr size_t kWorthRecallingShare = 4;

// Longer than a server limps after a slow spell of some seconds.
constexpr Duration kPatienceMin = 20s;
// The budget: what may be copied away from servers that are in reach, on average.
constexpr double kGivenUpBytesPerSecond = 100e6;

// How much of the budget it would take to copy the server's data. It is waited for that much
// longer, so the costlier the copy, the surer it is to be needed.
Duration PriceOfCopying(const Context& context, ServerId id) {
  const Reports::Server* server = context.reports.Find(id);
  const double bytes = server == nullptr ? 0 : static_cast<double>(server->memory_used);
  return std::chrono::duration_cast<Duration>(bytes / kGivenUpBytesPerSecond * 1s);
}

// If it has crashed, a supervisor may start it again in a moment, and it will then lack little.
bool HadAWorkingDisk(const Context& context, NodeId node) {
  const Report* last = context.reports.Latest(node);
  return last != nullptr && last->disk.state == DiskState::kOpen &&
         !last->disk.trouble.starts_with(kDiskIsFailing);
}

// `members` in the order that their servers' names have in `layout`, if those are the same names.
std::optional<Nodes> InOrderOf(const Context& context, const std::vector<std::string>& layout,
                               Nodes members) {
  if (!std::ranges::is_permutation(layout, context.Names(members))) return std::nullopt;
  std::ranges::sort(members, {}, [&](NodeId member) {
    return std::ranges::find(layout, context.Server(member.server).name);
  });
  return members;
}

}  // namespace

Absentees::Absentees(const Context& context, const Notes& notes) : context_(context) {
  const auto noted = FromNote<std::vector<AwaitedServer>>(notes, kAwaitedNote);
  if (!noted) return;
  for (const auto& [id, seconds] : *noted) {
    recorded_waits_[id] = seconds;
    AbsenceOf(id).awaited_since = context.clock.Now() - seconds * 1s;
  }
}

Tablet Absentees::ProposeAfterFault(const Tablet& old, const Nodes& members) {
  if (HasOnlyCompleteCopies(old)) layouts_.try_emplace(old.slots, context_.Names(old.members));
  Tablet next = Propose(old, old.slots, members);
  for (const NodeId member : NotIn(members, old.members)) {
    if (Includes(old.filling, member) && !Includes(old.returned, member)) continue;
    next.absentees.push_back(member);
    Absence& absence = AbsenceOf(member.server);
    absence.left_at = context_.clock.Now();
    if (std::exchange(absence.recalled_at, std::nullopt)) ++absence.relapses;
  }
  // This is asked only now, because connections are also reset when a cut heals.
  const auto is_gone = [&](NodeId node) {
    return context_.reports.HasHungUp(node.server) && !MayHaveASuccessor(next, node);
  };
  next.awaits_absentee = IsWorthAwaiting(next) && std::ranges::none_of(next.absentees, is_gone);
  return next;
}

void Absentees::Review() {
  ReviewAbsences();
  GiveUpTheOverdue();
  std::vector<Tablet> changed;
  for (const Tablet& tablet : context_.draft.Unsettled()) {
    if (tablet.absentees.empty()) continue;
    if (const std::optional<Tablet> recalled = Recall(tablet)) {
      changed.push_back(ReviewWaits(*recalled).value_or(*recalled));
    } else if (std::optional<Tablet> next = ReviewWaits(tablet)) {
      changed.push_back(*std::move(next));
    }
  }
  context_.operations->Write(
      {std::move(changed), Urgency::kPrompt, Cause::kRepair, "a server is back"});
  RestoreOwners();
  RecordTheWaits();
}

void Absentees::RecordTheWaits() {
  Waits waits;
  for (const auto& [id, absence] : absences_) {
    if (absence.awaited_since) waits[id] = (context_.clock.Now() - *absence.awaited_since) / 1s;
  }
  std::erase_if(waits, [](const auto& wait) { return wait.second == 0; });
  if (waits == recorded_waits_) return;
  recorded_waits_ = std::move(waits);
  std::vector<AwaitedServer> note;
  note.reserve(recorded_waits_.size());
  for (const auto& [id, seconds] : recorded_waits_) note.push_back({id, seconds});
  context_.draft.PutNote(kAwaitedNote, note.empty() ? "" : ToStored(note));
}

Absentees::Absence& Absentees::AbsenceOf(ServerId id) {
  return absences_.try_emplace(id, Absence{.left_at = context_.clock.Now()}).first->second;
}

void Absentees::ReviewAbsences() {
  std::set<ServerId> named;
  for (const Tablet& tablet : context_.draft.Unsettled()) {
    for (const NodeId node : tablet.absentees) named.insert(node.server);
    for (const NodeId node : tablet.returned) named.insert(node.server);
  }
  std::erase_if(absences_, [&](const auto& entry) {
    const std::optional<Instant> recalled_at = entry.second.recalled_at;
    return !named.contains(entry.first) &&
           (!recalled_at || context_.clock.Now() - *recalled_at >= kRelapseWithin);
  });
  for (const ServerId id : named) {
    Absence& absence = AbsenceOf(id);
    const ServerId present = context_.FindByName(context_.Server(id).name)->id;
    absence.successor.reset();
    if (present != id && context_.map().IsLive(present)) absence.successor = present;
    absence.is_excused = IsExcused(context_, id);
    // Its plan says how long it may be away, but not how long its disk may keep it from leaving.
    const bool has_yet_to_restart =
        context_.Server(id).absence == PlannedAbsence::kRestart && context_.map().IsLive(id);
    // A copy would only add to the traffic that keeps it away.
    if (context_.IsFull(id) && absence.awaited_since) absence.awaited_since = context_.clock.Now();
    if (!absence.is_excused || has_yet_to_restart) continue;
    absence.awaited_since.reset();
    absence.is_given_up = false;
  }
}

void Absentees::GiveUpTheOverdue() {
  const Instant now = context_.clock.Now();
  for (auto& [id, absence] : absences_) {
    if (now < budget_spent_until_) return;
    if (!absence.awaited_since || absence.recalled_at || absence.is_given_up) continue;
    const Duration price = PriceOfCopying(context_, id);
    if (!context_.map().IsLive(id) || now - *absence.awaited_since < kPatienceMin + price) continue;
    Mark("coordinator.gave_up_an_absentee");
    absence.is_given_up = true;
    budget_spent_until_ = now + price;
    context_.events.Add("repair", "{} has been unfit for {:.0f} s, so its data is copied",
                        context_.Server(id).name, Seconds(now - *absence.awaited_since));
  }
}

// A tablet that is down to one copy waits for no process that has yet to start.
bool Absentees::MayHaveASuccessor(const Tablet& tablet, NodeId absentee) const {
  if (context_.map().CountCompleteCopies(tablet) < kCopies - 1) return false;
  const ServerInfo& server = context_.Server(absentee.server);
  return context_.reports.HasHeardRival(server)
             ? HolderOn(context_, context_.FindByName(server.name)->id, tablet.slots).has_value()
             : HadAWorkingDisk(context_, absentee);
}

bool Absentees::IsWorthAwaiting(const Tablet& tablet) {
  const auto may_return = [&](NodeId absentee) {
    const ServerInfo& server = context_.Server(absentee.server);
    const bool has_ended = server.has_died || context_.reports.HasHeardRival(server);
    return server.state != ServerState::kDraining && server.absence == PlannedAbsence::kNone &&
           !AbsenceOf(server.id).is_given_up && (!has_ended || MayHaveASuccessor(tablet, absentee));
  };
  const size_t complete = context_.map().CountCompleteCopies(tablet);
  if (complete == kCopies - 1) return std::ranges::any_of(tablet.absentees, may_return);
  // The second copy may be that of another absentee, together with what it has missed.
  const Nodes holders = MembersAndDonors(tablet);
  const Nodes down = NotIn(context_.Live(holders), holders);
  return complete == 1 && tablet.absentees.size() + tablet.returned.size() == kCopies - 1 &&
         down.size() <= 1 && NotIn(tablet.absentees, down).empty() &&
         std::ranges::all_of(tablet.absentees, may_return);
}

std::optional<NodeId> Absentees::FindReplacement(const Tablet& tablet, NodeId claimant,
                                                 const Nodes& taken) const {
  if (NodeOn(tablet.members, claimant.server)) return std::nullopt;
  // Recruits come last, after the target of a move that they have overtaken.
  for (const NodeId filler : tablet.filling | std::views::reverse) {
    const ReplicaStatus* status = context_.reports.StatusOf(filler, tablet);
    if (filler == tablet.Owner() || Includes(tablet.returned, filler) || Includes(taken, filler) ||
        (status != nullptr &&
         status->slots_incomplete * kWorthRecallingShare < tablet.slots.Size())) {
      continue;
    }
    const Nodes members = Replacing(filler, claimant, tablet.members);
    if (!context_.detector.AnyBroken(members) &&
        Crowding(context_, members) <= Crowding(context_, tablet.members)) {
      return filler;
    }
  }
  return std::nullopt;
}

// Every write is on three of the holders. So while they are all up, a stand-in risks nothing.
Nodes Absentees::ChooseStandIns(const Tablet& tablet) {
  const size_t complete = context_.map().CountCompleteCopies(tablet);
  if (tablet.IsMoving() || tablet.IsRecovering() || tablet.frozen || !HasEpochsToSpare(tablet) ||
      complete == 0) {
    return {};
  }
  size_t excused = 0;
  for (const NodeId holder : MembersAndDonors(tablet)) {
    const ServerState state = context_.Server(holder.server).state;
    if (state == ServerState::kUp) continue;
    // Any other that is leaving stays until the tablet has settled.
    if (Includes(tablet.absentees, holder)
            ? AbsenceOf(holder.server).is_excused
            : state == ServerState::kDown && IsExcused(context_, holder.server)) {
      ++excused;
    } else if (tablet.stand_ins.empty() || !Planted("absence.stand_in_outlasts_its_absentee")) {
      return {};
    }
  }
  if (excused > 1 && complete < kCopies - 1) return {};
  Nodes stand_ins;
  for (const NodeId absentee : tablet.absentees) {
    Absence& absence = AbsenceOf(absentee.server);
    const std::optional<NodeId> filler = FindReplacement(tablet, absentee, stand_ins);
    if (!filler || absence.is_given_up) continue;
    stand_ins.push_back(*filler);
    if (!absence.awaited_since) absence.awaited_since = context_.clock.Now();
  }
  return stand_ins;
}

std::optional<Tablet> Absentees::ReviewWaits(const Tablet& tablet) {
  const Nodes stand_ins = ChooseStandIns(tablet);
  const auto has_ended = [&](NodeId node) { return context_.reports.HasHungUp(node.server); };
  const auto drains = [&](NodeId node) { return context_.Server(node.server).drains_but_stays; };
  const bool must_copy = stand_ins.size() < tablet.stand_ins.size() &&
                         (std::ranges::any_of(tablet.absentees, has_ended) ||
                          std::ranges::any_of(tablet.members, drains));
  const bool awaits = tablet.awaits_absentee && !must_copy && IsWorthAwaiting(tablet);
  if (stand_ins == tablet.stand_ins && awaits == tablet.awaits_absentee) return std::nullopt;
  Tablet next = tablet;
  next.stand_ins = stand_ins;
  next.awaits_absentee = awaits;
  return next;
}

std::optional<NodeId> Absentees::FindClaimant(const Tablet& tablet, NodeId absentee) {
  const ServerId id = absentee.server;
  const Absence& absence = AbsenceOf(id);
  // A new process has no fault to outgrow. An heir has already been put in the absentee's place.
  const ServerId present = absence.successor.value_or(id);
  if ((absence.successor || absence.relapses == 0) && context_.FitnessOf(present).MayJoin() &&
      !context_.AnyLimps({{present}})) {
    for (const auto& [node, holding, saved_at] : HoldersOn(context_, present, tablet.slots)) {
      if (holding.complete && holding.epoch >= tablet.settled) {
        return absence.successor ? node : absentee;
      }
    }
    // Its seats have been kept for it, and a copy to them need not be moved back later.
    if (absence.successor && context_.Server(id).absence == PlannedAbsence::kMaintenance) {
      return NodeId{present,
                    static_cast<uint16_t>(absentee.shard % context_.Server(present).shards)};
    }
  }
  if (!context_.FitnessOf(id).MayReturn()) return std::nullopt;
  const Duration probation =
      absence.relapses == 0
          ? kBackFor
          : kBackAfterRelapseFor * (1 << std::min(absence.relapses - 1, kRelapseDoublingsMax));
  const Instant since = std::max(context_.reports.Find(id)->steady_since, absence.left_at);
  return context_.clock.Now() - since >= probation ? std::optional(absentee) : std::nullopt;
}

std::optional<Tablet> Absentees::Recall(const Tablet& tablet) {
  if (tablet.IsMoving() || !HasEpochsToSpare(tablet) || !context_.IsSound(tablet)) {
    return std::nullopt;
  }
  for (const NodeId absentee : tablet.absentees) {
    const std::optional<NodeId> claimant = FindClaimant(tablet, absentee);
    const auto filler = claimant ? FindReplacement(tablet, *claimant) : std::nullopt;
    if (!filler) continue;
    Nodes members = Replacing(*filler, *claimant, tablet.members);
    if (const auto earlier = layouts_.find(tablet.slots); earlier != layouts_.end()) {
      members = InOrderOf(context_, earlier->second, members).value_or(members);
      members = OwnedBy(tablet.Owner(), members);
    }
    Mark("coordinator.recalled_an_absentee");
    if (claimant != absentee) Mark("coordinator.recalled_a_successor");
    AbsenceOf(claimant->server).recalled_at = context_.clock.Now();
    context_.events.Add("repair", "{} go from {} to {}: {} is back", Describe(tablet.slots),
                        context_.List(tablet.members), context_.List(members),
                        context_.Server(absentee.server).name);
    Tablet next = Propose(tablet, tablet.slots, members);
    next.absentees = Without(next.absentees, absentee);
    next.awaits_absentee = tablet.awaits_absentee && !next.absentees.empty();
    if (claimant != absentee && !HolderOn(context_, claimant->server, tablet.slots)) return next;
    return WithReturned(*claimant, std::move(next));
  }
  return std::nullopt;
}

void Absentees::RestoreOwners() {
  std::vector<Tablet> restored;
  std::erase_if(layouts_, [&](const auto& entry) {
    const auto& [slots, layout] = entry;
    const Tablet& tablet = *context_.map().FindTablet(slots.first);
    if (tablet.slots != slots || tablet.IsMoving()) return true;
    if (!context_.IsAtRest(tablet)) return false;
    const std::optional<Nodes> members = InOrderOf(context_, layout, tablet.members);
    if (!members || tablet.Owner() == members->front()) return true;
    const ServerId owner = members->front().server;
    if (!context_.FitnessOf(owner).MayOwn() || context_.detector.addresses().IsUnproven(owner))
      return false;
    Mark("coordinator.restored_an_owner");
    context_.events.Add("repair", "{} go back to their owner, {}", Describe(slots), layout.front());
    restored.push_back(Propose(tablet, slots, *members));
    return true;
  });
  context_.operations->Write({std::move(restored)});
}

}  // namespace gimbal::coordination
