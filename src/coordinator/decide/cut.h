#pragma once

// The one decision of a recovery: the state from which each slot goes on. See "After a loss" in
// docs/architecture.md.

#include <span>
#include <vector>

#include "coordinator/admin.h"
#include "wire/cluster_map.h"
#include "wire/span_messages.h"

namespace gimbal::coordination {

struct HeldSpan {
  NodeId node;
  Span span;
};

// For each of the tablet's slots, in order: the furthest version that an unbroken chain of spans
// reaches from 0. So every cut is the end of a prefix of its slot's log. The spans must have been
// limited by the tablet's voids.
std::vector<Cut> ChooseCuts(const Tablet& tablet, std::span<const HeldSpan> spans);

// What those cuts give up, if that epoch goes on from them.
Voids VoidsOf(std::span<const Cut> cuts, Epoch epoch);

// The voids that the copies remember, and that a map which was made anew from the disks lacks.
Voids ForgottenVoids(std::span<const HeldSpan> spans);

// For each slot, one void that bars every copy from before its last recovery.
Voids Shrunk(const Voids& voids, SlotRange slots);

}  // namespace gimbal::coordination
