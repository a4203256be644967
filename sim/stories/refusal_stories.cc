// A recovery is refused, and a loss is reported, only for a reason.

#include <algorithm>

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

// The members are sealed while a write is on its way, and the next epoch cannot start. Only the
// disk of a backup that lacks the write works. The coordinator hears either the owner or the
// backups.
template <bool kOwnerIsHeard>
void AWriteThatWasSealedInIsNotMissed(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(NumberOf(members[1])), FakeFolder::Health::kSound);
  auto appends = s.Lose<Append>(To(members[1]));
  auto answers = s.Lose<Sealed>();
  auto reports = s.Lose<LoadReport>(
      [&](const Envelope& e) { return (e.from == members[0]) != kOwnerIsHeard; });
  s.SeeWaiting(s.BeginAt(members[0], "SET k unacknowledged"));
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider())});
  s.RunFor(8s);
  CutPower(s);
  for (Obstacle* obstacle : {&appends, &answers, &reports}) obstacle->Lift();
  Recover(s);
  s.See("GET k", "old");
}

// The disks hang while a member is paused and replaced. A write that comes meanwhile must still be
// missed.
template <bool kIsWritten>
void EpochsWithoutAWriteAreNoLoss(Story& s) {
  // The workload's keys go on expiring, so the slot gets a tablet of its own.
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const NodeId paused = s.tablet().members.back();
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  s.Pause(paused);
  s.AwaitEpochAfter(s.tablet().epoch);
  if (kIsWritten) s.See("SET k lost", "+OK");
  s.RunFor(8s);
  s.ServerOf(paused).Resume();
  s.RunFor(50ms);
  const WallMs cut_at = s.ServerOf(paused).WallNow();
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const Cut cut = CutOfATrial(s);
  Expect(cut.is_behind == kIsWritten, "the slot is said to have lost {} write",
         cut.is_behind ? "a" : "no");
  if (kIsWritten) return void(s.AcceptLoss());
  Expect(cut.whole_as_of > cut_at - 6000, "the slot is called whole as of {} ms before the cut",
         cut_at - cut.whole_as_of);
  const auto trial = s.TryRecovery({.slots = cut.slots, .dry_run = true});
  Expect(trial.ok(), "the recovery was refused: {}", trial.status().ToString());
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
}

// The last member is still heard when the others are replaced, though it has crashed too.
void MembersThatHaveJustCrashedAreNotCalledAvailable(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  auto seals = s.Lose<Seal>();
  s.Crash(members[0]);
  s.Crash(members[1]);
  s.Await("their successors", [&] {
    return !Includes(s.tablet().members, members[0]) && !Includes(s.tablet().members, members[1]);
  });
  s.Crash(members[2]);
  seals.Lift();
  s.faults.EndAll();
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
}

// The new members have yet to find that their donors are back without a write. The donors' other
// tablets could be recovered.
void ARecoveryDoesNotPassOverAGap(Story& s) {
  s.losses = Losses::kBeyondPromise;
  LetTheDisksCatchUp(s);
  const Nodes donors = s.tablet().members;
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See("SET k lost", "+OK");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (const NodeId donor : donors) s.Crash(donor);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Expect(!TryToRecover(s).ok(), "recover has succeeded, and left a gap behind");
  bulk.Lift();
  s.AcceptLoss();
}

// No disk has the epoch that the newcomer has joined. Its own hangs that long after its admission.
template <int kMilliseconds>
void ANewServersDiskIsNotMissed(Story& s) {
  s.See("SET k old", "+OK");
  const ServerNumber newcomer = s.Outsider();
  s.faults.Crash(s.cluster.server(newcomer));
  s.RunFor(kRecoveryBound);
  s.AwaitSettled();
  LetTheDisksCatchUp(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  s.cluster.disk(newcomer) = Disk(1);
  s.cluster.StartServer(newcomer);
  ServerProcess& server = s.cluster.server(newcomer);
  s.Await("its admission", [&] { return server.loop(0).shard().map().IsLive(server.info().id); });
  s.RunFor(kMilliseconds * 1ms);
  SetHealth(s.cluster.disk(newcomer), FakeFolder::Health::kHung);
  s.MoveTo(newcomer);
  CutPower(s);
  Recover(s);
  s.See("GET k", "old");
}

}  // namespace

std::vector<Script> RefusalStories() {
  std::vector<Script> scripts{
      {"a-sealed-owner-notes-only-its-commits", AWriteThatWasSealedInIsNotMissed<true>},
      {"a-write-that-one-sealed-backup-lacks-is-not-missed",
       AWriteThatWasSealedInIsNotMissed<false>},
      {"epochs-without-a-write-are-no-loss", EpochsWithoutAWriteAreNoLoss<false>},
      {"one-write-among-idle-epochs-is-missed", EpochsWithoutAWriteAreNoLoss<true>},
      {"members-that-have-just-crashed-are-not-called-available",
       MembersThatHaveJustCrashedAreNotCalledAvailable},
      {"a-recovery-does-not-pass-over-a-gap", ARecoveryDoesNotPassOverAGap},
      {"a-new-servers-disk-is-not-missed", ANewServersDiskIsNotMissed<35>},
      {"a-new-server-has-synced-when-it-is-admitted", ANewServersDiskIsNotMissed<0>}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
