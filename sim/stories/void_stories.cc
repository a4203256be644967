// What a recovery has given up stays given up, whoever comes back with it.

#include <algorithm>

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

void StartAllBut(Story& s, ServerNumber away) {
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server != away && !s.cluster.server(server).alive()) s.cluster.StartServer(server);
  }
  s.RunFor(10s);
}

// Sets a and b to 1, and then to 2. Returns the only server whose disk has that.
ServerNumber WriteToOneDisk(Story& s) {
  s.losses = Losses::kBeyondPromise;
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const ServerNumber best = NumberOf(s.tablet().members[2]);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(best), FakeFolder::Health::kSound);
  SetBoth(s, "a", "b", "2");
  s.RunFor(1s);
  return best;
}

struct Disks {
  ServerNumber best;
  ServerNumber second;
};

// a and b are 0 on the owner's disk, 1 on the second's and 2 on the best's. Then the power fails.
Disks LeaveEachDiskWithAnotherState(Story& s) {
  const Nodes members = s.tablet().members;
  for (size_t i = 0; i < kCopies; ++i) {
    SetBoth(s, "a", "b", std::to_string(i).c_str());
    LetTheDisksCatchUp(s);
    SetHealth(s.cluster.disk(NumberOf(members[i])), FakeFolder::Health::kHung);
  }
  // The next coordinator meets all the servers at once, and leaves the owner as it is.
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.cluster.StartCoordinator(0);
  return {.best = NumberOf(members[2]), .second = NumberOf(members[1])};
}

void AcceptTheLossAndWrite(Story& s) {
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET b", "1");
  SetBoth(s, "a", "c", "3");
  s.RunFor(3s);
}

void SeeTheAcceptedState(Story& s) { SeeSettledState(s, "3", "1", "3"); }

