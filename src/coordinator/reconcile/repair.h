#pragma once

#include <absl/status/statusor.h>

#include <string_view>
#include <vector>

#include "coordinator/placement/context.h"
#include "coordinator/placement/placement.h"
#include "coordinator/reconcile/diagnosis.h"
#include "coordinator/reconcile/moves.h"
#include "coordinator/reconcile/reinstatement.h"

namespace gimbal::coordination {

// Gives a working membership to each tablet that lacks one. The same proposal restores service and
// begins the new copy, so none is ever queued.
class Repair {
 public:
  Repair(const Context& context, Moves& moves, Reinstatement& absent_members)
      : context_(context), moves_(moves), reinstatement_(absent_members) {}

  void Review();
  // Replaces stragglers, but only by a server that will do better, since their tablets already
  // serve.
  void ReplaceStragglers();
  // Replaces the members that are about to stop, while they can still answer a seal.
  void ReplaceLeavers();
  // A limping member stays, but not as the owner, until it has been slow for long enough to be
  // worth copying, and for as long as no other server can take its place.
  void ReplaceLimpers();
  // Lifts the rate caps of moves whose donors are about to stop. A donor cannot exit until its
  // tablets have settled.
  void UncapMovesFromLeavers();
  // Logs how many of this round's changes got no event of their own.
  void EndRound();
  absl::StatusOr<std::vector<SlotRange>> AcceptLoss(SlotRange slots);

 private:
  // `parts` are the next epochs of some or all of the slots of `old`, in order.
  void Replace(Placement& placement, const Tablet& old, const std::vector<Tablet>& parts,
               std::string_view why);

  const Context& context_;
  Moves& moves_;
  Reinstatement& reinstatement_;
  Stragglers stragglers_{context_};
  size_t replaced_in_round_ = 0;
};

}  // namespace gimbal::coordination
