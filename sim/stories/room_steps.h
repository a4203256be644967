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

// No filler is replaced for lack of memory, as if no other server had room.
inline Obstacle HideLackOfMemory(Story& s) {
  return s.Lose<Report>([&s](const Envelope& envelope) {
    Report report = *envelope.As<Report>();
    if (std::ranges::none_of(report.copy_sizes, &CopySize::lacks_memory)) return false;
    for (CopySize& size : report.copy_sizes) size.lacks_memory = false;
    s.Forge(envelope, report);
    return true;
  });
}

}  // namespace gimbal::sim::room
