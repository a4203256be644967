// What an operator is told about a loss, and what is saved of the writes that it gives up.

#include "command/collection/patchwork.h"
#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

void RestoreTheSalvage(Story& s) {
  std::map<std::string_view, std::vector<Record>> keys;
  for (std::string_view run = s.salvage(); const std::optional<Record> record = TakeRecord(run);) {
    if (SlotOfKey(record->key.bytes) == Story::kSlot) keys[record->key.bytes].push_back(*record);
  }
  for (const auto& [key, records] : keys) {
    collection::JoinSaved({&records, 1}, [&](const Record& record) {
      std::string run;
      AppendRecord(record, run);
      s.See(s.console.Send({"SLOTLOAD", KeyIn(Story::kSlot, ""), "NEWER", run}), ":");
    });
  }
}

// The old members' disks lack the write of b, and the new members are sent no records.
void MoveAcrossAGap(Story& s) {
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See("SET b lost", "+OK");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
}

void ASalvageHasWritesDeletionsAndCollections(Story& s) {
  constexpr int kFields = 30;
  SetBoth(s, "a", "b", "1");
  s.See("SET gone 1", "+OK");
  for (int i = 0; i < kFields; ++i) s.See(fmt::format("HSET h f{} {:0300}", i, i), ":1");
  auto bulk = s.Lose<SlotPull>();
  MoveAcrossAGap(s);
  SetBoth(s, "a", "c", "3");
  s.See("DEL gone", ":1");
  s.See("HSET h f7 later", ":0");
  s.See("HDEL h f8", ":1");
  s.RunFor(3s);
  CutPower(s);
  bulk.Lift();
  SalvageAndGoOn(s);
  SeeSettledState(s, "1", "1", Story::kNil);
  s.See("HLEN h", fmt::format(":{}\r\n", kFields));

  s.See("SET c newer", "+OK");
  RestoreTheSalvage(s);
  SeeState(s, "3", "1", "newer");
  s.See("GET gone", Story::kNil);
  s.See("HGET h f7", "later");
  s.See("HGET h f8", Story::kNil);
  s.See("HLEN h", fmt::format(":{}\r\n", kFields - 1));
}

// The gap has pushes, so the salvage lacks some jobs, and must not make up for them with old ones.
void ASalvagedQueueHasNoJobThatWasPopped(Story& s) {
  const auto push = [&](int first, int end) {
    for (int i = first; i < end; ++i) s.See(fmt::format("RPUSH q job{}-{:0100}", i, 0), ":");
  };
  push(0, 60);
  s.See("SADD small kept", ":1");
  auto bulk = s.Lose<SlotPull>();
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  push(60, 100);
  for (int i = 0; i < 60; ++i) s.See(fmt::format("SADD small {:0200}", i), ":1");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (int i = 0; i < 40; ++i) s.See("LPOP q", fmt::format("job{}-{:0100}", i, 0));
  s.See("SADD small later", ":1");
  s.RunFor(3s);
  CutPower(s);
  bulk.Lift();
  SalvageAndGoOn(s);
  s.AwaitSettled();
  RestoreTheSalvage(s);
  for (int i = 40; i < 60; ++i) s.See("LPOP q", fmt::format("job{}-{:0100}", i, 0));
  s.See("SISMEMBER small kept", ":1");
  s.See("SISMEMBER small later", ":1");
}

// The owner's disk hangs, and its backups never hear that the write has committed.
void ASalvageHasAWriteThatWasOnlyPending(Story& s) {
  auto bulk = s.Lose<SlotPull>();
  MoveAcrossAGap(s);
  SetHealth(s.cluster.disk(NumberOf(s.tablet().Owner())), FakeFolder::Health::kHung);
  auto commits = s.Lose<Append>([](const Envelope& e) { return e.As<Append>()->entries.empty(); });
  s.See("SET c pending", "+OK");
  s.RunFor(3s);
  CutPower(s);
  bulk.Lift();
  commits.Lift();
  SalvageAndGoOn(s);
  s.See("GET c", Story::kNil);
  RestoreTheSalvage(s);
  s.See("GET c", "pending");
}

