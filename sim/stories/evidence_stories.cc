// A recovery must not take what it has not seen for gone, nor for fine.

#include <absl/strings/match.h>

#include <algorithm>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

using Files = std::map<std::string, MemoryFolder::File>;

Files& FilesOf(Story& s, NodeId node) { return s.cluster.disk(NumberOf(node))[node.shard].files; }

Cut CutOfTheSlot(Story& s) {
  const auto plan = s.TryRecovery({.accept_loss = true, .dry_run = true});
  Expect(plan.ok(), "the trial was refused: {}", plan.status().ToString());
  return *std::ranges::find_if(plan->cuts,
                               [](const Cut& cut) { return cut.slots.Contains(Story::kSlot); });
}

void StartAll(Story& s) {
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
}

void CrashAndLeaveOneDisk(Story& s, NodeId survivor) {
  const Nodes members = s.tablet().members;
  CrashEveryServer(s);
  for (const NodeId member : members) {
    if (NumberOf(member) != NumberOf(survivor)) FilesOf(s, member).clear();
  }
}

// The last write of k is in the last of at least four files.
NodeId LeaveOneDiskWithManyFiles(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const NodeId owner = s.tablet().Owner();
  const size_t wanted = FilesOf(s, owner).size() + 3;
  for (int key = 0; FilesOf(s, owner).size() < wanted; ++key) {
    s.See(fmt::format("SET large{} {}", key, std::string(5000, 'x')), "+OK");
    s.RunFor(50ms);
  }
  s.See("SET k new", "+OK");
  LetTheDisksCatchUp(s);
  CrashAndLeaveOneDisk(s, owner);
  return owner;
}

template <bool kIsFirst, bool kStopsCleanly = false>
void AMissingFileCanBeBrought(Story& s) {
  const NodeId survivor = LeaveOneDiskWithManyFiles(s);
  Files& files = FilesOf(s, survivor);
  auto missing = files.extract(kIsFirst ? files.begin() : std::prev(files.end(), 3));
  const Files found = files;
  for (int start = 0; start < 2; ++start) {
    StartAll(s);
    if (kStopsCleanly) {
      s.faults.Stop(s.cluster.server(NumberOf(survivor)));
      s.RunFor(2s);
    }
    CrashEveryServer(s);
  }
  for (const auto& [name, file] : found) Expect(files.contains(name), "{} was removed", name);
  files.insert(std::move(missing));
  StartAll(s);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "new");
}

void AFileThatIsBroughtTooLateUndoesNothing(Story& s) {
  const NodeId survivor = LeaveOneDiskWithManyFiles(s);
  Files& files = FilesOf(s, survivor);
  Files whole = files;
  files.erase(std::prev(files.end(), 3));
  StartAll(s);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
  s.See("SET later kept", "+OK");
  LetTheDisksCatchUp(s);
  Expect(!files.contains(whole.begin()->first), "the files are kept after the recovery");
  CrashAndLeaveOneDisk(s, survivor);
  files.merge(whole);
  StartAll(s);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

template <bool kAtTheLastMoment>
void RemovedFilesAreWrittenAgain(Story& s) {
  s.See("SET k v", "+OK");
  LetTheDisksCatchUp(s);
  for (const NodeId member : s.tablet().members) FilesOf(s, member).clear();
  if (kAtTheLastMoment) {
    ShutDown(s);
    StartAll(s);
  } else {
    s.RunFor(5s);
    CrashEveryServer(s);
    Recover(s);
  }
  s.See("GET k", "v");
}

// A simulated disk loads at once, so this speaks for a process whose disk takes longer.
void AServerThatIsLoadingIsNotGivenUp(Story& s) {
  s.See("SET k v", "+OK");
  LetTheDisksCatchUp(s);
  const ServerNumber survivor = NumberOf(s.tablet().Owner());
  CrashAndLeaveOneDisk(s, s.tablet().Owner());
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server != survivor) s.cluster.StartServer(server);
  }
  const NodeId speaker{s.cluster.server(survivor == 0 ? 1 : 0).info().id};
  for (int turn = 0; turn < 20; ++turn) {
    for (size_t number = 0; number < s.cluster.shape().coordinators; ++number) {
      s.world.network.Send(speaker, NodeId::Coordinator(number), LoadNotice{NameOf(survivor)});
    }
    s.RunFor(500ms);
    s.Order([](Admin& admin) { admin.Recover({.accept_loss = true}, [](const auto&) {}); });
  }
  Expect(s.tablet().voids.empty(), "the slot was given up");
  StartAll(s);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "v");
}

