// What a recovery makes of copies that do not join up, and of epochs that a merge has skipped.

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

constexpr Shape kDisks{.disks = true};

// Sets a and b to 1, which is saved, and then to 2, which is on no disk. Then the slot begins to
// move, a and c are set to 3, and the power is lost.
struct Gap {
  Duration move_lasts = 400ms;
  bool new_backups = false;
};
void WriteAcrossAGap(Story& s, Gap gap) {
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetBoth(s, "a", "b", "2");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), gap.new_backups);
  SetBoth(s, "a", "c", "3");
  s.RunFor(gap.move_lasts);
  CutPower(s);
}

void SeeTheFirstState(Story& s) { SeeSettledState(s, "1", "1", Story::kNil); }

// The longer time is the most that a disk can be behind without an alarm.
template <bool kNewBackups, int kMoveLastsMs>
void APowerCutEarlyInAMoveLeavesAStateThatWas(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = kMoveLastsMs * 1ms, .new_backups = kNewBackups});
  Recover(s);
  SeeTheFirstState(s);
}

// The first recovery has served the older state, and the writes that it gave up are still on a
// disk.
void ASecondRecoveryGivesUpTheSameWrites(Story& s) {
  WriteAcrossAGap(s, {.new_backups = true});
  auto records = LoseTheSlotsRecords(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.RunFor(2 * kRecoveryBound);
  s.See("SET d 4", "+OK");
  s.RunFor(3s);
  CutPower(s);
  records.Lift();
  Recover(s);
  SeeTheFirstState(s);
  s.See("GET d", "4");
}

// The first recovery's epoch is saved, and never starts. The void copies ask whether the writes
// that it gave up are synced.
void AVoidCopyTakesNoOtherPastTheCut(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s, .new_backups = true});
  auto acks = s.Lose<Ack>();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const Version cut = CutOfATrial(s).version;
  s.AcceptLoss();
  s.RunFor(2s);
  CutPower(s);
  acks.Lift();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Expect(CutOfATrial(s).version == cut, "a copy claims writes that were given up");
  s.AcceptLoss();
  s.AwaitSettled();
  SeeTheFirstState(s);
}

