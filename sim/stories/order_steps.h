#pragma once

// What the cases about an operator's orders have in common.

#include <algorithm>

#include "sim/scenario/ballast.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {

inline absl::Status TryToPlan(Story& s, const AbsenceRequest& request) {
  return s.Insist([request](Admin& admin, Admin::Done done) {
    admin.PlanAbsence(request, [done](const auto& servers) { done(servers.status()); });
  });
}

// No incarnation of it is a member or a donor.
inline bool HoldsNothing(const Story& s, ServerNumber server) {
  return std::ranges::none_of(s.cluster.map().tablets(), [&](const Tablet& tablet) {
    return std::ranges::count(tablet.members, server, NumberOf) > 0 ||
           std::ranges::count(tablet.donors, server, NumberOf) > 0;
  });
}

// For slots that far apart, in every tablet.
inline Ballast SpreadBallast(Story& s, size_t gap) {
  std::vector<Slot> slots;
  for (size_t slot = Story::kSlots.last + 1; slot < kSlotCount; slot += gap) slots.push_back(slot);
  return {s, slots, 4000};
}

}  // namespace gimbal::sim
