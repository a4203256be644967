#include "coordinator/decide/guards.h"

#include <algorithm>

#include "base/check.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

void CheckFields(const Tablet& tablet) {
  CHECK((tablet.operation == OperationId{}) == (tablet.cause == Cause::kNone));
  CHECK(tablet.IsMoving() || (tablet.next_members.empty() && tablet.rate_max == 0));
  CHECK(!tablet.IsQueued() || (!tablet.next_members.empty() && HasOnlyCompleteCopies(tablet)));
  CHECK(NotIn(tablet.members, tablet.filling).empty());
  CHECK(tablet.settled <= tablet.epoch && (tablet.started || !tablet.IsSettled()));
}

// An operator's order may take any tablet. Otherwise the cause with the higher priority wins.
void CheckPriority(Cause cause, const Tablet& old, const Tablet& next) {
  if (next.operation == old.operation || next.cause == Cause::kNone) return;
  CHECK(cause == Cause::kOperator || (cause != Cause::kNone && next.cause >= old.cause));
}

// The new owner must be able to find the last log, and every copy that is still needed.
void CheckLineage(const Context& context, const Tablet& old, const Tablet& next) {
  CHECK(std::ranges::count(next.history, old.epoch, &Membership::epoch) > 0);
  const auto is_kept = [&](NodeId holder) {
    // A server that has been restarted gives its place to its heir.
    return Includes(AllInTheLog(next), holder) || Includes(next.donors, holder) ||
           !context.IsRunning(holder.server);
  };
  CHECK(std::ranges::all_of(AllInTheLog(old), is_kept));
  CHECK(next.settled == old.epoch || std::ranges::all_of(old.donors, is_kept) ||
        Planted("coordinator.forgets_lineage"));
}

// No epoch takes the tablet off a machine that it must keep, and no copy there is freed.
void CheckMachines(const Context& context, const Tablet& old, const Tablet& next) {
  CHECK(next.epoch == old.epoch || !FindStrandedDonor(context, next));
  CHECK(next.settled <= old.settled || !FindStrandedDonor(context, old));
}

}  // namespace

bool MayChange(const Context& context, const Tablet& tablet, Urgency urgency) {
  return HasEpochsLeft(tablet) && (urgency < Urgency::kPrompt || context.IsSound(tablet)) &&
         (urgency < Urgency::kOrdinary || !context.IsUnavailable(tablet)) &&
         (urgency < Urgency::kOptional || HasEpochsToSpare(tablet));
}

void CheckSuccessor(const Context& context, const Change& change, const Tablet& old,
                    const Tablet& next) {
  CheckFields(next);
  CHECK(next.role == old.role || (change.sets_roles && next.epoch > old.epoch) ||
        Planted("standby.role_ends_with_the_epoch"));
  CheckPriority(change.cause, old, next);
  CheckMachines(context, old, next);
  const auto bars_copies = [&](const Void& one) { return one.slots.Overlaps(next.slots); };
  CHECK(!next.voids.empty() || std::ranges::none_of(old.voids, bars_copies) ||
        Planted("loss.voids_end_with_the_recovery"));

  if (next.epoch == old.epoch) {
    CHECK(next.slots == old.slots && next.members == old.members &&
          next.log_members == old.log_members);
    CHECK(next.started >= old.started && next.settled >= old.settled);
    CHECK(next.IsSettled() || next.donors.size() == old.donors.size());
    return;
  }
  CHECK(next.epoch > old.epoch && !next.started && next.settled <= old.epoch);
  CHECK(MayChange(context, old, change.urgency));
  const bool goes_on_from_cuts =
      old.frozen && next.recovery == RecoveryStage::kAtCut && change.cause == Cause::kRecovery;
  if (!goes_on_from_cuts) CheckLineage(context, old, next);
}

}  // namespace gimbal::coordination