// The disks that have the whole slot end before the move, but only other slots were written since.
void AGapWithoutAWriteCostsNothing(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See(s.console.Send({"SET", KeyIn(Story::kSlot + 1, "k"), "x"}), "+OK");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("SET later kept", "+OK");
  s.RunFor(1200ms);
  CutPower(s);
  bulk.Lift();
  Recover(s);
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

// The third write has been on a sound disk for long.
void ALongGapLeavesAStateThatWas(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const auto plan = s.TryRecovery({.accept_loss = true, .dry_run = true});
  Expect(plan.ok() && !HasFragments(*plan, Story::kSlots.last + 1), "a whole slot has fragments");
  SalvageAndGoOn(s);
  SeeTheFirstState(s);
}

// The new members keep running. The donors' disks lack the second write.
void ALossUnderRunningMembersLeavesAStateThatWas(Story& s) {
  s.losses = Losses::kBeyondPromise;
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const Nodes donors = s.tablet().members;
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetBoth(s, "a", "b", "2");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  SetBoth(s, "a", "c", "3");
  for (const NodeId donor : donors) s.Crash(donor);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  bulk.Lift();
  SalvageAndGoOn(s);
  SeeTheFirstState(s);
}

// The old members' disks have hung, and raised alarms, before the move. The new member's is sound.
void ASoundDisksWritesAboveAGapAreSalvaged(Story& s) {
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See("SET before x", "+OK");
  s.RunFor(2s);
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("SET after x", "+OK");
  s.RunFor(2s);
  CutPower(s);
  bulk.Lift();
  SalvageAndGoOn(s);
  s.See("GET before", Story::kNil);
  s.See("GET after", Story::kNil);
}

// The last commit point before the move is only on the old owner's disk, which hangs.
void ADonorThatMissedTheLastCommitShowsNoGap(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const NodeId owner = s.tablet().Owner();
  SetHealth(s.cluster.disk(NumberOf(owner)), FakeFolder::Health::kHung);
  auto bulk = s.Lose<SlotPull>();
  auto commits = s.Lose<Append>(
      [&](const Envelope& e) { return e.from == owner && e.As<Append>()->entries.empty(); });
  s.See(s.console.Send({"SET", KeyIn(Story::kSlot + 1, "k"), "x"}), "+OK");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  commits.Lift();
  s.See("SET later kept", "+OK");
  s.RunFor(3s);
  CutPower(s);
  bulk.Lift();
  Recover(s);
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

// The first recovery has served a write on top of its cut, and has yet to copy what lies below it.
void AGapThatWasAcceptedCostsNothingInTheNextRecovery(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes donors = s.tablet().members;
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See("SET k lost", "+OK");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET later salvaged", "+OK");
  for (const NodeId donor : donors) s.Crash(donor);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  bulk.Lift();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  auto records = LoseTheSlotsRecords(s);
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET k", "old");
  s.See("GET later", Story::kNil);
  s.See("SET later kept", "+OK");
  s.RunFor(1s);
  CutPower(s);
  records.Lift();
  Recover(s);
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

// The disks still have the write that was salvaged.
void ASalvagedWriteStaysOutAfterASecondPowerCut(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  auto bulk = s.Lose<SlotPull>();
  SalvageAndGoOn(s);
  s.RunFor(3s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  bulk.Lift();
  Recover(s);
  SeeTheFirstState(s);
}

void ASalvagedWriteStaysOutWithoutTheOwnersDisk(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  SalvageAndGoOn(s);
  s.AwaitSettled();
  const ServerNumber owner = NumberOf(s.tablet().Owner());
  LetTheDisksCatchUp(s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.cluster.disk(owner) = Disk(1);
  Recover(s);
  SeeTheFirstState(s);
}

// Only the disk of member `kBest` has the second write. The first recovery serves a third on top.
template <size_t kBest, bool kIsLost>
void ASecondRecoveryMayLackTheDiskOfTheFirstCut(Story& s) {
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const ServerNumber best = NumberOf(s.tablet().members[kBest]);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(best), FakeFolder::Health::kSound);
  SetBoth(s, "a", "b", "2");
  s.RunFor(1s);
  // The next coordinator meets all the servers at once, and leaves the owner as it is.
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  auto records = LoseTheSlotsRecords(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.Recover();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET b", "2");
  SetBoth(s, "a", "c", "3");
  s.RunFor(3s);
  CutPower(s);
  records.Lift();
  if (kIsLost) {
    s.cluster.disk(best) = Disk(1);
    SalvageAndGoOn(s);
    return SeeTheFirstState(s);
  }
  Recover(s);
  SeeSettledState(s, "3", "2", "3");
}

// The first recovery takes a write that needs nothing older, and has pulled nothing.
void ARecoveryThatHasPulledNothingKeepsItsWrites(Story& s) {
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  CutPower(s);
  auto bulk = s.Lose<SlotPull>();
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.RunFor(kRecoveryBound);
  s.See("SET d 4", "+OK");
  s.RunFor(2s);
  CutPower(s);
  bulk.Lift();
  Recover(s);
  SeeTheFirstState(s);
  s.See("GET d", "4");
}

// The slots gain six epochs on their neighbours, and end on the same shards as those.
void MoveAwayAndBack(Story& s) {
  const Nodes members = s.tablet().members;
  for (int move = 0; move < 6; ++move) {
    s.MoveTo(NumberOf(members[1 - move % 2]));
    s.AwaitSettled();
  }
}

void AwaitAMerge(Story& s) {
  s.Await(
      "a merge", [&] { return s.tablet().slots.first < Story::kSlot; }, 20s);
}

bool PassesForSavedAfterAPowerCut(Story& s, Slot slot = Story::kSlot) {
  s.RunFor(500ms);
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  const auto tablets = s.cluster.ActiveCoordinator()->admin()->Status().tablets;
  return std::ranges::find(tablets, s.cluster.TabletOf(slot).slots, &TabletStatus::slots)
      ->all_on_disks;
}

// No disk has the merge, and none has raised an alarm.
void SoundDisksPassJustAfterAMerge(Story& s) {
  s.See("SET k kept", "+OK");
  MoveAwayAndBack(s);
  LetTheDisksCatchUp(s);
  AwaitAMerge(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  Expect(PassesForSavedAfterAPowerCut(s), "sound disks pass for old ones");
  Recover(s);
  s.See("GET k", "kept");
}

// A move of the slots that skip the epochs overtakes the merge. No disk has either, and none has
// raised an alarm.
void SoundDisksPassJustAfterAMergeAndAMove(Story& s) {
  s.See("SET k kept", "+OK");
  MoveAwayAndBack(s);
  LetTheDisksCatchUp(s);
  AwaitAMerge(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  constexpr Slot kNeighbour = Story::kSlot - 1;
  const ServerNumber target = s.Outsider();
  s.OrderMove({.slots = {kNeighbour, kNeighbour}, .to = NameOf(target)});
  s.Await("the copy", [&] {
    const Tablet& moved = s.cluster.TabletOf(kNeighbour);
    return NumberOf(moved.Owner()) == target && moved.filling.empty();
  });
  Expect(PassesForSavedAfterAPowerCut(s, kNeighbour), "sound disks pass for old ones");
  Recover(s);
  s.See("GET k", "kept");
}

void SoundDisksPassJustAfterAMergeThatStartsLate(Story& s) {
  s.See("SET k kept", "+OK");
  MoveAwayAndBack(s);
  LetTheDisksCatchUp(s);
  auto seals = s.Lose<Seal>();
  AwaitAMerge(s);
  s.RunFor(2200ms);
  Expect(!s.tablet().started, "the merge has started");
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  seals.Lift();
  s.Await("its start", [&] { return s.tablet().started; });
  Expect(PassesForSavedAfterAPowerCut(s), "sound disks pass for old ones");
  Recover(s);
  s.See("GET k", "kept");
}

void OldDisksDoNotPassJustAfterAMerge(Story& s) {
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  MoveAwayAndBack(s);
  AwaitAMerge(s);
  Expect(!PassesForSavedAfterAPowerCut(s), "old disks pass for sound ones");
  s.AcceptLoss();
  s.AwaitSettled();
}

// Two new members of a move come back before their disks are mounted, and the third's had hung.
void RecoverTakesNoDonorsDiskBesideOneThatHadHung(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const ServerNumber hung = s.Outsider();
  SetHealth(s.cluster.disk(hung), FakeFolder::Health::kHung);
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(hung, /*new_backups=*/true);
  s.See("SET k new", "+OK");
  s.RunFor(3s);
  const Nodes members = s.tablet().members;
  CutPower(s);
  bulk.Lift();
  std::map<ServerNumber, Disk> unmounted;
  for (const NodeId member : {members[1], members[2]}) {
    unmounted[NumberOf(member)] = std::exchange(s.cluster.disk(NumberOf(member)), Disk(1));
  }
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const absl::Status status = TryToRecover(s);
  Expect(status.message().find("copies of slots 100-115") != std::string::npos, "recover said {}",
         status.ToString());
  for (const auto& [server, disk] : unmounted) {
    s.faults.Crash(s.cluster.server(server));
    s.cluster.disk(server) = disk;
  }
  Recover(s);
  s.See("GET k", "new");
}

// The new copies of a recovery overrun the small backlog of a simulated disk, and then it takes
// seconds to sweep the large slots again. Until then some of the deletions are on no disk.
void AnAlarmLastsUntilARecoverysWritesAreSaved(Story& s) {
  const auto has_an_alarm = [&](NodeId member) {
    return !s.ServerOf(member).loop(member.shard).shard().disk()->Status().trouble.empty();
  };
  constexpr SlotRange kLarge{Story::kSlot, Story::kSlot + 7};
  s.traffic.Hush();
  for (const Slot slot : kLarge.Each())
    s.See(s.console.Send({"SET", KeyIn(slot, "k"), "x"}), "+OK");
  for (size_t i = 0; i < 100; ++i) {
    const std::string key = KeyIn(kLarge.first + i % kLarge.Size(), fmt::format("ballast{}", i));
    s.See(s.console.Send({"SET", key, std::string(100'000, '.')}), "+OK");
    s.RunFor(40ms);
  }
  s.Await("the disks", [&] { return std::ranges::none_of(s.tablet().members, has_an_alarm); });
  LetTheDisksCatchUp(s);
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  for (const Slot slot : kLarge.Each()) {
    s.Await("a deletion", [&] { return s.Ask({"DEL", KeyIn(slot, "k")}).starts_with(':'); });
  }
  s.RunFor(1s);
  s.Await("one disk", [&] { return !std::ranges::all_of(s.tablet().members, has_an_alarm); });
  CutPower(s);
  Recover(s);
  for (const Slot slot : kLarge.Each())
    s.See(s.console.Send({"GET", KeyIn(slot, "k")}), Story::kNil);
}

}  // namespace

std::vector<Script> GapStories() {
  return {
      {"a-gap-early-in-a-move-leaves-a-state-that-was",
       APowerCutEarlyInAMoveLeavesAStateThatWas<false, 400>, kDisks},
      {"a-gap-before-new-backups-leaves-a-state-that-was",
       APowerCutEarlyInAMoveLeavesAStateThatWas<true, 1400>, kDisks},
      {"a-void-copy-takes-no-other-past-the-cut", AVoidCopyTakesNoOtherPastTheCut, kDisks},
      {"a-gap-is-judged-alike-by-a-second-recovery", ASecondRecoveryGivesUpTheSameWrites, kDisks},
      {"a-gap-without-a-write-costs-nothing", AGapWithoutAWriteCostsNothing, kDisks},
      {"a-long-gap-leaves-a-state-that-was", ALongGapLeavesAStateThatWas, kDisks},
      {"a-gap-under-running-members-leaves-a-state-that-was",
       ALossUnderRunningMembersLeavesAStateThatWas, kDisks},
      {"a-gap-does-not-cost-a-sound-disks-writes", ASoundDisksWritesAboveAGapAreSalvaged, kDisks},
      {"a-gap-is-not-seen-in-a-missed-commit", ADonorThatMissedTheLastCommitShowsNoGap, kDisks},
      {"a-gap-that-was-accepted-costs-nothing-more",
       AGapThatWasAcceptedCostsNothingInTheNextRecovery, kDisks},
      {"a-salvaged-write-stays-out-after-a-second-power-cut",
       ASalvagedWriteStaysOutAfterASecondPowerCut, kDisks},
      {"a-salvaged-write-stays-out-without-the-owners-disk",
       ASalvagedWriteStaysOutWithoutTheOwnersDisk, kDisks},
      {"a-second-recovery-lacks-the-backups-disk-of-the-first-cut",
       ASecondRecoveryMayLackTheDiskOfTheFirstCut<2, true>, kDisks},
      {"a-second-recovery-lacks-the-owners-disk-of-the-first-cut",
       ASecondRecoveryMayLackTheDiskOfTheFirstCut<0, true>, kDisks},
      {"a-second-recovery-has-the-disk-of-the-first-cut",
       ASecondRecoveryMayLackTheDiskOfTheFirstCut<2, false>, kDisks},
      {"a-recovery-that-has-pulled-nothing-keeps-its-writes",
       ARecoveryThatHasPulledNothingKeepsItsWrites, kDisks},
      {"sound-disks-pass-just-after-a-merge", SoundDisksPassJustAfterAMerge, kDisks},
      {"sound-disks-pass-just-after-a-merge-and-a-move", SoundDisksPassJustAfterAMergeAndAMove,
       kDisks},
      {"sound-disks-pass-just-after-a-merge-that-starts-late",
       SoundDisksPassJustAfterAMergeThatStartsLate, kDisks},
      {"old-disks-do-not-pass-just-after-a-merge", OldDisksDoNotPassJustAfterAMerge, kDisks},
      {"recover-takes-no-donors-disk-beside-one-that-had-hung",
       RecoverTakesNoDonorsDiskBesideOneThatHadHung, kDisks},
      {"an-alarm-lasts-until-a-recoverys-writes-are-saved",
       AnAlarmLastsUntilARecoverysWritesAreSaved, kDisks}};
}

}  // namespace gimbal::sim