void LoseEveryDisk(Story& s) {
  CutPower(s);
  s.RunFor(20ms);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    s.cluster.disk(server) = Disk(1);
  }
}

void GoOnFromNothing(Story& s) {
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
  s.RunFor(10s);
}

// The disk has no commit point, only the slot's first write as a pending entry. It comes back after
// the void of the recovery that it missed has shrunk.
void ASalvageHasAFirstWriteFromBeforeAnEarlierRecovery(Story& s) {
  LetTheDisksCatchUp(s);
  s.traffic.BeginAnew();
  s.traffic.Hush();
  LoseEveryDisk(s);
  auto acks = s.Lose<Ack>();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  const NodeId member = s.tablet().members.back();
  const ServerNumber backup = NumberOf(member);
  const auto replica = [&] {
    return s.cluster.ShardOf(member).tablets().slots()[Story::kSlot].replica;
  };
  s.Await("the install", [&] { return replica() != nullptr; });
  s.BeginAt(s.tablet().Owner(), "SET k first");
  s.Await("the entry", [&] { return replica() != nullptr && !replica()->log().empty(); });
  s.RunFor(2s);
  CutPower(s);
  acks.Lift();
  s.RunFor(20ms);
  Disk kept = std::move(s.cluster.disk(backup));
  s.cluster.disk(backup) = Disk(1);
  LoseEveryDisk(s);
  GoOnFromNothing(s);

  LoseEveryDisk(s);
  s.cluster.disk(backup) = std::move(kept);
  SalvageAndGoOn(s);
  s.See("GET k", Story::kNil);
  RestoreTheSalvage(s);
  s.See("GET k", "first");
}

