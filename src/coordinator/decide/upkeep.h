#pragma once

#include <set>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// New epochs that move nothing.

// For tablets that are running out of sequence numbers.
void RenewWornTablets(const Context& context);

// For the tablets that begin at those slots. See ReplicaStatus::wanted_epoch.
void GrantWantedEpochs(const Context& context, const std::set<Slot>& firsts);

// Joins neighbours that have come to rest on the same shards.
void MergeTablets(const Context& context);
size_t MergedSlotsMax(const Context& context);

}  // namespace gimbal::coordination
