#pragma once

#include <absl/status/status.h>

#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "coordinator/decide/absentees.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/leavers.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/stragglers.h"

namespace gimbal::coordination {

inline constexpr std::string_view kNeedsThreeServers =
    "a tablet needs three live servers that reach each other";

// Gives a working membership to each tablet that lacks one. The same proposal restores service and
// begins the new copy, so none is ever queued.
class Repair {
 public:
  Repair(const Context& context, Absentees& absentees) : context_(context), absentees_(absentees) {}

  // Replaces the members that are down or cut off, then those that only hold a tablet up.
  void Review();
  // The next review looks for better members for the tablets that have a hub, too. The balancer
  // parts no copies through a hub, nor onto a server that the coordinator cannot dial, so this
  // does.
  void ReconsiderHubs();

  // The two changes of a recovery. The first gives those tablets a frozen epoch. The second takes
  // the cuts of frozen tablets, in order, and changes all of them or none.
  std::vector<TabletRef> Freeze(const std::vector<SlotRange>& tablets);
  absl::Status GoOnFrom(std::span<const Cut> cuts);

 private:
  void ReplaceTheFailed();
  // Only with a server that will do better, since their tablets serve as they are.
  void ReplaceStragglers();
  // Does now what their stopping would force later, while they can still answer a seal. One that
  // has no heir on a third machine only gives up its ownership.
  void ReplaceLeavers();
  // Also newcomers that turn out to be unreachable. Where no other server can take its place, such
  // a member stays, but not as the owner.
  void ReplaceLimpers();
  // Logs how many of this round's changes got no event of their own.
  void EndRound();
  // Changes the tablet at most once, so it loses one leaver at a time.
  void ReplaceALeaver(Placement& placement, const HeirSearch& search, const Tablet& tablet);
  // `parts` are the next epochs of some or all of the slots of `old`, in order.
  void Replace(Placement& placement, const Tablet& old, std::vector<Tablet> parts,
               std::string_view why, Urgency urgency, Cause cause = Cause::kRepair);

  const Context& context_;
  Absentees& absentees_;
  Stragglers stragglers_{context_};
  Heirless heirless_{context_};
  size_t replaced_in_round_ = 0;
  // They may stay so for long, and the search is too costly for every round.
  std::set<TabletRef> left_to_hubs_;
};

}  // namespace gimbal::coordination
