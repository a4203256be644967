// A server is slow, keeps stalling or is restarted, and gets its seats back without a copy.

#include "sim/stories/return_steps.h"

namespace gimbal::sim {
namespace {

void MakeLimp(Story& s, NodeId member) {
  s.faults.Slow(NumberOf(member), 20ms);
  AwaitRemoval(s, member);
}

void Stall(Story& s, NodeId node) {
  s.Pause(node);
  s.RunFor(1200ms);
  s.ServerOf(node).Resume();
}

template <size_t kMember>
void ASlowSpellCopiesNothing(Story& s) {
  RestingData data(s);
  const NodeId slow = s.tablet().members[kMember];
  MakeLimp(s, slow);
  data.ChangeOthers();
  s.RunFor(2s);
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  data.ExpectAllAt(slow);
  ExpectNoErrorsYet(s);
}

void TwoSlowMembersCopyNothing(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  s.faults.Starve(s.ServerOf(members[0]), 90ms, 10ms);
  s.faults.Starve(s.ServerOf(members[1]), 90ms, 10ms);
  s.Await("two stand-ins", [&] { return s.tablet().stand_ins.size() == 2; });
  data.ChangeOthers();
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  data.ExpectAllAt(members[1]);
}

template <size_t kStalled>
void AStallBesideALimpCopiesNothing(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  MakeLimp(s, members[1]);
  s.world.network.Heal();
  s.RunFor(4s);
  Stall(s, members[kStalled]);
  data.ChangeOthers();
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  data.ExpectAllAt(members[kStalled]);
}

void AStandInAndItsAbsenteeOutliveTwoCrashes(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  MakeLimp(s, members[1]);
  data.ChangeOthers();
  s.Crash(members[0]);
  s.Crash(members[2]);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

// But not beside one that is down, whose tablets have only two copies.
void ANewServerIsReadyBesideASlowOne(Story& s) {
  constexpr ServerNumber kSpare = 9;
  const RestingData data(s);
  const NodeId slow = s.tablet().members[1];
  const auto start_an_outsider = [&]() -> ServerProcess& {
    s.cluster.StartServer(kSpare);
    s.RunFor(1s);
    return s.cluster.server(kSpare);
  };
  MakeLimp(s, slow);
  Expect(start_an_outsider().IsReady(), "a slow server keeps it from being ready");
  Expect(!s.tablet().stand_ins.empty(), "the slow server has no stand-in");
  s.faults.Crash(s.cluster.server(kSpare));
  s.Crash(slow);
  s.RunFor(1s);
  Expect(!start_an_outsider().IsReady(), "it is ready though a copy is lost");
}

void AStandInCopiesOnceItsAbsenteeIsGone(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  MakeLimp(s, members[1]);
  data.ChangeOthers();
  s.Crash(members[1]);
  s.RunFor(kAbsenteeWait + kRecoveryBound);
  s.Crash(members[0]);
  s.Crash(members[2]);
  s.RunFor(kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

void OwnershipGoesBackDespiteASlowPeriod(Story& s) {
  RestingData data(s);
  const NodeId owner = s.tablet().Owner();
  auto pulls = s.Lose<SlotPull>(From(owner));
  s.Pause(owner);
  AwaitRemoval(s, owner);
  data.ChangeOthers();
  s.ServerOf(owner).Resume();
  s.Await("its return", [&] { return Includes(s.tablet().members, owner); });
  s.faults.Slow(NumberOf(owner), 20ms);
  s.RunFor(1s);
  pulls.Lift();
  s.Await("it to catch up", [&] { return s.tablet().IsSettled(); });
  Expect(s.tablet().Owner() == owner, "the tablet is at rest under another owner");
}

void ARelapseMeansAWaitAndNoCopy(Story& s) {
  RestingData data(s);
  const NodeId away = s.tablet().members[1];
  Stall(s, away);
  data.AwaitTheFirstLayout();
  for (const Duration wait : {3500ms, 7500ms}) {
    Stall(s, away);
    Expect(!s.RunUntil([&] { return Includes(s.tablet().members, away); }, wait), "it is back");
    data.AwaitTheFirstLayout();
  }
  data.ExpectUncopied();
}

void AServerThatKeepsRelapsingIsGivenUp(Story& s) {
  const NodeId away = s.tablet().members[1];
  for (int stalls = 0; Includes(s.tablet().members, away); ++stalls) {
    Expect(stalls < 4, "it is recalled again and again");
    Stall(s, away);
    s.AwaitSettled();
  }
  s.Saw("coordinator.gave_up_an_absentee");
}

// One of its peers catches up for as long as the drain lasts.
void ADrainEndsBesideARepair(Story& s) {
  const RestingData data(s);
  const NodeId away = s.tablet().members[1];
  const ServerNumber drained = NumberOf(s.tablet().members[2]);
  const auto pulls = s.Lose<SlotPull>(From(away));
  s.Pause(away);
  AwaitRemoval(s, away);
  s.See("SET missed 1", "+OK");
  s.ServerOf(away).Resume();
  s.Await("its return", [&] { return Includes(s.tablet().members, away); });
  s.Drain(drained);
  s.Await(
      "the drain to take every tablet that is not under repair",
      [&] {
        return std::ranges::none_of(s.cluster.map().tablets(), [&](const Tablet& tablet) {
          return std::ranges::count(tablet.members, drained, NumberOf) > 0 &&
                 !Includes(tablet.filling, away);
        });
      },
      10s);
  Expect(Includes(s.tablet().filling, away), "the repair has ended");
}

template <size_t kMember>
void ACrashedServerComesBackFromItsDisk(Story& s) {
  RestingData data(s);
  const NodeId crashed = s.tablet().members[kMember];
  s.RunFor(1s);
  const auto slow_repair = s.Lose<SlotPull>(
      [&](const Envelope& envelope) { return NumberOf(envelope.from) != NumberOf(crashed); });
  s.faults.CrashBeforeAWitness(s.ServerOf(crashed));
  AwaitRemoval(s, crashed);
  data.ChangeOthers();
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  s.Saw("coordinator.recalled_a_successor");
  data.ExpectUncopied();
  data.ExpectAllAt(s.tablet().members[kMember]);
}

// A simulated disk loads at once, so this speaks for a process whose disk takes that long.
void CrashAndKeepLoading(Story& s, NodeId crashed, Duration length) {
  const ServerInfo& info = s.ServerOf(crashed).info();
  const NodeId speaker{s.cluster.server(s.Outsider()).info().id};
  const auto speak = [&] {
    for (size_t number = 0; number < s.cluster.shape().coordinators; ++number) {
      s.world.network.Send(speaker, NodeId::Coordinator(number), LoadNotice{info.name});
    }
    s.RunFor(100ms);
  };
  // So little data would be repaired before a notice that came after the crash.
  speak();
  s.faults.CrashBeforeAWitness(s.ServerOf(crashed));
  for (const Instant end = s.world.now() + length; s.world.now() < end;) speak();
}

void ARepairWaitsWhileADiskIsLoaded(Story& s) {
  RestingData data(s);
  s.RunFor(1s);
  CrashAndKeepLoading(s, s.tablet().Owner(), 5s);
  data.ChangeOthers();
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  data.ExpectAllAt(s.tablet().Owner());
}

template <int kSeconds>
void ALoadThatNeverEndsIsRepaired(Story& s) {
  s.traffic.Hush();
  RestingData data(s);
  const Nodes members = s.tablet().members;
  CrashAndKeepLoading(s, members[1], kSeconds * 1s);
  if (kSeconds == 1) s.RunFor(kRecoveryBound);
  data.ChangeOthers();
  s.Crash(members[0]);
  s.Crash(members[2]);
  s.RunFor(kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

void ManyChangesNeedNoWholeCopy(Story& s) {
  RestingData data(s);
  const NodeId slow = s.tablet().members[1];
  MakeLimp(s, slow);
  s.faults.EndAll();
  data.ChangeOthers();
  for (int i = 0; i < 30; ++i) s.See(fmt::format("SET large-{} {:0100000}", i, i), "+OK");
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  data.ExpectAllAt(slow);
}

}  // namespace

std::vector<Script> StandInStories() {
  constexpr Shape kDisks{.disks = true};
  return {
      {"an-owners-slow-spell-copies-nothing", ASlowSpellCopiesNothing<0>},
      {"a-backups-slow-spell-copies-nothing", ASlowSpellCopiesNothing<1>, kDisks},
      {"two-slow-members-copy-nothing", TwoSlowMembersCopyNothing},
      {"a-limping-server-that-stalls-copies-nothing", AStallBesideALimpCopiesNothing<1>},
      {"a-stall-beside-a-limp-copies-nothing", AStallBesideALimpCopiesNothing<2>},
      {"a-stand-in-and-its-absentee-outlive-two-crashes", AStandInAndItsAbsenteeOutliveTwoCrashes},
      {"a-new-server-is-ready-beside-a-slow-one",
       ANewServerIsReadyBesideASlowOne,
       {.spare_servers = 1}},
      {"a-stand-in-copies-once-its-absentee-is-gone", AStandInCopiesOnceItsAbsenteeIsGone},
      {"ownership-goes-back-despite-a-slow-period", OwnershipGoesBackDespiteASlowPeriod},
      {"a-relapse-means-a-wait-and-no-copy", ARelapseMeansAWaitAndNoCopy},
      {"a-server-that-keeps-relapsing-is-given-up", AServerThatKeepsRelapsingIsGivenUp},
      {"a-drain-ends-beside-a-repair", ADrainEndsBesideARepair, {.tablets_per_shard = 4}},
      {"a-crashed-owner-comes-back-from-its-disk", ACrashedServerComesBackFromItsDisk<0>, kDisks},
      {"a-crashed-backup-comes-back-from-its-disk",
       ACrashedServerComesBackFromItsDisk<1>,
       {.shards = 2, .disks = true}},
      {"a-repair-waits-while-a-disk-is-loaded", ARepairWaitsWhileADiskIsLoaded, kDisks},
      {"a-load-that-breaks-off-is-repaired", ALoadThatNeverEndsIsRepaired<1>},
      {"a-load-that-never-ends-is-repaired", ALoadThatNeverEndsIsRepaired<32>},
      {"many-changes-need-no-whole-copy", ManyChangesNeedNoWholeCopy, {.chunk_bytes = 32 * 1024}}};
}

}  // namespace gimbal::sim
