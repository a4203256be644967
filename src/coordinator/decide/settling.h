#pragma once

#include <set>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Records what members report of their epochs: that one has started, that a copy is complete, and,
// when all are, that the lineage has ended. A move of two steps then takes its second. A tablet
// whose first slot is in `held_back` does not settle.
void RecordProgress(const Context& context, const std::set<Slot>& held_back);

}  // namespace gimbal::coordination
