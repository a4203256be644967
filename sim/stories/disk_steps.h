#pragma once

// What the stories about disks and about rebuilt maps have in common.

#include "sim/stories/stories.h"

namespace gimbal::sim {

inline constexpr Shape kTight{.memory_budget = 16 << 20};

inline void SetHealthOfEveryDisk(Story& s, FakeFolder::Health health) {
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    SetHealth(s.cluster.disk(server), health);
  }
}

inline void SetHealthOfMembersDisks(Story& s, FakeFolder::Health health) {
  for (const NodeId member : s.tablet().members)
    SetHealth(s.cluster.disk(NumberOf(member)), health);
}

inline void CrashEveryServer(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.faults.CrashEveryServer();
}

inline void ShutDown(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.Await("a shutdown", [&] {
    return s.Insist([](Admin& admin, Admin::Done done) { admin.ShutDown(false, done); }).ok();
  });
  s.StopEveryServer();
}

// A loss of power takes the last moments' writes, so the history must have none.
inline void LetTheDisksCatchUp(Story& s) {
  s.traffic.Hush();
  s.RunFor(2s);
}

inline absl::Status TryToRecover(Story& s) { return s.TryRecovery().status(); }

inline bool HasFragments(const RecoveryPlan& plan, Slot slot) {
  return std::ranges::any_of(plan.cuts, [&](const Cut& cut) {
    return cut.slots.Contains(slot) && !cut.fragments.empty();
  });
}

inline void Recover(Story& s) {
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
}

}  // namespace gimbal::sim
