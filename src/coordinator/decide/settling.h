#pragma once

#include <set>

#include "coordinator/decide/context.h"
#include "coordinator/decide/moves.h"

namespace gimbal::coordination {

// Records what members report of their epochs: that one has started, that a copy is complete, and,
// when all are, that the lineage has ended. A copy-first move then takes its second step, unless
// its tablet's first slot is in `held_back`.
void RecordProgress(const Context& context, Moves& moves, const std::set<Slot>& held_back);

}  // namespace gimbal::coordination