void RecoverRefusesAGapThatNoCoordinatorNoted(Story& s) {
  s.See("SET a 1", "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveAcrossAGap(s);
  s.faults.CrashEveryCoordinator();
  s.See("SET c 3", "+OK");
  s.RunFor(3s);
  CutPower(s);
  bulk.Lift();
  SalvageAndGoOn(s);
}

// The notes outlast the coordinators. Once the loss is accepted, they no longer count against the
// same disks.
void RecoverRefusesDisksThatAreBehind(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  const Instant lost_at = s.world.now();
  s.See("SET k lost", "+OK");
  s.RunFor(6s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const absl::Status refusal = TryToRecover(s);
  Expect(refusal.message().find("the last few seconds") != std::string::npos, "recover said {}",
         refusal.ToString());

  const MapVersion before = s.cluster.map().version();
  const Cut cut = CutOfATrial(s);
  const Instant whole_at = EarliestTrueTimeOf(cut.whole_as_of);
  Expect(cut.is_behind && lost_at - 3s < whole_at && whole_at < lost_at, "the loss is mismeasured");
  s.RunFor(1s);
  Expect(s.cluster.map().version() == before, "a refusal or a dry run has changed the map");

  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  s.AcceptLoss();
  CutPower(s);
  Recover(s);
  s.See("GET k", "old");
}

// The coordinator never hears the owner say how far it has got.
void BackupsNoteWhatTheirOwnerCannot(Story& s) {
  LetTheDisksCatchUp(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  const NodeId owner = s.tablet().Owner();
  auto reports = s.Lose<LoadReport>([&](const Envelope& e) { return e.from == owner; });
  s.See("SET k lost", "+OK");
  s.RunFor(5s);
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  Expect(CutOfATrial(s).is_behind, "a write from 5 s before the cut is not missed");
  s.AcceptLoss();
}

// The backup that stopped cleanly lacks a write, which the next epoch inherits and acknowledges. No
// disk has that epoch.
void AWholeLogDoesNotHideWhatALostEpochInherited(Story& s) {
  LetTheDisksCatchUp(s);
  ServerProcess& stopped = s.ServerOf(s.tablet().members.back());
  auto seals = s.Lose<Seal>();
  s.faults.Stop(stopped);
  s.RunFor(20ms);
  const Awaited write = s.Begin("SET k inherited");
  s.RunFor(700ms);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  seals.Lift();
  s.See(write, "+OK");
  CutPower(s);
  Recover(s);
  s.See("GET k", "inherited");
}

// The old members' disks have the slot. One of those crashes, and none has said so.
void WritesOnTopOfACrashedDonorsDiskAreKept(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const NodeId donor = s.tablet().Owner();
  auto bulk = s.Lose<SlotPull>();
  auto answers = s.Lose<SyncReply>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET later kept", "+OK");
  s.Crash(donor);
  s.RunFor(1s);
  CutPower(s);
  bulk.Lift();
  answers.Lift();
  Recover(s);
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

void RecoverAndCheckTheDate(Story& s, WallMs acknowledged_at) {
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const WallMs whole_as_of = CutOfATrial(s).whole_as_of;
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
  Expect(whole_as_of <= acknowledged_at + 2 * kWallSkewMax / 1ms,
         "the slot is called whole as of {} ms after a write that it lacks",
         whole_as_of - acknowledged_at);
}

// The backups hear their owner's pongs, but not that the last write has committed.
void ABackupNotesNoCommitThatMayBeStale(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  const NodeId node = s.tablet().Owner();
  auto reports = s.Lose<LoadReport>(From(node));
  const Replica& owner = *s.cluster.ShardOf(node).tablets().slots()[Story::kSlot].replica;
  auto commits = s.Lose<Append>([ref = owner.ref(), last = owner.last()](const Envelope& e) {
    return e.As<Append>()->tablet == ref && e.As<Append>()->commit > last;
  });
  s.See("SET k lost", "+OK");
  const WallMs acknowledged_at = s.ServerOf(s.tablet().Owner()).WallNow();
  s.RunFor(8s);
  CutPower(s);
  RecoverAndCheckTheDate(s, acknowledged_at);
}

// The owner is cut off with a write that has reached one backup. Only the other's disk works.
void AWriteThatOneBackupLacksIsNotMissed(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(NumberOf(members[1])), FakeFolder::Health::kSound);
  auto reports = s.Lose<Report>();
  s.faults.Cut(NumberOf(members[0]), NumberOf(members[1]));
  s.Begin("SET k unacknowledged");
  s.RunFor(10ms);
  s.faults.Isolate(NumberOf(members[0]));
  s.RunFor(8s);
  CutPower(s);
  reports.Lift();
  Recover(s);
  s.See("GET k", "old");
}

// A new member is paused before it reads its install, and resumes after it has been replaced.
void ALateInstallDoesNotDateACopy(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  const Nodes members = s.tablet().members;
  std::optional<NodeId> late;
  auto installs = s.Hold<Install>(20ms, [&](const Envelope& e) {
    const bool is_new =
        e.As<Install>()->tablet.slots.Contains(Story::kSlot) && !Includes(members, e.to);
    if (is_new && !late) late = e.to;
    return is_new;
  });
  s.Crash(members.back());
  s.Await("an install", [&] { return late.has_value(); });
  s.Pause(*late);
  auto maps = s.Lose<MapUpdate>([&](const Envelope& e) { return e.to.server == late->server; });
  s.Await("its successor",
          [&] { return s.tablet().started && !Includes(s.tablet().members, *late); });
  s.See("SET k lost", "+OK");
  const WallMs acknowledged_at = s.ServerOf(s.tablet().Owner()).WallNow();
  s.RunFor(1s);
  SetHealth(s.cluster.disk(NumberOf(*late)), FakeFolder::Health::kSound);
  s.ServerOf(*late).Resume();
  s.RunFor(2s);
  CutPower(s);
  installs.Lift();
  RecoverAndCheckTheDate(s, acknowledged_at);
}

// The map has an epoch that cannot start, while the one before it still has the log.
void AProposalHidesNoCommit(Story& s) {
  LetTheDisksCatchUp(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  auto reports = s.Lose<LoadReport>();
  s.See("SET k lost", "+OK");
  auto seals = s.Lose<Seal>();
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider())});
  s.Await("the proposal", [&] { return !s.tablet().started; });
  reports.Lift();
  s.RunFor(6s);
  CutPower(s);
  seals.Lift();
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  Expect(CutOfATrial(s).is_behind, "a write from 6 s before the cut is not missed");
  s.AcceptLoss();
}

// The only disk that works is a backup's, at which the last write is still pending.
void ABackupsDiskIsNotDatedAfterAWriteThatItLacks(Story& s) {
  LetTheDisksCatchUp(s);
  const NodeId backup = s.tablet().members.back();
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(NumberOf(backup)), FakeFolder::Health::kSound);
  auto commits = s.Lose<Append>([](const Envelope& e) { return e.As<Append>()->entries.empty(); });
  for (const char* write : {"SET k 1", "SET k 2", "SET k 3"}) s.See(write, "+OK");
  const WallMs acknowledged_at = s.ServerOf(backup).WallNow();
  s.RunFor(150ms);
  CutPower(s);
  commits.Lift();
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  const WallMs whole_as_of = CutOfATrial(s).whole_as_of;
  Recover(s);
  Expect(s.Do("GET k") == "$1\r\n3\r\n" || whole_as_of <= acknowledged_at + 2 * kWallSkewMax / 1ms,
         "the slot is called whole as of a time after a write that it lacks");
}

