// An epoch inherits a pending entry and shows it to a client, and then no disk has that epoch.

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

// The old members stop cleanly, so each has its whole log, and no map tells of the lost epoch.
void ARebuiltMapKeepsWhatALostEpochInherited(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kSound);
  auto appends = s.Lose<Append>(To(members[1]));
  s.SeeWaiting(s.BeginAt(members[0], "SET k inherited"));
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("GET k", "inherited");
  s.faults.CrashEveryCoordinator();
  for (const NodeId member : members) s.faults.Stop(s.ServerOf(member));
  s.RunFor(1s);
  CutPower(s);
  s.cluster.etcd().values.clear();
  appends.Lift();
  bulk.Lift();
  Recover(s);
  s.See("GET k", "inherited");
}

// Only the paused owner has the write. The next epoch is installed without it at the old backups,
// which save that and crash. So the epoch after that goes back to the old owner's log.
template <bool kForks>
void AnEpochThatNeverServedHidesNoWrite(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  const NodeId first = members.front();
  auto appends = s.Lose<Append>(From(first));
  s.SeeWaiting(s.BeginAt(first, "SET k inherited"));
  auto installs = s.Lose<Install>([&](const Envelope& e) { return !Includes(members, e.to); });
  s.Pause(first);
  s.Await("the next owner", [&] { return s.tablet().Owner() != first; });
  s.RunFor(100ms);
  if (kForks) s.SeeWaiting(s.BeginAt(s.tablet().Owner(), "SET j abandoned"));
  s.RunFor(1s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(NumberOf(first)), FakeFolder::Health::kSound);
  auto seals = s.Lose<Seal>([&](const Envelope& e) { return e.to != first; });
  s.Crash(members[1]);
  s.Crash(members[2]);
  s.ServerOf(first).Resume();
  s.RunFor(3s);
  SetHealth(s.cluster.disk(NumberOf(first)), FakeFolder::Health::kHung);
  for (Obstacle* obstacle : {&appends, &installs, &seals}) obstacle->Lift();
  s.AwaitEpochAfter(Epoch{});
  s.See("GET k", "inherited");
  CutPower(s);
  kForks ? SalvageAndGoOn(s) : Recover(s);
  s.AwaitSettled();
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.See(s.BeginAt(member, "GET k"), "inherited");
    s.See(s.BeginAt(member, "GET j"), Story::kNil);
  }
  Expect(!kForks || s.salvage().find("abandoned") != std::string::npos, "a branch was dropped");
}

}  // namespace

std::vector<Script> InheritanceStories() {
  constexpr Shape kDisks{.disks = true};
  return {{"a-rebuilt-map-keeps-what-a-lost-epoch-inherited",
           ARebuiltMapKeepsWhatALostEpochInherited, kDisks},
          {"an-epoch-that-never-served-hides-no-write", AnEpochThatNeverServedHidesNoWrite<false>,
           kDisks},
          {"forked-logs-are-served-or-salvaged", AnEpochThatNeverServedHidesNoWrite<true>, kDisks}};
}

}  // namespace gimbal::sim
