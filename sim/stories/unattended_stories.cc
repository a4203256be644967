// What a cluster does about its disks with no operator: full disks, and power cuts.

#include <algorithm>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

// With overwrites, so that their files are longer than the data needs.
void FillTheDisksOf(Story& s, const Nodes& members) {
  for (const NodeId member : members) {
    FakeFolder& folder = s.cluster.disk(NumberOf(member))[member.shard];
    folder.capacity = 0;
    for (const auto& [name, file] : folder.files) folder.capacity += 2 * file.bytes.size();
  }
  const auto is_full = [&](NodeId member) {
    const auto servers = s.cluster.ActiveCoordinator()->admin()->Status().servers;
    const auto server = std::ranges::find(servers, member.server,
                                          [](const ServerStatus& one) { return one.info.id; });
    return std::ranges::any_of(server->disk.alarms, [](const std::string& alarm) {
      return alarm.starts_with(kDiskIsFailing);
    });
  };
  s.Await("the disks to fill up", [&] {
    s.See("SET large " + std::string(20'000, 'x'), "+OK");
    s.RunFor(10ms);
    return std::ranges::all_of(members, is_full);
  });
  s.See("SET k new", "+OK");
}

// In the end it is the only disk that has the slot.
void AFullDiskStartsAfresh(Story& s) {
  const Nodes members = s.tablet().members;
  FillTheDisksOf(s, {members[1]});
  s.Await("a fresh start", [&] { return s.HasReached("disk.started_afresh"); });
  s.cluster.disk(NumberOf(members[1]))[0].capacity = MemoryFolder::kNever;
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  for (const NodeId other : {members[0], members[2]})
    s.cluster.disk(NumberOf(other))[0].files.clear();
  Recover(s);
  s.See("GET k", "new");
}

void AFullDiskKeepsItsFilesWhileAnotherIsFailing(Story& s) {
  const Nodes members = s.tablet().members;
  SetHealth(s.cluster.disk(NumberOf(members[2])), FakeFolder::Health::kFailing);
  FillTheDisksOf(s, {members[1]});
  const FakeFolder& folder = s.cluster.disk(NumberOf(members[1]))[0];
  const size_t removed = folder.removed();
  s.RunFor(6s);
  Expect(folder.removed() == removed, "files have gone that only one other disk makes up for");
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.Await("a fresh start", [&] { return s.HasReached("disk.started_afresh"); });
}

void CutThePowerAfterAWrite(Story& s) {
  s.See("SET k v", "+OK");
  s.traffic.Hush();
  // The coordinator's first notes take that long.
  s.RunFor(7s);
  CrashEveryServer(s);
}

void AClusterRecoversByItselfOnceEveryDiskIsBack(Story& s) {
  const ServerNumber late = NumberOf(s.tablet().members[1]);
  CutThePowerAfterAWrite(s);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server != late) s.cluster.StartServer(server);
  }
  s.RunFor(8s);
  Expect(!s.HasReached("coordinator.recovered_unattended"), "it went on without a disk");
  s.faults.EndAll();
  s.Await("the recovery", [&] { return s.HasReached("coordinator.recovered_unattended"); });
  s.AwaitSettled();
  s.See("GET k", "v");
}

void ExpectToNeedAnOperator(Story& s) {
  s.faults.EndAll();
  s.RunFor(8s);
  Expect(!s.HasReached("coordinator.recovered_unattended"), "it did not wait for an operator");
  Recover(s);
  s.See("GET k", "v");
}

void AnEmptiedDiskNeedsAnOperator(Story& s) {
  const ServerNumber emptied = NumberOf(s.tablet().members[1]);
  CutThePowerAfterAWrite(s);
  s.cluster.disk(emptied)[0].files.clear();
  ExpectToNeedAnOperator(s);
}

void AnUnwatchedPowerCutNeedsAnOperator(Story& s) {
  s.RunFor(7s);
  s.faults.CrashEveryCoordinator();
  s.RunFor(12s);
  CutThePowerAfterAWrite(s);
  ExpectToNeedAnOperator(s);
}

}  // namespace

std::vector<Script> UnattendedStories() {
  const Shape disks{.disks = true};
  const Shape policy{.disks = true, .auto_recover = true};
  return {{"a-full-disk-starts-afresh", AFullDiskStartsAfresh, disks},
          {"a-full-disk-keeps-its-files-while-another-is-failing",
           AFullDiskKeepsItsFilesWhileAnotherIsFailing, disks},
          {"a-cluster-recovers-by-itself-once-every-disk-is-back",
           AClusterRecoversByItselfOnceEveryDiskIsBack, policy},
          {"an-emptied-disk-needs-an-operator", AnEmptiedDiskNeedsAnOperator, policy},
          {"an-unwatched-power-cut-needs-an-operator", AnUnwatchedPowerCutNeedsAnOperator, policy}};
}

}  // namespace gimbal::sim
