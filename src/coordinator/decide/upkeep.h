#pragma once

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// New epochs that move nothing.

// For tablets that are running out of sequence numbers, or whose owner wants another role or a
// higher epoch.
void RenewEpochs(const Context& context);

// Joins neighbours that have come to rest on the same shards.
void MergeTablets(const Context& context);
size_t MergedSlotsMax(const Context& context);

}  // namespace gimbal::coordination