void AFastClockDatesNoLoss(Story& s) {
  s.traffic.Hush();
  s.ServerOf(s.tablet().Owner()).StepWallClock(10min);
  s.RunFor(1s);
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.See("SET k new", "+OK");
  const WallMs acknowledged_at = s.ServerOf(s.tablet().members[1]).WallNow();
  s.RunFor(1s);
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  StartAll(s);
  const WallMs late = CutOfTheSlot(s).whole_as_of - acknowledged_at;
  Expect(late <= 2 * kWallSkewMax / 1ms, "it is whole as of {} ms after a lost write", late);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
}

void ExpectToWaitForAnOperator(Story& s) {
  s.faults.EndAll();
  s.RunFor(8s);
  Expect(s.tablet().voids.empty(), "it did not wait for an operator");
}

void ASecondStartMakesNoDisk(Story& s) {
  const NodeId emptied = s.tablet().members[1];
  s.See("SET k v", "+OK");
  s.traffic.Hush();
  s.RunFor(7s);
  CrashEveryServer(s);
  FilesOf(s, emptied).clear();
  ExpectToWaitForAnOperator(s);
  s.faults.Crash(s.cluster.server(NumberOf(emptied)));
  ExpectToWaitForAnOperator(s);
  Recover(s);
  s.See("GET k", "v");
}

template <int kRestarts>
void DisksThatFailedAsTheNotesEndedNeedAnOperator(Story& s) {
  s.See("SET k old", "+OK");
  s.traffic.Hush();
  s.RunFor(7s);
  s.faults.CrashEveryCoordinator();
  SetHealthOfEveryDisk(s, FakeFolder::Health::kFailing);
  s.See("SET k new", "+OK");
  s.RunFor(12s);
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  ExpectToWaitForAnOperator(s);
  for (int restart = 0; restart < kRestarts; ++restart) {
    CrashEveryServer(s);
    ExpectToWaitForAnOperator(s);
  }
  Expect(CutOfTheSlot(s).noted_at == 0, "the loss is not called unknown");
  const absl::Status refusal = s.TryRecovery().status();
  Expect(absl::StrContains(refusal.message(), "were failing"), "it said {}", refusal.ToString());
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("SET k newer", "+OK");
  s.RunFor(7s);
  CrashEveryServer(s);
  s.faults.EndAll();
  s.Await("the next recovery", [&] { return s.HasReached("coordinator.recovered_unattended"); });
  s.AwaitSettled();
  s.See("GET k", "newer");
}

}  // namespace

std::vector<Script> EvidenceStories() {
  const Shape disks{.disks = true};
  const Shape policy{.disks = true, .auto_recover = true};
  return {{"a-missing-file-can-be-brought", AMissingFileCanBeBrought<false>, disks},
          {"a-missing-file-can-be-brought-after-clean-stops", AMissingFileCanBeBrought<false, true>,
           disks},
          {"a-missing-first-file-can-be-brought", AMissingFileCanBeBrought<true>, disks},
          {"a-file-that-is-brought-too-late-undoes-nothing", AFileThatIsBroughtTooLateUndoesNothing,
           disks},
          {"removed-files-are-written-again", RemovedFilesAreWrittenAgain<false>, disks},
          {"a-shutdown-makes-up-for-removed-files", RemovedFilesAreWrittenAgain<true>, disks},
          {"a-server-that-is-loading-is-not-given-up", AServerThatIsLoadingIsNotGivenUp, disks},
          {"a-fast-clock-dates-no-loss", AFastClockDatesNoLoss, disks},
          {"a-second-start-makes-no-disk", ASecondStartMakesNoDisk, policy},
          {"disks-that-failed-as-the-notes-ended-need-an-operator",
           DisksThatFailedAsTheNotesEndedNeedAnOperator<0>, policy},
          {"restarts-do-not-hide-that-the-disks-failed",
           DisksThatFailedAsTheNotesEndedNeedAnOperator<2>, policy}};
}

}  // namespace gimbal::sim
