#include "coordinator/move/progress.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "coordinator/decide/operations.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/move/goal.h"
#include "coordinator/move/waves.h"

namespace gimbal::coordination {
namespace {

Phase PhaseOf(const Context& context, const Operation& operation,
              const std::vector<const Tablet*>& tablets) {
  if (operation.stage == Stage::kEnded) return Phase::kEnded;
  if (operation.stage == Stage::kReleasing) return Phase::kReleasing;
  const bool pauses = operation.waves_allowed == 0U;
  if (std::ranges::all_of(tablets, &Tablet::IsQueued)) {
    return pauses ? Phase::kPaused : Phase::kWaiting;
  }
  if (pauses) return Phase::kPausing;
  const auto fills = [&](const Tablet* tablet) { return IsFilling(context, *tablet); };
  return std::ranges::any_of(tablets, fills) ? Phase::kCopying : Phase::kHandingOver;
}

// Of the copies for which a drain has taken no step yet.
double BytesUnplanned(const Context& context, const Operation& drain) {
  if (drain.cause != Cause::kDrain || drain.stage != Stage::kActive || drain.cancelled) return 0;
  double bytes = 0;
  for (const Tablet& tablet : context.map().tablets()) {
    if (!drain.server || !NodeOn(FinalMembers(tablet), *drain.server)) continue;
    bytes += static_cast<double>(context.load.Of(tablet.slots).key_value_bytes);
  }
  return bytes;
}

}  // namespace

OperationStatus DescribeOperation(const Context& context, const Operation& operation) {
  const std::vector<const Tablet*> tablets = context.operations->TabletsOf(operation);
  const Duration elapsed = operation.elapsed.value_or(AgeOf(context, operation));
  OperationStatus status{.id = operation.id,
                         .cause = operation.cause,
                         .reason = operation.reason,
                         .request = operation.request,
                         .state = operation.state,
                         .phase = PhaseOf(context, operation, tablets),
                         .why = operation.remark,
                         .waits_for = operation.obstacle,
                         .tablets = static_cast<uint32_t>(tablets.size()),
                         .waves = operation.waves,
                         .handed_over = operation.handed_over,
                         .filled = operation.filled,
                         .handover = operation.handover,
                         .elapsed = elapsed,
                         .way = operation.way,
                         .why_this_way = operation.why_this_way,
                         .changes_of_way = operation.changes_of_way,
                         .copy_time = operation.copy_time.value_or(elapsed),
                         .p99 = operation.p99};
  double left = BytesUnplanned(context, operation);
  std::set<uint32_t> unfinished;
  for (const Tablet* tablet : tablets) {
    AddCounts(context, *tablet, status.filled, status.handover);
    left += BytesLeft(context, *tablet);
    if (const Leg* leg = operation.LegAt(tablet->slots.first)) unfinished.insert(leg->wave);
  }
  for (const Leg& stray : StraysOf(context, operation)) {
    left += static_cast<double>(context.load.Of(stray.slots).key_value_bytes);
    unfinished.insert(stray.wave);
  }
  status.bytes_total = status.filled.bytes + std::llround(left);
  status.waves_done = status.waves - std::min<size_t>(status.waves, unfinished.size());
  return status;
}

bool HasHandedOver(const Context& context, const Operation& move) {
  return std::ranges::all_of(
      context.map().Overlapping(move.request.slots),
      [&](const Tablet& tablet) { return tablet.started && tablet.Owner().server == move.server; });
}

}  // namespace gimbal::coordination
