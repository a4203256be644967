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

inline void Recover(Story& s) {
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
}

// Sets a and b to 1, which is saved, and then to 2, which is on no disk. Then the slot begins to
// move, a and c are set to 3, and the power is lost.
struct Gap {
  Duration move_lasts = 400ms;
  bool new_backups = false;
};
void WriteAcrossAGap(Story& s, Gap gap);

// A known issue, which shares its steps with the stories of losses.
void ASecondRecoveryEndsAfterManyWrites(Story& s);

}  // namespace gimbal::sim