void WriteUntilEveryCopyHasANewImage(Story& s) {
  for (int i = 0; i < 600; ++i) {
    s.See(s.console.Send({"SET", KeyIn(Story::kSlot + 1, "x"), std::string(10'000, '.')}), "+OK");
    s.RunFor(10ms);
  }
  s.RunFor(2s);
}

template <bool kIsSwept, bool kComesBack>
void ADiskThatWasGivenUpReturnsAfterAPowerCut(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto records = LoseTheSlotsRecords(s);
  StartAllBut(s, disks.best);
  AcceptTheLossAndWrite(s);
  if (kIsSwept) WriteUntilEveryCopyHasANewImage(s);
  CutPower(s);
  if (!kComesBack) s.cluster.disk(disks.best) = Disk(1);
  records.Lift();
  if (kIsSwept && kComesBack) {
    s.cluster.disk(disks.second) = Disk(1);
    SalvageAndGoOn(s);
    return SeeSettledState(s, "0", "0", Story::kNil);
  }
  Recover(s);
  SeeTheAcceptedState(s);
}

// The other members keep running, and the disk that had the cut is replaced by one that goes
// further.
void ADiskThatWasGivenUpReturnsToRunningMembers(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto records = LoseTheSlotsRecords(s);
  StartAllBut(s, disks.best);
  AcceptTheLossAndWrite(s);
  s.faults.Crash(s.cluster.server(disks.second));
  s.RunFor(2 * kRecoveryBound);
  s.cluster.disk(disks.second) = Disk(1);
  records.Lift();
  SalvageAndGoOn(s);
  SeeSettledState(s, "0", "0", Story::kNil);
}

// The new members of a move keep running, and have no write when the loss is accepted.
template <bool kIsFinished, bool kLosesTheOwner = false>
void ADiskThatWasGivenUpReturnsUnderAMove(Story& s) {
  const ServerNumber best = WriteToOneDisk(s);
  const Nodes donors = s.tablet().members;
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.RunFor(2s);
  for (const NodeId donor : donors) s.Crash(donor);
  auto records = LoseTheSlotsRecords(s);
  bulk.Lift();
  StartAllBut(s, best);
  AcceptTheLossAndWrite(s);
  if (kIsFinished) {
    records.Lift();
    s.AwaitSettled();
    LetTheDisksCatchUp(s);
  }
  const ServerNumber owner = NumberOf(s.tablet().Owner());
  CutPower(s);
  if (kLosesTheOwner) s.cluster.disk(owner) = Disk(1);
  records.Lift();
  Recover(s);
  SeeTheAcceptedState(s);
}

// The other two members cannot save, and the power fails while they try.
void ADiskThatWasGivenUpReturnsAfterACleanStop(Story& s) {
  const Nodes members = s.tablet().members;
  for (size_t i = 0; i < kCopies; ++i) {
    SetBoth(s, "a", "b", std::to_string(i).c_str());
    LetTheDisksCatchUp(s);
    if (i < 2) SetHealth(s.cluster.disk(NumberOf(members[i])), FakeFolder::Health::kHung);
  }
  s.losses = Losses::kBeyondPromise;
  s.Await("a shutdown", [&] {
    return s.Insist([](Admin& admin, Admin::Done done) { admin.ShutDown(true, done); }).ok();
  });
  s.RunFor(2s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.cluster.StartCoordinator(0);
  auto records = LoseTheSlotsRecords(s);
  StartAllBut(s, NumberOf(members[2]));
  s.RunFor(30s);
  AcceptTheLossAndWrite(s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  records.Lift();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Recover(s);
  SeeTheAcceptedState(s);
}

// The first recovery is cut short before it has pulled anything.
void ADiskThatWasGivenUpReturnsAfterTwoRecoveries(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto bulk = s.Lose<SlotPull>();
  StartAllBut(s, disks.best);
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("SET d 4", "+OK");
  s.RunFor(2s);
  CutPower(s);
  auto records = s.Lose<SlotChunk>([](const Envelope& e) {
    return std::ranges::any_of(e.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot && part.status == SlotPart::Status::kEnd &&
             part.version == Version{};
    });
  });
  bulk.Lift();
  StartAllBut(s, disks.best);
  AcceptTheLossAndWrite(s);
  CutPower(s);
  records.Lift();
  Recover(s);
  SeeTheAcceptedState(s);
}

// The slot has had no write since the cut, so the void copy would seem to lack nothing. It gets a
// seat, since one of the members is back with an empty disk.
template <bool kEtcdIsLost>
void AVoidDiskReturnsLongAfter(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  StartAllBut(s, disks.best);
  s.AcceptLoss();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
  LetTheDisksCatchUp(s);
  const ServerNumber emptied = NumberOf(s.tablet().members.back());
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.RunFor(20ms);
  s.cluster.disk(emptied) = Disk(1);
  if (kEtcdIsLost) s.cluster.etcd().values.clear();
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  Recover(s);
  SeeSettledState(s, "1", "1", Story::kNil);
}

// A member that was given up wakes, and gets a seat again before it has heard of the recovery.
template <bool kIsInstalled>
void AVoidCopyWakesWithoutTheMap(Story& s) {
  s.losses = Losses::kBeyondPromise;
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetBoth(s, "a", "b", "2");
  s.RunFor(300ms);
  const NodeId sleeper = members[2];
  const ServerNumber survivor = s.Outsider();
  auto maps = s.Lose<MapUpdate>(To(sleeper));
  s.Pause(sleeper);
  s.Crash(members[0]);
  s.Crash(members[1]);
  StartAllBut(s, NumberOf(sleeper));
  s.AcceptLoss();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
  // The sleeper heeds only processes that its old map lists. So the backups are to be survivors,
  // and one that has started since is to be the owner, which leaves in the move below.
  for (const ServerNumber owner : {survivor, NumberOf(members[1])}) {
    if (!kIsInstalled || NumberOf(s.tablet().Owner()) == owner) continue;
    s.MoveTo(owner);
    s.AwaitSettled();
  }
  s.ServerOf(sleeper).Resume();
  s.RunFor(kRecoveryBound);
  auto installs =
      s.Lose<Install>([&](const Envelope& e) { return !kIsInstalled && e.to == sleeper; });
  auto others =
      s.Lose<SlotPull>([&](const Envelope& e) { return !kIsInstalled && e.to != sleeper; });
  // It is proposed as a backup, and so is another newcomer if that is to pull from it.
  s.Move({.slots = Story::kSlots, .to = NameOf(NumberOf(sleeper)), .way = Way::kThroughBackups});
  s.RunFor(100ms);
  if (!kIsInstalled) {
    s.Crash(s.tablet().donors.front());
    s.Crash(s.tablet().members[1]);
  }
  s.RunFor(2500ms);
  maps.Lift();
  installs.Lift();
  others.Lift();
  s.faults.EndAll();
  SeeSettledState(s, "1", "1", Story::kNil);
}

// One member's disk hangs throughout a recovery, and is the only one that is left afterwards.
void ADiskThatMissedARecoveryIsNotVoid(Story& s) {
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const Nodes members = s.tablet().members;
  SetHealth(s.cluster.disk(NumberOf(members[2])), FakeFolder::Health::kHung);
  Recover(s);
  CutPower(s);
  s.cluster.disk(NumberOf(members[0])) = s.cluster.disk(NumberOf(members[1])) = Disk(1);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.RunFor(kRecoveryBound);
  SeeSettledState(s, "1", "1", Story::kNil);
}

}  // namespace

std::vector<Script> VoidStories() {
  std::vector<Script> scripts{
      {"a-void-disk-returns", ADiskThatWasGivenUpReturnsAfterAPowerCut<false, true>},
      {"a-void-disk-returns-after-a-sweep", ADiskThatWasGivenUpReturnsAfterAPowerCut<true, true>},
      {"a-void-disk-returns-long-after", AVoidDiskReturnsLongAfter<false>},
      {"a-void-disk-returns-to-a-rebuilt-map", AVoidDiskReturnsLongAfter<true>},
      {"a-void-copy-is-installed-without-the-map", AVoidCopyWakesWithoutTheMap<true>},
      {"a-void-copy-is-asked-without-the-map", AVoidCopyWakesWithoutTheMap<false>},
      {"a-disk-that-missed-a-recovery-is-not-void", ADiskThatMissedARecoveryIsNotVoid},
      {"a-void-disk-stays-away", ADiskThatWasGivenUpReturnsAfterAPowerCut<true, false>},
      {"a-void-disk-returns-to-running-members", ADiskThatWasGivenUpReturnsToRunningMembers},
      {"a-void-disk-returns-under-a-move", ADiskThatWasGivenUpReturnsUnderAMove<false>},
      {"a-void-disk-returns-and-the-owners-does-not",
       ADiskThatWasGivenUpReturnsUnderAMove<false, true>},
      {"a-void-disk-returns-after-the-recovery", ADiskThatWasGivenUpReturnsUnderAMove<true>},
      {"a-void-disk-returns-after-two-recoveries", ADiskThatWasGivenUpReturnsAfterTwoRecoveries},
      {"a-void-disk-returns-after-a-clean-stop", ADiskThatWasGivenUpReturnsAfterACleanStop}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
