#pragma once

#include <absl/status/statusor.h>

#include <set>
#include <string_view>
#include <vector>

#include "coordinator/decide/absentees.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/moves.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/stragglers.h"

namespace gimbal::coordination {

// Gives a working membership to each tablet that lacks one. The same proposal restores service and
// begins the new copy, so none is ever queued.
class Repair {
 public:
  Repair(const Context& context, Moves& moves, Absentees& absentees)
      : context_(context), moves_(moves), absentees_(absentees) {}

  void Review();
  // Only with a server that will do better, since their tablets serve as they are. `forced` are
  // being drained even if copies must then share a machine.
  void ReplaceStragglers(const std::set<ServerId>& forced);
  // Does now what their stopping would force later, while they can still answer a seal.
  void ReplaceLeavers();
  // Also newcomers that turn out to be unreachable. Where no other server can take its place, such
  // a member stays, but not as the owner.
  void ReplaceLimpers();
  // A donor cannot exit until its tablets have settled, so a cap on their rate would hold it up.
  void UncapMovesFromLeavers();
  // Logs how many of this round's changes got no event of their own.
  void EndRound();
  absl::StatusOr<std::vector<SlotRange>> AcceptLoss(SlotRange slots);
  // Of those tablets, whether or not they are known to be unavailable.
  absl::StatusOr<std::vector<SlotRange>> AcceptLossOf(const std::vector<Tablet>& lost);

 private:
  // `parts` are the next epochs of some or all of the slots of `old`, in order.
  void Replace(Placement& placement, const Tablet& old, const std::vector<Tablet>& parts,
               std::string_view why);

  const Context& context_;
  Moves& moves_;
  Absentees& absentees_;
  Stragglers stragglers_{context_};
  size_t replaced_in_round_ = 0;
};

}  // namespace gimbal::coordination
