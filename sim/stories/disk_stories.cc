// Servers that come back with what their disks have: all of it, most of it, or something else.

#include <map>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

void AShutdownLosesNothing(Story& s) {
  const auto bulk = s.Hold<SlotPull>(100ms);
  s.See("SET before 1", "+OK");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET during 2", "+OK");
  ShutDown(s);
  s.faults.EndAll();
  s.AwaitSettled();
  s.Saw("coordinator.seated_an_heir");
  s.See("GET before", "1");
  s.See("GET during", "2");
}

// The coordinator seats the heirs, but they are stopped again before they learn of it.
void HeirsThatNeverSawAMapHaveHeirs(Story& s) {
  s.See("SET k kept", "+OK");
  ShutDown(s);
  const Epoch epoch = s.tablet().epoch;
  auto maps = s.Lose<MapUpdate>();
  s.faults.EndAll();
  s.Await("the heirs to be seated", [&] { return s.tablet().epoch > epoch; });
  s.RunFor(200ms);
  s.StopEveryServer();
  maps.Lift();
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// The disks are from before the settled epoch, which is what a shard otherwise frees.
void OldDisksLastUntilTheyArePulled(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  std::vector<Disk> old;
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    old.push_back(s.cluster.disk(server));
  }
  s.MoveTo(NumberOf(s.tablet().members[1]));
  s.AwaitSettled();
  CrashEveryServer(s);
  for (ServerNumber server = 0; server < old.size(); ++server) s.cluster.disk(server) = old[server];
  const auto slow = s.Hold<SlotPull>(100ms);
  Recover(s);
  s.See("GET k", "kept");
}

// The servers that have all of the story's slot, as of any moment.
size_t CountCompleteCopies(Story& s) {
  return std::ranges::count_if(s.cluster.servers(), [](ServerProcess& server) {
    const Copy* copy = server.loop(0).shard().tablets().slots()[Story::kSlot].copy.get();
    while (copy != nullptr && !copy->IsComplete()) copy = copy->older.get();
    return copy != nullptr;
  });
}

// Only the disk of member `kBest` has the last write, and no server has room for the slot twice.
template <size_t kBest, bool kIsSlow = false>
void ARecoveryNeedsNoSlotTwice(Story& s) {
  const std::string value(20'000, 'v');
  const size_t count = kTight.memory_budget * 6 / 10 / value.size();
  const auto key = [](size_t i) { return KeyIn(Story::kSlot, std::to_string(i)); };
  for (size_t i = 0; i < count; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  s.See("SET k deleted-later", "+OK");
  s.traffic.Hush();
  s.Await("the disks to catch up", [&] {
    return std::ranges::all_of(s.tablet().members, [&](NodeId member) {
      return s.ServerOf(member).loop(0).shard().disk()->Status().trouble.empty();
    });
  });
  LetTheDisksCatchUp(s);
  const NodeId best = s.tablet().members[kBest];
  std::map<ServerNumber, Disk> behind;
  for (const NodeId member : s.tablet().members) {
    if (member != best) behind.emplace(NumberOf(member), s.cluster.disk(NumberOf(member)));
  }
  s.See("DEL k", ":1");
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  for (const auto& [server, disk] : behind) s.cluster.disk(server) = disk;
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  // So the backups reach the end of the owner's copy while that is still empty.
  const Instant slow_until = s.world.now() + 1s;
  const auto slow = s.Lose<SlotChunk>([&](const Envelope& envelope) {
    const auto has_records = [](const SlotPart& part) {
      return part.slot == Story::kSlot && !part.records.empty();
    };
    return kIsSlow && s.world.now() < slow_until &&
           std::ranges::any_of(envelope.As<SlotChunk>()->parts, has_records);
  });
  s.Recover();
  // Or the loss of one more disk would take the whole slot.
  const bool has_one_copy = s.RunUntil([&] { return CountCompleteCopies(s) < 2; }, 5s);
  Expect(!has_one_copy, "both members that were behind gave their copies up at once");
  s.AwaitSettled();
  s.Saw("copy.folded_into_an_older_one");
  // A cluster of three would have nobody to replace it with.
  Expect(!s.HasReached("coordinator.replaced_a_full_member"), "a member ran out of memory");
  s.See("GET k", Story::kNil);
  for (size_t i = 0; i < count; ++i) s.See(s.console.Send({"GET", key(i)}), value);
}

void ARestartLeavesNoFourthMember(Story& s) {
  const auto bulk = s.Lose<SlotPull>();
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .way = Way::kCopyFirst});
  s.RunFor(300ms);
  ServerProcess& backup = s.ServerOf(s.tablet().members[1]);
  s.faults.Stop(backup);
  s.Await("the backup to exit", [&] { return !backup.alive(); });
  s.faults.EndAll();
  s.AwaitMark("coordinator.seated_an_heir");
}