// It starts just after the members have crashed, while the coordinator still takes them for sound.
void AnOldDiskIsNotFreedOnTheWordOfTheDead(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const NodeId replaced = s.tablet().members.back();
  s.Crash(replaced);
  s.AwaitEpochAfter(s.tablet().epoch);
  s.AwaitSettled();
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.Crash(member);
    s.cluster.disk(NumberOf(member)) = Disk(1);
  }
  s.cluster.StartServer(NumberOf(replaced));
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
}

}  // namespace

std::vector<Script> SalvageStories() {
  constexpr Shape kWithDisks{.disks = true};
  return {{"a-salvage-has-writes-deletions-and-collections",
           ASalvageHasWritesDeletionsAndCollections, kWithDisks},
          {"a-salvaged-queue-has-no-job-that-was-popped", ASalvagedQueueHasNoJobThatWasPopped,
           kWithDisks},
          {"a-salvage-has-a-write-that-was-only-pending", ASalvageHasAWriteThatWasOnlyPending,
           kWithDisks},
          {"a-salvage-has-a-first-write-from-before-an-earlier-recovery",
           ASalvageHasAFirstWriteFromBeforeAnEarlierRecovery, kWithDisks},
          {"recover-refuses-a-gap-that-no-coordinator-noted",
           RecoverRefusesAGapThatNoCoordinatorNoted, kWithDisks},
          {"recover-refuses-disks-that-are-behind", RecoverRefusesDisksThatAreBehind, kWithDisks},
          {"backups-note-what-their-owner-cannot", BackupsNoteWhatTheirOwnerCannot, kWithDisks},
          {"a-whole-log-does-not-hide-what-a-lost-epoch-inherited",
           AWholeLogDoesNotHideWhatALostEpochInherited, kWithDisks},
          {"writes-on-top-of-a-crashed-donors-disk-are-kept",
           WritesOnTopOfACrashedDonorsDiskAreKept, kWithDisks},
          {"a-backups-disk-is-not-dated-after-a-write-that-it-lacks",
           ABackupsDiskIsNotDatedAfterAWriteThatItLacks, kWithDisks},
          {"a-write-that-one-backup-lacks-is-not-missed", AWriteThatOneBackupLacksIsNotMissed,
           kWithDisks},
          {"a-backup-notes-no-commit-that-may-be-stale", ABackupNotesNoCommitThatMayBeStale,
           kWithDisks},
          {"a-late-install-does-not-date-a-copy", ALateInstallDoesNotDateACopy, kWithDisks},
          {"a-proposal-hides-no-commit", AProposalHidesNoCommit, kWithDisks},
          {"an-old-disk-is-not-freed-on-the-word-of-the-dead",
           AnOldDiskIsNotFreedOnTheWordOfTheDead, kWithDisks}};
}

}  // namespace gimbal::sim
