#include "coordinator/decide/leavers.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// An exit without a handover counts as a crash, so it is worth a wait. In this time a new
// coordinator hears every server, an accusation is withdrawn or upheld, the balancer begins to
// drain in pieces what fits nowhere whole, and clients follow the ownership that has been passed
// on.
constexpr Duration kHeirAwaitedFor = 1s;
// An heir may get room in the first tries, as it frees its old copies.
constexpr int kReturnsBeforeARest = 5;
constexpr Duration kRestAfterAReturn = 10s;

}  // namespace

bool IsALeaver(const Context& context, ServerId id) {
  return context.Server(id).state == ServerState::kDraining && context.IsLeaving(id);
}

HeirSearch::HeirSearch(const Context& context, const Placement& placement)
    : context_(context),
      placement_(placement),
      all_fit_(placement.census().memory().AllCopiesFitWithSlack()),
      all_fit_apart_(placement.census().memory().AllCopiesFitApartWithSlack()) {
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kUp) up_.push_back({id});
    const bool is_unsteady = !context.IsWilling(id) || server.absence != PlannedAbsence::kNone;
    if (is_unsteady) unsteady_.push_back({id});
    if (is_unsteady || context.FitnessOf(id).contact == Contact::kSilent) unfit_.push_back({id});
  }
}

HeirSearch::Result HeirSearch::Find(const Tablet& tablet, NodeId leaver, bool returns) const {
  const Nodes kept = KeptWithout(context_, placement_.census(), tablet, leaver);
  const bool keeps_a_machine = LackTheMachineOf(context_, kept, leaver.server);
  const std::optional<Nodes> members =
      Recruit(tablet, kept, returns, keeps_a_machine ? all_fit_apart_ : all_fit_);
  if (members && !LackTheMachineOf(context_, *members, leaver.server)) return {members};
  const bool only_machines_are_short = all_fit_ && !all_fit_apart_;
  // The others have no room for now, whatever the rule.
  if (!members && !(keeps_a_machine && (only_machines_are_short || !IsAnyServerApartFrom(kept)))) {
    return {};
  }
  const NodeId heir = kept.front();
  if (leaver != tablet.Owner() || Includes(tablet.filling, heir) ||
      context_.IsLeaving(heir.server) || !context_.FitnessOf(heir.server).is_reachable) {
    return {.lacks_an_heir = true};
  }
  return {BestThree(context_.map(), OwnedBy(heir, tablet.members)), /*lacks_an_heir=*/true};
}

std::optional<Nodes> HeirSearch::Recruit(const Tablet& tablet, const Nodes& kept, bool returns,
                                         bool may_overfill) const {
  const auto complete = [&](Placement::Need need, const Nodes& avoid) {
    return placement_.Complete(tablet, tablet.slots, kept, need, avoid);
  };
  std::optional<Nodes> members = returns ? complete(Placement::Need::kStandIn, unsteady_)
                                         : complete(Placement::Need::kOptional, tablet.members);
  // Its crash would be repaired, so its copy goes the same way: a straggler's copy is split, or the
  // balancer makes room for it.
  const auto keeps_machines = [&] {
    return members && !IsOnFewerMachines(context_, *members, tablet.members);
  };
  if (!keeps_machines() && may_overfill) {
    if (auto fuller = complete(Placement::Need::kVital, unfit_)) members = std::move(fuller);
  }
  // It waits for the servers that an operator is draining, if they make up three.
  if (!members && up_.size() < kCopies) {
    members = complete(Placement::Need::kVital, placement_.leavers());
  }
  if (!members) return std::nullopt;
  return KeptApart(context_, placement_, tablet, *members);
}

bool HeirSearch::IsAnyServerApartFrom(const Nodes& members) const {
  return std::ranges::any_of(
      up_, [&](NodeId server) { return !SharesAMachineWith(context_, server, members); });
}

void Heirless::NoteSeat(const Tablet& tablet, NodeId leaver, bool is_final) {
  const bool is_copying = Includes(NotIn(tablet.stand_ins, tablet.filling), leaver) &&
                          !context_.reports.LacksMemory(leaver, tablet);
  // If the others have crashed, it is about to be the only one that can serve.
  const bool all_are_heard = std::ranges::all_of(
      tablet.members, [&](NodeId member) { return context_.reports.Hears(member.server); });
  seats_.try_emplace(leaver.server, true).first->second &=
      is_final && tablet.started && !is_copying && all_are_heard;
}

void Heirless::NoteReturns(const Tablet& old, const std::vector<Tablet>& parts) {
  for (const Tablet& part : parts) {
    for (const NodeId member : NotIn(old.members, part.members)) {
      if (!IsALeaver(context_, member.server)) continue;
      Returns& returns = returns_[{member.server, part.slots.first}];
      returns = {returns.count + 1, context_.clock.Now()};
    }
  }
}

bool Heirless::IsResting(const Tablet& tablet, NodeId leaver) const {
  const auto found = returns_.find({leaver.server, tablet.slots.first});
  return found != returns_.end() && found->second.count >= kReturnsBeforeARest &&
         context_.clock.Now() < found->second.last_at + kRestAfterAReturn;
}

void Heirless::EndRound() {
  const Instant now = context_.clock.Now();
  std::erase_if(returns_, [&](const auto& entry) {
    return now > entry.second.last_at + 2 * kRestAfterAReturn;
  });
  const auto before = std::exchange(final_since_, {});
  for (const auto& [id, are_final] : std::exchange(seats_, {})) {
    if (are_final) final_since_[id] = before.contains(id) ? before.at(id) : now;
  }
  std::vector<ServerInfo> changed;
  for (const auto& [id, server] : context_.map().servers()) {
    const auto since = final_since_.find(id);
    const bool has_no_heir = since != final_since_.end() &&
                             (server.has_no_heir || now - since->second >= kHeirAwaitedFor);
    if (has_no_heir != server.has_no_heir) changed.emplace_back(server).has_no_heir = has_no_heir;
  }
  for (const ServerInfo& server : changed) {
    context_.draft.PutServer(server);
    if (!server.has_no_heir) continue;
    Mark("coordinator.leaver_has_no_heir");
    context_.events.Add("server", "{} keeps its copies: no server on a third machine can take them",
                        server.name);
  }
}

}  // namespace gimbal::coordination
