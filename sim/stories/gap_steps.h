#pragma once

// What the stories about gaps and about voids have in common.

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

// The slot has records above its cut, so it takes `gimbal accept-loss`, which saves those.
inline void SalvageAndGoOn(Story& s) {
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Expect(!TryToRecover(s).ok(), "recover has given up writes that a server has");
  Expect(HasFragments(s.AcceptLoss(), Story::kSlot), "writes were given up and not salvaged");
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.RunFor(kRecoveryBound);
}

inline Cut CutOfATrial(Story& s) {
  const absl::StatusOr<RecoveryPlan> plan = s.TryRecovery({.accept_loss = true, .dry_run = true});
  Expect(plan.ok() && !plan->is_recorded, "the dry run said {}", plan.status().ToString());
  return *std::ranges::find_if(plan->cuts,
                               [](const Cut& cut) { return cut.slots.Contains(Story::kSlot); });
}

inline void SeeState(Story& s, std::string_view a, std::string_view b, std::string_view c) {
  s.See("GET a", a);
  s.See("GET b", b);
  s.See("GET c", c);
}

// At once, and then at every member.
inline void SeeSettledState(Story& s, std::string_view a, std::string_view b, std::string_view c) {
  SeeState(s, a, b, c);
  s.AwaitSettled();
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.See(s.BeginAt(member, "GET a"), a);
    s.See(s.BeginAt(member, "GET b"), b);
    s.See(s.BeginAt(member, "GET c"), c);
  }
}

inline Obstacle LoseTheSlotsRecords(Story& s) {
  return s.Lose<SlotChunk>([](const Envelope& e) {
    return std::ranges::any_of(e.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot && !part.records.empty();
    });
  });
}

}  // namespace gimbal::sim
