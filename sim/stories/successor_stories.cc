// A server is started again on its disk, sooner or later, and fetches only what it missed.

#include "sim/stories/order_steps.h"
#include "sim/stories/return_steps.h"

namespace gimbal::sim {
namespace {

void SwitchTheBalancer(Story& s, bool on) {
  s.Order([on](Admin& admin) { admin.SetBalancer(on, [](const auto&) {}); });
}

// Its disk has all that was written so far.
void CrashWithItsDisk(Story& s, NodeId node) {
  s.RunFor(1s);
  s.faults.CrashBeforeAWitness(s.ServerOf(node));
}

NodeId AwaitItsSeat(Story& s, ServerNumber server) {
  const auto seat = [&] { return std::ranges::find(s.tablet().members, server, NumberOf); };
  s.Await("its seat", [&] { return seat() != s.tablet().members.end() && s.tablet().IsSettled(); });
  return *seat();
}

template <size_t kMember>
void ACrashAndAStartCopyNothing(Story& s) {
  RestingData data(s);
  CrashWithItsDisk(s, s.tablet().members[kMember]);
  const Instant crashed_at = s.world.now();
  s.RunFor(100ms);
  data.ChangeOthers();
  Expect(s.world.now() - crashed_at < kSuspicion, "the failover has waited");
  s.RunFor(2s);
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  data.ExpectAllAt(s.tablet().members[kMember]);
}

void ASuccessorThatNeverComesIsNotAwaitedForLong(Story& s) {
  const RestingData data(s);
  CrashWithItsDisk(s, s.tablet().Owner());
  s.RunFor(kAbsenteeWait + 500ms);
  Expect(!data.receivers().empty(), "the repair has not begun");
}

void ATabletWithOneCopyAwaitsNoSuccessor(Story& s) {
  const RestingData data(s);
  const Nodes members = s.tablet().members;
  CrashWithItsDisk(s, members[0]);
  CrashWithItsDisk(s, members[1]);
  s.RunFor(500ms);
  Expect(data.receivers().size() == 2, "{} servers are copying", data.receivers().size());
}

void ASuccessorWithAnEmptyDiskEndsTheWait(Story& s) {
  const RestingData data(s);
  const NodeId crashed = s.tablet().Owner();
  CrashWithItsDisk(s, crashed);
  s.RunFor(100ms);
  Disk& disk = s.cluster.disk(NumberOf(crashed));
  disk = Disk(disk.size());
  s.faults.EndAll();
  s.RunFor(1s);
  Expect(!data.receivers().empty(), "the repair has not begun");
}

void ARestartWaitsForNoTimer(Story& s) {
  RestingData data(s);
  ServerProcess& server = s.ServerOf(s.tablet().Owner());
  s.faults.Terminate(server, /*to_restart=*/true);
  s.Await("the server to exit", [&] { return !server.alive(); });
  const Instant started_at = s.world.now();
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  const Duration took = s.world.now() - started_at;
  Expect(took < kReportInterval, "it took {} ms to be as it was", took / 1ms);
  data.ExpectUncopied();
}

enum class Moment { kStop, kStart, kRecall };

// It is away for a second, which is longer than a server takes that adopts its memory.
template <Moment kMoment>
void TwoCrashesInAQuickRestartCostUnder2s(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  ServerProcess& server = s.ServerOf(members[1]);
  s.faults.Terminate(server, /*to_restart=*/true);
  AwaitRemoval(s, members[1]);
  data.ChangeOthers();
  s.Await("the server to exit", [&] { return !server.alive(); });
  s.losses = Losses::kBeyondPromise;
  Instant crashed_at;
  const auto crash_if_it_is = [&](Moment now) {
    if (now != kMoment) return;
    crashed_at = s.world.now();
    for (const size_t other : {0, 2}) s.Crash(members[other]);
  };
  crash_if_it_is(Moment::kStop);
  s.RunFor(1s);
  crash_if_it_is(Moment::kStart);
  s.cluster.StartServer(NumberOf(members[1]));
  s.RunUntil([&] { return !s.tablet().returned.empty(); }, 100ms);
  crash_if_it_is(Moment::kRecall);
  s.RunFor(crashed_at + 1500ms - s.world.now());
  data.ExpectAllAt(s.tablet().Owner());
  s.See("SET after 1", "+OK");
  const Duration outage = s.world.now() - crashed_at;
  Expect(outage < kRecoveryBound, "the slot was not served for {} ms", outage / 1ms);
}

// The deletion is older than the tombstones that a disk keeps in any case.
void ALatecomerFetchesOnlyWhatItMissed(Story& s) {
  s.traffic.Hush();
  RestingData data(s);
  const NodeId crashed = std::ranges::max(s.tablet().members, {}, NumberOf);
  CrashWithItsDisk(s, crashed);
  AwaitRemoval(s, crashed);
  data.ChangeOthers();
  s.Await("the repair", [&] { return s.tablet().IsSettled(); });
  s.RunFor(3 * kHorizonAge);
  const bool shares_a_machine = s.cluster.map().SharesAMachine(s.tablet());
  SwitchTheBalancer(s, !shares_a_machine);
  s.faults.EndAll();
  const NodeId successor = AwaitItsSeat(s, NumberOf(crashed));
  SwitchTheBalancer(s, false);
  s.Saw("coordinator.seated_a_latecomer");
  Expect(!data.receivers().contains(NumberOf(crashed)), "it was sent what it had");
  data.ExpectAllAt(successor);
}

// It seems too late to be seated for its copies, and gets its tablets only as they are parted.
void AThirdMachineKeepsItsOldCopyUntilItHasANewOne(Story& s) {
  const RestingData data(s);
  const NodeId crashed = std::ranges::max(s.tablet().members, {}, NumberOf);
  CrashWithItsDisk(s, crashed);
  AwaitRemoval(s, crashed);
  s.See("SET missed 1", "+OK");
  s.Await("the repair", [&] { return s.tablet().IsSettled(); });
  s.cluster.ActiveCoordinator()->StepWallClock(2 * kChangesAreKeptFor);
  auto pulls = s.Lose<SlotPull>();
  s.faults.EndAll();
  s.RunFor(2s);
  const SlotTable& slots = s.ServerOf(crashed).loop(0).shard().tablets().slots();
  const Copy* copy = slots[Story::kSlot].copy.get();
  Expect(copy != nullptr && (copy->IsComplete() || copy->CompleteOlder() != nullptr),
         "the third machine has freed its copy");
  pulls.Lift();
  AwaitItsSeat(s, NumberOf(crashed));
}

void WithTheBalancerOffALatecomerGetsNothing(Story& s) {
  const RestingData data(s);
  const NodeId crashed = s.tablet().members[1];
  CrashWithItsDisk(s, crashed);
  AwaitRemoval(s, crashed);
  s.AwaitSettled();
  s.faults.EndAll();
  s.RunFor(2s);
  Expect(HoldsNothing(s, NumberOf(crashed)), "it was given a seat");
}

// Its old copy and the new writes are no whole copy, so the one that it replaces must keep its own.
void TwoCrashesBesideALatecomerLoseNothing(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  CrashWithItsDisk(s, members[1]);
  AwaitRemoval(s, members[1]);
  s.AwaitSettled();
  data.ChangeOthers();
  SwitchTheBalancer(s, true);
  auto pulls = s.Lose<SlotPull>();
  s.faults.EndAll();
  s.Await("its seat", [&] { return !s.tablet().returned.empty() && s.tablet().started; });
  SwitchTheBalancer(s, false);
  s.Crash(members[0]);
  s.Crash(members[2]);
  pulls.Lift();
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

}  // namespace

std::vector<Script> SuccessorStories() {
  constexpr Shape kDisks{.disks = true};
  return {
      {"an-owners-crash-and-a-start-copy-nothing", ACrashAndAStartCopyNothing<0>, kDisks},
      {"a-backups-crash-and-a-start-copy-nothing",
       ACrashAndAStartCopyNothing<1>,
       {.shards = 2, .disks = true}},
      {"a-successor-that-never-comes-is-not-awaited-for-long",
       ASuccessorThatNeverComesIsNotAwaitedForLong, kDisks},
      {"a-tablet-with-one-copy-awaits-no-successor", ATabletWithOneCopyAwaitsNoSuccessor, kDisks},
      {"a-successor-with-an-empty-disk-ends-the-wait", ASuccessorWithAnEmptyDiskEndsTheWait,
       kDisks},
      {"a-restart-waits-for-no-timer", ARestartWaitsForNoTimer, kDisks},
      {"two-crashes-as-a-restart-begins-cost-under-2-s",
       TwoCrashesInAQuickRestartCostUnder2s<Moment::kStop>,
       {.disks = true, .keeps_memory = true}},
      {"without-disks-two-crashes-as-a-restart-begins-cost-under-2-s",
       TwoCrashesInAQuickRestartCostUnder2s<Moment::kStop>,
       {.keeps_memory = true}},
      {"two-crashes-as-a-restart-ends-cost-under-2-s",
       TwoCrashesInAQuickRestartCostUnder2s<Moment::kStart>, kDisks},
      {"two-crashes-at-a-recall-cost-under-2-s",
       TwoCrashesInAQuickRestartCostUnder2s<Moment::kRecall>,
       {.keeps_memory = true}},
      {"a-restart-from-memory-waits-for-no-timer", ARestartWaitsForNoTimer, {.keeps_memory = true}},
      {"a-latecomer-fetches-only-what-it-missed", ALatecomerFetchesOnlyWhatItMissed, kDisks},
      {"a-latecomer-in-a-zone-fetches-only-what-it-missed",
       ALatecomerFetchesOnlyWhatItMissed,
       {.shards = 2, .zones = 3, .disks = true}},
      {"a-third-machines-latecomer-fetches-only-what-it-missed",
       ALatecomerFetchesOnlyWhatItMissed,
       {.servers = 11, .servers_per_machine = 5, .disks = true}},
      {"a-third-machine-keeps-its-old-copy-until-it-has-a-new-one",
       AThirdMachineKeepsItsOldCopyUntilItHasANewOne,
       {.servers = 11, .servers_per_machine = 5, .disks = true}},
      {"with-the-balancer-off-a-latecomer-gets-nothing", WithTheBalancerOffALatecomerGetsNothing,
       kDisks},
      {"two-crashes-beside-a-latecomer-lose-nothing", TwoCrashesBesideALatecomerLoseNothing,
       kDisks}};
}

}  // namespace gimbal::sim
