#pragma once

#include "coordinator/decide/context.h"
#include "coordinator/decide/moves.h"

namespace gimbal::coordination {

// Records what members report of their epochs: that one has started, that a copy is complete, and,
// when all are, that the lineage has ended. A copy-first move then takes its second step; but while
// `balancer_waits`, not one of the balancer's that would change the owner.
void RecordProgress(const Context& context, Moves& moves, bool balancer_waits);

}  // namespace gimbal::coordination
