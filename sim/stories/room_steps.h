#pragma once

// What the stories about small, full servers have in common.

#include "sim/stories/stories.h"

namespace gimbal::sim::room {

inline constexpr uint64_t kBudget = 4 << 20;

inline void FillUp(Story& s, NodeId member) {
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    if (Includes(tablet.members, member) && tablet.IsSettled()) {
      Ballast(s, {tablet.slots.last}, 1000).FillTo(1);
    }
  }
  Expect(s.ServerOf(member).pool().Room() < kBudget / 100, "the server is not full");
}

}  // namespace gimbal::sim::room
