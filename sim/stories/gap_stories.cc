// What a recovery makes of copies that do not join up, and of epochs that a merge has skipped.

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

constexpr Shape kDisks{.disks = true};

void SeeTheFirstState(Story& s) {
  s.See("GET a", "1");
  s.See("GET b", "1");
  s.See("GET c", Story::kNil);
  Expect(!IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
}

void ExpectWholeOrNamed(Story& s) {
  const bool is_whole = s.Do("EXISTS c") == ":0\r\n" || s.Do("INCR b") == ":3\r\n";
  Expect(is_whole || IsNamedAsTorn(s, Story::kSlot), "the slot is neither whole nor named");
}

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
  Expect(!IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
}

// The third write has been on a sound disk for too long to be given up.
void ARecoveryNamesTheSlotsThatAreNotWhole(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  Recover(s);
  s.See("GET c", "3");
  Expect(IsNamedAsTorn(s, Story::kSlot), "a torn slot is not named");
  Expect(!IsNamedAsTorn(s, Story::kSlot + 1), "a whole slot is named as torn");
}

// The new members keep running. The donors' disks lack the second write.
void ALossUnderRunningMembersNamesTheSlotsThatAreNotWhole(Story& s) {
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
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET c", "3");
  Expect(IsNamedAsTorn(s, Story::kSlot), "a torn slot is not named");
}

// The old members' disks have hung, and raised alarms, before the move. The new member's is sound.
void ASoundDisksWritesAboveAGapAreKept(Story& s) {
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
  Recover(s);
  s.See("GET after", "x");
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

// The first recovery has served the write above the gap, and has yet to copy what lies below it.
void AGapThatWasAcceptedCostsNothingInTheNextRecovery(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes donors = s.tablet().members;
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See("SET k lost", "+OK");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET later kept", "+OK");
  for (const NodeId donor : donors) s.Crash(donor);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  bulk.Lift();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  auto records = LoseTheSlotsRecords(s);
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET k", "old");
  CutPower(s);
  records.Lift();
  Recover(s);
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

void ATornSlotIsStillNamedAfterASecondPowerCut(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  auto backups = s.Lose<SlotPull>([&](const Envelope& e) { return e.from != s.tablet().Owner(); });
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.Await("the slot to be named", [&] { return IsNamedAsTorn(s, Story::kSlot); });
  s.RunFor(3s);
  Expect(!s.tablet().IsSettled(), "the recovery has ended");
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  backups.Lift();
  Recover(s);
  ExpectWholeOrNamed(s);
}

void ATornSlotIsStillNamedWithoutItsDecidersDisk(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  Recover(s);
  const ServerNumber decider = NumberOf(s.tablet().Owner());
  LetTheDisksCatchUp(s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.cluster.disk(decider) = Disk(1);
  Recover(s);
  ExpectWholeOrNamed(s);
}

// Only one disk has the second write. The first recovery serves a third on top of it.
template <bool kIsTheDeciders, bool kIsLost>
void ASlotIsNamedIfARecoveryLosesTheDiskThatItChose(Story& s) {
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const ServerNumber best = NumberOf(s.tablet().members[kIsTheDeciders ? 0 : 2]);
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
  Expect((NumberOf(s.tablet().Owner()) == best) == kIsTheDeciders, "another server decides");
  s.See("GET b", "2");
  SetBoth(s, "a", "c", "3");
  s.RunFor(3s);
  CutPower(s);
  if (kIsLost) s.cluster.disk(best) = Disk(1);
  records.Lift();
  Recover(s);
  ExpectWholeOrNamed(s);
  Expect(kIsLost || !IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
}

// Only the owner's disk has the second write. The first recovery serves a third on top of it.
void ASlotIsNamedIfARecoveryLosesTheOldOwnersDisk(Story& s) {
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const ServerNumber best = NumberOf(s.tablet().Owner());
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(best), FakeFolder::Health::kSound);
  SetBoth(s, "a", "b", "2");
  s.RunFor(1s);
  CutPower(s);
  auto records = LoseTheSlotsRecords(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET b", "2");
  SetBoth(s, "a", "c", "3");
  s.RunFor(3s);
  CutPower(s);
  s.cluster.disk(best) = Disk(1);
  records.Lift();
  Recover(s);
  ExpectWholeOrNamed(s);
}

// The first recovery takes a write that needs nothing older, and has chosen no state yet.
void ASlotIsNotNamedIfARecoveryHadNotChosen(Story& s) {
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
  const absl::Status status = s.Insist([](Admin& admin, Admin::Done done) {
    admin.Recover([done](const auto& ranges) { done(ranges.status()); });
  });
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

std::vector<Script> GapStories() {
  return {
      {"a-gap-early-in-a-move-leaves-a-state-that-was",
       APowerCutEarlyInAMoveLeavesAStateThatWas<false, 400>, kDisks},
      {"a-gap-before-new-backups-leaves-a-state-that-was",
       APowerCutEarlyInAMoveLeavesAStateThatWas<true, 1400>, kDisks},
      {"a-gap-is-judged-alike-by-a-second-recovery", ASecondRecoveryGivesUpTheSameWrites, kDisks},
      {"a-gap-without-a-write-costs-nothing", AGapWithoutAWriteCostsNothing, kDisks},
      {"a-gap-that-stays-is-named", ARecoveryNamesTheSlotsThatAreNotWhole, kDisks},
      {"a-gap-under-running-members-is-named", ALossUnderRunningMembersNamesTheSlotsThatAreNotWhole,
       kDisks},
      {"a-gap-does-not-cost-a-sound-disks-writes", ASoundDisksWritesAboveAGapAreKept, kDisks},
      {"a-gap-is-not-seen-in-a-missed-commit", ADonorThatMissedTheLastCommitShowsNoGap, kDisks},
      {"a-gap-that-was-accepted-costs-nothing-more",
       AGapThatWasAcceptedCostsNothingInTheNextRecovery, kDisks},
      {"a-torn-slot-is-still-named-after-a-second-power-cut",
       ATornSlotIsStillNamedAfterASecondPowerCut, kDisks},
      {"a-torn-slot-is-still-named-without-its-deciders-disk",
       ATornSlotIsStillNamedWithoutItsDecidersDisk, kDisks},
      {"a-slot-is-named-if-a-recovery-loses-the-disk-that-it-chose",
       ASlotIsNamedIfARecoveryLosesTheDiskThatItChose<false, true>, kDisks},
      {"a-slot-is-named-if-a-recovery-loses-its-deciders-disk",
       ASlotIsNamedIfARecoveryLosesTheDiskThatItChose<true, true>, kDisks},
      {"a-slot-is-named-if-a-recovery-loses-the-old-owners-disk",
       ASlotIsNamedIfARecoveryLosesTheOldOwnersDisk, kDisks},
      {"a-slot-is-not-named-if-a-recovery-keeps-the-disk-that-it-chose",
       ASlotIsNamedIfARecoveryLosesTheDiskThatItChose<false, false>, kDisks},
      {"a-slot-is-not-named-if-a-recovery-had-not-chosen", ASlotIsNotNamedIfARecoveryHadNotChosen,
       kDisks},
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
