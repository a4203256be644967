// What a recovery makes of copies that do not join up.

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

constexpr Shape kDisks{.disks = true};

void SetBoth(Story& s, const std::string& first, const std::string& second, const char* value) {
  const Command command{"MSET", KeyIn(Story::kSlot, first), value, KeyIn(Story::kSlot, second),
                        value};
  s.See(s.console.Send(command), "+OK");
}

void CutPower(Story& s) {
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
}

// The old members' disks lack the second write, and the new members' have only the third.
template <bool kNewBackups>
void APowerCutEarlyInAMoveLeavesAStateThatWas(Story& s) {
  SetBoth(s, "a", "b", "first");
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetBoth(s, "a", "b", "second");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), kNewBackups);
  SetBoth(s, "a", "c", "third");
  const int64_t version = IntegerIn(s.Do("SETV k lost"));
  s.RunFor(400ms);
  CutPower(s);
  bulk.Lift();
  Recover(s);
  s.See("GET a", "first");
  s.See("GET b", "first");
  s.See("GET c", Story::kNil);
  Expect(IntegerIn(s.Do("SETV k new")) > version, "a version fell");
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
  return {{"a-gap-early-in-a-move-leaves-a-state-that-was",
           APowerCutEarlyInAMoveLeavesAStateThatWas<false>, kDisks},
          {"a-gap-before-new-backups-leaves-a-state-that-was",
           APowerCutEarlyInAMoveLeavesAStateThatWas<true>, kDisks},
          {"a-gap-is-not-seen-in-a-missed-commit", ADonorThatMissedTheLastCommitShowsNoGap, kDisks},
          {"a-gap-that-was-accepted-costs-nothing-more",
           AGapThatWasAcceptedCostsNothingInTheNextRecovery, kDisks}};
}

}  // namespace gimbal::sim
