#include "coordinator/decide/absentees.h"

#include <algorithm>

#include "base/marks.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Longer than it takes to find that one of its links is still broken.
constexpr Duration kBackFor = 300ms;
// A replacement with less than this part of the slots to go is left to finish.
constexpr size_t kWorthRecallingShare = 4;

std::optional<Nodes> MembersWith(const Context& context, const Tablet& tablet, NodeId absentee) {
  const ServerId server = absentee.server;
  if (!context.IsWilling(server) || context.detector.IsAccused(server) ||
      context.clock.Now() - context.reports.Find(server)->steady_since < kBackFor ||
      NodeOn(tablet.members, server)) {
    return std::nullopt;
  }
  for (const NodeId filler : tablet.filling) {
    const ReplicaStatus* status = context.reports.StatusOf(filler, tablet);
    // One that is a donor too is itself making up an absence.
    if (filler == tablet.Owner() || Includes(tablet.donors, filler) || status == nullptr ||
        status->slots_incomplete * kWorthRecallingShare < tablet.slots.Size()) {
      continue;
    }
    Nodes members = tablet.members;
    std::ranges::replace(members, filler, absentee);
    if (!context.detector.AnyBroken(members) &&
        Crowding(context, members) <= Crowding(context, tablet.members)) {
      return members;
    }
  }
  return std::nullopt;
}

}  // namespace

void RecallAbsentees(const Context& context) {
  std::vector<Tablet> recalled;
  for (const Tablet& tablet : context.map().tablets()) {
    if (tablet.absentees.empty() || tablet.move != MoveId{} || tablet.accept_loss ||
        !HasEpochsLeft(tablet) || !context.IsSound(tablet)) {
      continue;
    }
    for (const NodeId absentee : tablet.absentees) {
      const std::optional<Nodes> members = MembersWith(context, tablet, absentee);
      if (!members) continue;
      Mark("coordinator.recalled_an_absentee");
      context.events.Add("repair", "{} go from {} to {}: {} is back", Describe(tablet.slots),
                         context.List(tablet.members), context.List(*members),
                         context.Server(absentee.server).name);
      recalled.push_back(Propose(tablet, tablet.slots, *members));
      break;
    }
  }
  if (!recalled.empty()) context.draft.PutTablets(std::move(recalled));
}

}  // namespace gimbal::coordination