// Its last write fails, and it has no reason to make another.
void AnEmptyServerFindsItsDiskMended(Story& s) {
  const ServerNumber server = s.Outsider();
  const auto has_alarm = [&] {
    return std::ranges::any_of(s.cluster.ActiveCoordinator()->admin()->Status().servers,
                               [](const ServerStatus& one) { return !one.disk.alarms.empty(); });
  };
  FakeFolder& folder = s.cluster.disk(server).front();
  folder.health = FakeFolder::Health::kFailing;
  s.Drain(server);
  s.Await("the drain", [&] {
    return !s.SharesATablet(server, {s.cluster.server(server).loop(0).shard().id()});
  });
  s.RunFor(3s);
  Expect(has_alarm(), "the disk did not fail");
  folder.health = FakeFolder::Health::kSound;
  s.RunFor(3s);
  Expect(!has_alarm(), "the alarm stayed");
}

void ADamagedDiskIsNoHeir(Story& s) {
  s.See("SET k old", "+OK");
  s.RunFor(1s);
  s.See("SET k the-latest-value", "+OK");
  s.RunFor(300ms);
  const Nodes members = s.tablet().members;
  s.losses = Losses::kBeyondPromise;
  s.Pause(members[1]);
  s.Pause(members[2]);
  ServerProcess& owner = s.ServerOf(members[0]);
  s.faults.Stop(owner);
  s.Await("the owner to exit", [&] { return !owner.alive(); });
  s.cluster.disk(owner.host()).front().Damage("the-latest-value");
  s.cluster.StartServer(owner.host());
  s.RunFor(2 * kRecoveryBound);
  s.Saw("disk.found_damage");
  s.See(s.BeginAt(members[0], "GET k"), "-CLUSTERDOWN");
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "the-latest-value");
}

void PulledRecordsOutliveALossOfPower(Story& s) {
  s.See("SET k kept", "+OK");
  s.RunFor(1s);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.AwaitSettled();
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  Recover(s);
  s.See("GET k", "kept");
}

// The power goes as soon as a disk that was failing removes a file, and it is the only one left.
void OldFilesOutliveAFailure(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  FakeFolder& folder = s.cluster.disk(NumberOf(members[0])).front();
  folder.health = FakeFolder::Health::kFailing;
  s.See("SET other x", "+OK");
  s.RunFor(20s);
  s.Saw("disk.write_failed");
  const size_t removed = folder.removed();
  folder.health = FakeFolder::Health::kSound;
  Expect(s.RunUntil([&] { return folder.removed() > removed; }, 30s), "no file was removed");
  CrashEveryServer(s);
  s.cluster.disk(NumberOf(members[1])) = s.cluster.disk(NumberOf(members[2])) = Disk(1);
  Recover(s);
  s.See("GET k", "kept");
}

// The power goes when the donors have let go, before the new members' slow disks have the data.
void DonorsWaitForTheNewMembersDisks(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .new_backups = true});
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.RunFor(500ms);
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  Recover(s);
  s.See("GET k", "kept");
}

// The new members' disks are in trouble for long enough to raise their alarms.
template <FakeFolder::Health kHealth>
void DonorsOutwaitTroubledDisks(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  SetHealthOfMembersDisks(s, kHealth);
  s.See("SET other x", "+OK");
  s.RunFor(2s);
  bulk.Lift();
  s.RunFor(5s);
  Expect(!s.tablet().IsSettled(), "the donors have let go");
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.AwaitSettled();
  CrashEveryServer(s);
  Recover(s);
  s.See("GET k", "kept");
}

// Each life writes to the disks, but no client can.
void ARestartDoesNotMakeOldCopiesLookFresh(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  const WallMs cut_at = s.ServerOf(s.tablet().Owner()).WallNow();
  const ServerNumber owner = NumberOf(s.tablet().Owner());
  for (int life = 0; life < 2; ++life) {
    s.losses = Losses::kBeyondPromise;
    life == 0 ? CrashEveryServer(s) : s.StopEveryServer();
    s.faults.EndAll();
    s.RunFor(2 * kRecoveryBound);
  }
  const WallMs saved_at = s.cluster.server(owner).loop(0).shard().disk()->Status().saved_at;
  Expect(saved_at <= cut_at, "the disk seems {} ms newer than it is", saved_at - cut_at);
  Recover(s);
  s.See("GET k", "kept");
}

