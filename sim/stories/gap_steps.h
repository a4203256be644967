#pragma once

// What the stories about gaps and about the names of torn slots have in common.

#include <algorithm>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {

inline void CutPower(Story& s) {
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
}

inline void SetBoth(Story& s, const char* one, const char* other, const char* value) {
  const Command command{"MSET", KeyIn(Story::kSlot, one), value, KeyIn(Story::kSlot, other), value};
  s.See(s.console.Send(command), "+OK");
}

inline bool IsNamedAsTorn(Story& s, Slot slot) {
  return std::ranges::any_of(s.cluster.ActiveCoordinator()->admin()->Status().torn_slots,
                             [&](SlotRange slots) { return slots.Contains(slot); });
}

inline Obstacle LoseTheSlotsRecords(Story& s) {
  return s.Lose<SlotChunk>([](const Envelope& e) {
    return std::ranges::any_of(e.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot && !part.records.empty();
    });
  });
}

}  // namespace gimbal::sim
