#pragma once

#include "coordinator/placement/context.h"

namespace gimbal::coordination {

// Proposes new epochs that move no data.

// Gives a new epoch to each tablet that is running out of sequence numbers.
void RenewWornTablets(const Context& context);

// Merges neighbouring tablets that are settled on the same shards.
void MergeTablets(const Context& context);
size_t MergedSlotsMax(const Context& context);

}  // namespace gimbal::coordination