void ABadDiskCostsRequestsNothing(Story& s) {
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  for (int i = 0; i < 20; ++i) s.See(fmt::format("SET {} {}", i, std::string(20'000, 'x')), "+OK");
  s.RunFor(200ms);
  s.Saw("disk.fell_behind");
  SetHealthOfEveryDisk(s, FakeFolder::Health::kFailing);
  s.AwaitMark("disk.abandoned_a_sweep");
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.AwaitMark("disk.removed_a_file");
  ExpectNoErrorsYet(s);
}

// The old backups are sealed before they hear that the last write has committed.
void DonorsSaveTheLastWritesOfTheirEpoch(Story& s) {
  const ServerNumber source = NumberOf(s.tablet().Owner());
  LetTheDisksCatchUp(s);
  auto bulk = s.Lose<SlotPull>();
  auto questions = s.Lose<Ack>([](const Envelope& e) { return e.As<Ack>()->wants_commit; });
  s.See("SET k kept", "+OK");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  questions.Lift();
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  bulk.Lift();
  s.cluster.disk(source) = Disk(s.cluster.disk(source).size());
  Recover(s);
  s.See("GET k", "kept");
}

void DonorsSaveTheirLastWritesWithoutAnOutcome(Story& s) {
  const auto outcomes = s.Lose<Outcome>();
  DonorsSaveTheLastWritesOfTheirEpoch(s);
}

// Only the owner knows that the write has committed, and its disk does not get it.
void KillTheOwnerAfterAWrite(Story& s) {
  LetTheDisksCatchUp(s);
  const NodeId owner = s.tablet().Owner();
  SetHealth(s.cluster.disk(NumberOf(owner)), FakeFolder::Health::kHung);
  const auto commits = s.Lose<Append>([&](const Envelope& envelope) {
    return envelope.from == owner && envelope.As<Append>()->entries.empty();
  });
  s.See(s.BeginAt(owner, "SET k acknowledged"), "+OK");
  s.Crash(owner);
  SetHealth(s.cluster.disk(NumberOf(owner)), FakeFolder::Health::kSound);
}

void BackupsSaveADeadOwnersLastWrite(Story& s) {
  s.faults.CrashEveryCoordinator();
  KillTheOwnerAfterAWrite(s);
  s.RunFor(1s);
  CrashEveryServer(s);
  Recover(s);
  s.See("GET k", "acknowledged");
}

void AnEpochThatNeverStartsKeepsWhatItInherited(Story& s) {
  s.faults.CrashEveryCoordinator();
  KillTheOwnerAfterAWrite(s);
  s.RunFor(1s);
  auto acks = s.Lose<Ack>();
  s.cluster.StartCoordinator(0);
  s.AwaitMark("install.inherited_an_entry");
  // The disks have the install by then, and the backups' logs do not count as stalled yet.
  s.RunFor(200ms);
  CrashEveryServer(s);
  acks.Lift();
  Recover(s);
  s.See("GET k", "acknowledged");
}

// The checker's writes are under way when the owner dies, so the backups' logs may differ.
void APowerCutLongAfterAStallLosesNothing(Story& s) {
  Random& random = s.world.random;
  s.RunFor(random.Scale(100ms, 2s));
  const Nodes members = s.tablet().members;
  s.faults.CrashEveryCoordinator();
  {
    const auto appends = s.Lose<Append>(To(members[random.Between(1, 2)]));
    if (random.Chance(0.5)) s.RunFor(random.Scale(1ms, 600ms));
    s.Crash(members[0]);
  }
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  if (random.Chance(0.5)) {
    Disk& disk = s.cluster.disk(NumberOf(members[random.Below(kCopies)]));
    disk = Disk(disk.size());
  }
  if (random.Chance(0.5)) {
    s.faults.EndAll();
    s.RunFor(kRecoveryBound);
    s.Recover();
    s.RunFor(random.Scale(1ms, 1s));
    CrashEveryServer(s);
  }
  Recover(s);
}

// One disk has the write as a pending entry. Others know of a later epoch, but of no commit in it.
void ARecoveryRevivesNoAbandonedEntry(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  s.losses = Losses::kBeyondPromise;
  const Nodes members = s.tablet().members;
  s.faults.CrashEveryCoordinator();
  auto appends = s.Lose<Append>(To(members[1]));
  s.SeeWaiting(s.BeginAt(members[0], "SET k abandoned"));
  s.RunFor(1s);
  s.Crash(members[0]);
  s.Crash(members[2]);
  s.RunFor(100ms);
  appends.Lift();
  const Epoch stalled = s.tablet().epoch;
  auto bulk = s.Lose<SlotPull>();
  s.cluster.StartCoordinator(0);
  auto commits = s.Lose<Append>();
  const ServerNumber successor = NumberOf(s.AwaitEpochAfter(stalled));
  s.See("GET k", "old");
  s.RunFor(1s);
  CrashEveryServer(s);
  bulk.Lift();
  commits.Lift();
  s.cluster.disk(successor) = Disk(s.cluster.disk(successor).size());
  Recover(s);
  s.See("GET k", "old");
}

void AShutdownWaitsForTheOnlyCopies(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  s.losses = Losses::kBeyondPromise;
  const Nodes members = s.tablet().members;
  for (const NodeId member : members) s.Pause(member);
  s.Await("all three to be called down", [&] {
    return std::ranges::none_of(
        members, [&](NodeId member) { return s.cluster.map().IsLive(member.server); });
  });
  const absl::Status told = s.Insist([](Admin& admin, auto done) { admin.ShutDown(false, done); });
  Expect(told.ToString().find("out of reach") != std::string::npos, "the shutdown said {}",
         told.ToString());
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

void AnOldDiskRevivesNothing(Story& s) {
  s.See("SET k old", "+OK");
  s.RunFor(1s);
  const ServerNumber owner = NumberOf(s.tablet().Owner());
  const Disk old = s.cluster.disk(owner);
  s.See("DEL k", ":1");
  s.faults.Crash(s.cluster.server(owner));
  s.cluster.disk(owner) = old;
  s.faults.EndAll();
  s.AwaitSettled();
  if (NumberOf(s.tablet().Owner()) != owner) s.MoveTo(owner);
  s.See("GET k", Story::kNil);
}

}  // namespace

std::vector<Script> DiskStories() {
  std::vector<Script> scripts{
      {"a-shutdown-loses-nothing", AShutdownLosesNothing},
      {"heirs-that-never-saw-a-map-have-heirs", HeirsThatNeverSawAMapHaveHeirs},
      {"old-disks-last-until-they-are-pulled", OldDisksLastUntilTheyArePulled},
      {"a-recovery-from-the-first-disk-needs-no-slot-twice", ARecoveryNeedsNoSlotTwice<0>, kTight},
      {"a-recovery-from-the-second-disk-needs-no-slot-twice", ARecoveryNeedsNoSlotTwice<1>, kTight},
      {"a-recovery-from-the-third-disk-needs-no-slot-twice", ARecoveryNeedsNoSlotTwice<2>, kTight},
      {"a-slow-recovery-from-the-second-disk-ends", ARecoveryNeedsNoSlotTwice<1, true>, kTight},
      {"a-slow-recovery-from-the-third-disk-ends", ARecoveryNeedsNoSlotTwice<2, true>, kTight},
      {"a-restart-leaves-no-fourth-member", ARestartLeavesNoFourthMember},
      {"an-empty-server-finds-its-disk-mended", AnEmptyServerFindsItsDiskMended},
      {"a-damaged-disk-is-no-heir", ADamagedDiskIsNoHeir},
      {"pulled-records-outlive-a-loss-of-power", PulledRecordsOutliveALossOfPower},
      {"donors-wait-for-the-new-members-disks", DonorsWaitForTheNewMembersDisks},
      {"donors-outwait-hung-disks", DonorsOutwaitTroubledDisks<FakeFolder::Health::kHung>},
      {"donors-outwait-failing-disks", DonorsOutwaitTroubledDisks<FakeFolder::Health::kFailing>},
      {"old-files-outlive-a-failure", OldFilesOutliveAFailure},
      {"a-restart-does-not-make-old-copies-look-fresh", ARestartDoesNotMakeOldCopiesLookFresh},
      {"a-bad-disk-costs-requests-nothing", ABadDiskCostsRequestsNothing},
      {"donors-save-the-last-writes-of-their-epoch", DonorsSaveTheLastWritesOfTheirEpoch},
      {"donors-save-their-last-writes-without-an-outcome",
       DonorsSaveTheirLastWritesWithoutAnOutcome},
      {"backups-save-a-dead-owners-last-write", BackupsSaveADeadOwnersLastWrite},
      {"an-epoch-that-never-starts-keeps-what-it-inherited",
       AnEpochThatNeverStartsKeepsWhatItInherited},
      {"a-power-cut-long-after-a-stall-loses-nothing", APowerCutLongAfterAStallLosesNothing},
      {"a-recovery-revives-no-abandoned-entry", ARecoveryRevivesNoAbandonedEntry},
      {"a-shutdown-waits-for-the-only-copies", AShutdownWaitsForTheOnlyCopies},
      {"an-old-disk-revives-nothing", AnOldDiskRevivesNothing}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
