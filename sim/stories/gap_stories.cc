// What a recovery makes of copies that do not join up.

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

constexpr Shape kDisks{.disks = true};

void CutPower(Story& s) {
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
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
  auto records = s.Lose<SlotChunk>([](const Envelope& e) {
    return std::ranges::any_of(e.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot && !part.records.empty();
    });
  });
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET k", "old");
  CutPower(s);
  records.Lift();
  Recover(s);
  s.See("GET k", "old");
  s.See("GET later", "kept");
}

}  // namespace

std::vector<Script> GapStories() {
  return {{"a-gap-does-not-cost-a-sound-disks-writes", ASoundDisksWritesAboveAGapAreKept, kDisks},
          {"a-gap-is-not-seen-in-a-missed-commit", ADonorThatMissedTheLastCommitShowsNoGap, kDisks},
          {"a-gap-that-was-accepted-costs-nothing-more",
           AGapThatWasAcceptedCostsNothingInTheNextRecovery, kDisks}};
}

}  // namespace gimbal::sim
