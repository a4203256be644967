// A sweep leaves out keys that are rewritten meanwhile, and then the power goes.

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

// The new backup's pull leaves k out, and it never hears that the entry for k has committed. Its
// disk is the only one that has the new epoch.
void AKeyRewrittenDuringAFillOutlivesALossOfPower(Story& s) {
  s.See("SET k value", "+OK");
  LetTheDisksCatchUp(s);
  const Tablet before = s.tablet();
  SetHealthOfMembersDisks(s, FakeFolder::Health::kFailing);
  auto bulk = s.Lose<SlotPull>();
  s.Crash(before.members[2]);
  s.AwaitEpochAfter(before.epoch);
  s.See("SET k value", "+OK");
  auto commits = s.Lose<Append>(To(s.tablet().filling.front()));
  bulk.Lift();
  s.RunFor(4s);
  CrashEveryServer(s);
  commits.Lift();
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  Recover(s);
  s.See("GET k", "value");
}

// The same, but the new backup has been replaced without knowing it, and so never gets that entry.
void AKeyRewrittenBehindAReplacedFillerOutlivesALossOfPower(Story& s) {
  s.See("SET k value", "+OK");
  LetTheDisksCatchUp(s);
  const Tablet before = s.tablet();
  SetHealthOfMembersDisks(s, FakeFolder::Health::kFailing);
  auto bulk = s.Lose<SlotPull>();
  s.Crash(before.members[2]);
  s.AwaitEpochAfter(before.epoch);
  const NodeId filler = s.tablet().filling.front();
  s.RunFor(1s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kFailing);
  SetHealth(s.cluster.disk(NumberOf(filler)), FakeFolder::Health::kSound);
  {
    const auto maps = s.Lose<MapUpdate>(To(filler));
    const auto seals = s.Lose<Seal>(To(filler));
    const auto answers = s.Lose<Pong>(From(filler));
    s.Await("the filler to be replaced",
            [&] { return s.tablet().started && !Includes(s.tablet().members, filler); });
    s.See("SET k value", "+OK");
    bulk.Lift();
    size_t pulls = 0;
    const auto count = s.Watch<SlotPull>(
        [&](const Envelope& envelope, const SlotPull&) { pulls += envelope.from == filler; });
    s.RunFor(4s);
    Expect(pulls < 10'000, "the filler has asked {} times for what it cannot use", pulls);
    CrashEveryServer(s);
  }
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  // No disk has the last seconds.
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "value");
}

}  // namespace

std::vector<Script> RewriteStories() {
  std::vector<Script> scripts{{"a-key-rewritten-during-a-fill-outlives-a-loss-of-power",
                               AKeyRewrittenDuringAFillOutlivesALossOfPower},
                              {"a-key-rewritten-behind-a-replaced-filler-outlives-a-loss-of-power",
                               AKeyRewrittenBehindAReplacedFillerOutlivesALossOfPower}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
