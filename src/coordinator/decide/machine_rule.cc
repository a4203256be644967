#include "coordinator/decide/machine_rule.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {
namespace {

bool IsGivenUp(const Context& context, ServerId id) {
  return context.roster != nullptr && context.roster->forced().contains(id);
}

// A server that is down or stopping counts, since it is expected back.
bool ExpectsThreeMachines(const Context& context) {
  std::set<std::string_view> hosts;
  for (const auto& [id, server] : context.map().servers()) {
    if (!IsGivenUp(context, id)) hosts.insert(server.host);
    if (hosts.size() == kCopies) return true;
  }
  return false;
}

bool IsHeard(const Context& context, ServerId id) {
  return context.reports.Hears(id) && !context.reports.HasHungUp(id, Duration{});
}

// A seat for any other would stop the writes, so its machine counts as one that has crashed.
bool CouldServeWith(const Context& context, ServerId id, const Nodes& members) {
  const FailureDetector& detector = context.detector;
  return IsHeard(context, id) && context.FitnessOf(id).contact < Contact::kSilent &&
         !detector.addresses().IsUnreachableNewcomer(id) && detector.Reaches(id, members);
}

}  // namespace

bool LackTheMachineOf(const Context& context, const Nodes& members, ServerId holder) {
  const size_t machines = context.map().CountMachines(members);
  if (machines >= kCopies || Planted("machines.third_is_given_up")) return false;
  Nodes joined = members;
  joined.push_back({holder});
  return context.map().CountMachines(joined) > machines && context.IsRunning(holder) &&
         !context.HasStopped(holder) &&
         context.Server(holder).absence != PlannedAbsence::kMaintenance &&
         !IsGivenUp(context, holder) && ExpectsThreeMachines(context);
}

bool MustAwaitAHub(const Context& context, const Tablet& tablet, const Nodes& members) {
  if (context.roster == nullptr || Planted("machines.cut_end_is_given_up")) return false;
  const auto serves = [&](ServerId id) { return context.IsRunning(id) && !context.HasStopped(id); };
  const auto awaits_a_hub = [&](NodeId holder) {
    const ServerId id = holder.server;
    if (!LackTheMachineOf(context, members, id) || !IsHeard(context, id)) return false;
    std::set<std::string_view> ends = {context.Server(id).host};
    for (const ServerId peer : context.detector.CutOffFrom(id)) {
      if (serves(peer)) ends.insert(context.Server(peer).host);
    }
    const auto is_awaited = [&](const auto& entry) {
      return !ends.contains(entry.second.host) && context.roster->IsRestarting(entry.first);
    };
    // A machine that is cut off from two counts as crashed.
    return ends.size() == 2 && std::ranges::any_of(context.map().servers(), is_awaited);
  };
  return std::ranges::any_of(tablet.members, awaits_a_hub) ||
         std::ranges::any_of(NotIn(tablet.partial_donors, tablet.donors), awaits_a_hub);
}

std::optional<NodeId> FindStrandedDonor(const Context& context, const Tablet& tablet) {
  if (tablet.frozen || tablet.IsRecovering() || !HasEpochsLeft(tablet) ||
      Planted("machines.donor_is_left_stranded")) {
    return std::nullopt;
  }
  for (const NodeId donor : tablet.donors) {
    // One without the older data is needed only for the new writes. Unless it is leaving, it gets
    // those as a log member.
    const bool is_partial = Includes(tablet.partial_donors, donor);
    if (LackTheMachineOf(context, is_partial ? AllInTheLog(tablet) : tablet.members,
                         donor.server) &&
        (!is_partial || context.IsLeaving(donor.server)) &&
        CouldServeWith(context, donor.server, tablet.members)) {
      return donor;
    }
  }
  return std::nullopt;
}

Tablet KeepingMachines(const Context& context, const Tablet& old, Tablet next) {
  // Each turn gains a machine, so there are two at most.
  while (const std::optional<NodeId> donor = FindStrandedDonor(context, next)) {
    Mark("coordinator.kept_a_machine");
    const Nodes members =
        WithASharersSeat(context.map(), BestThree(context.map(), next.members), next, *donor);
    const Nodes absentees = NotIn(members, next.absentees);
    next = Propose(old, next.slots, members);
    next.absentees = absentees;
  }
  return next;
}

}  // namespace gimbal::coordination
