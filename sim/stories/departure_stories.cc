// Servers that get SIGTERM. Faults::Terminate() itself fails the run if a needed copy leaves.

#include <algorithm>

#include "sim/stories/disk_steps.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

void AwaitExit(Story& s, const ServerProcess& server) {
  s.Await("the server to exit", [&] { return !server.alive(); });
}

void LeaversStayUntilTheirCopiesAreMade(Story& s) {
  s.See("SET k precious", "+OK");
  const Nodes leavers = s.tablet().members;
  auto stalled = s.Lose<SlotChunk>();
  for (const NodeId leaver : leavers) s.faults.Terminate(s.ServerOf(leaver));
  s.RunFor(20s);
  Expect(std::ranges::find_first_of(s.tablet().members, leavers) == s.tablet().members.end(),
         "the tablet was not handed over");
  stalled.Lift();
  for (const NodeId leaver : leavers) AwaitExit(s, s.ServerOf(leaver));
  s.See("GET k", "precious");
}

void ALeaverRedirectsAQuietClient(Story& s) {
  const NodeId leaver = s.tablet().Owner();
  Client quiet(s.world, s.cluster);
  s.See(Story::SendOn(quiet, leaver, Story::Parse("SET k v")), "+OK");
  s.faults.Terminate(s.ServerOf(leaver));
  s.Await("the handover", [&] { return s.tablet().Owner() != leaver; });
  s.RunFor(4s);
  Expect(s.ServerOf(leaver).alive(), "the server left a client that had not heard");
  s.See(Story::SendOn(quiet, leaver, Story::Parse("GET k")), "-MOVED");
  AwaitExit(s, s.ServerOf(leaver));
}

void ThreeLeaversAtOnceCostTheirTabletLittle(Story& s) {
  s.OrderMove({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .way = Way::kCopyFirst});
  for (const NodeId leaver : Nodes(s.tablet().members)) s.faults.Terminate(s.ServerOf(leaver));
  const Duration outage = s.WatchFor(3s);
  Expect(outage < 1s, "writes stopped for {} ms", outage / 1ms);
  s.Await("them to exit", [&] { return !s.faults.AnyLeaving(); });
}

// It has been declared down, and yet nobody else has the tablet.
void ALeaverThatIsDownKeepsTheLastCopy(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k precious", "+OK");
  const Nodes members = s.tablet().members;
  const ServerProcess& last = s.ServerOf(members[0]);
  auto unheard = s.Lose<Report>(From(members[0]));
  s.Crash(members[1]);
  s.Crash(members[2]);
  auto unanswered = s.Lose<Pong>(From(members[0]));
  s.Await("it to learn that it is down",
          [&] { return !s.cluster.ShardOf(members[0]).map().IsLive(members[0].server); });
  s.faults.Terminate(s.ServerOf(members[0]));
  // Longer than it would stay for its clients alone.
  s.RunFor(8s);
  unheard.Lift();
  unanswered.Lift();
  AwaitExit(s, last);
  s.See("GET k", "precious");
}

void WithoutDisksNoServerLeavesAStoppingCluster(Story& s) {
  s.See("SET k precious", "+OK");
  for (ServerProcess& server : s.cluster.servers()) s.faults.Terminate(server);
  s.RunFor(20s);
  s.See("GET k", "precious");

  // The operator restarts them by force. Once three are back, the rest can hand over.
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.HasBeenTerminated()) s.faults.Crash(server);
    s.faults.EndAll();
    s.AwaitSettled();
  }
  s.Await("the last one to exit", [&] { return !s.faults.AnyLeaving(); });
}

void WithDisksAWholeClusterStopsOnSigterm(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k precious", "+OK");
  for (ServerProcess& server : s.cluster.servers()) s.faults.Terminate(server);
  s.Await("every server to exit", [&] { return !s.faults.AnyLeaving(); });
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "precious");
}

// Two crashes leave three others, of which an operator is draining one.
template <bool kHasHandedOver>
void ALeaverCountsAServerThatIsDraining(Story& s) {
  s.See("SET k precious", "+OK");
  while (std::ranges::count_if(s.cluster.servers(), &ServerProcess::running) > 6) {
    s.faults.Crash(s.cluster.server(s.Outsider()));
    s.AwaitSettled();
  }
  const Nodes members = s.tablet().members;
  const ServerProcess& leaver = s.ServerOf(members[0]);
  s.Drain(s.Outsider());
  auto pulls = s.Lose<SlotPull>();
  if (kHasHandedOver) {
    s.faults.Terminate(s.ServerOf(members[0]));
    s.AwaitEpochAfter(s.tablet().epoch);
  }
  s.Crash(members[1]);
  s.Crash(members[2]);
  s.RunFor(1500ms);
  s.faults.Terminate(s.ServerOf(members[0]));
  s.RunFor(1s);
  pulls.Lift();
  AwaitExit(s, leaver);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET k", "precious");
}

// No coordinator answers the server, so it stops to save its copies. Just then its disk fails.
void FailTheDiskOfALeaver(Story& s, NodeId leaver) {
  s.losses = Losses::kBeyondPromise;
  s.faults.CrashEveryCoordinator();
  s.RunFor(100ms);
  s.faults.Terminate(s.ServerOf(leaver));
  s.RunFor(1s);
  SetHealth(s.cluster.disk(NumberOf(leaver)), FakeFolder::Health::kHung);
  s.Await("it to stop serving", [&] { return s.cluster.ShardOf(leaver).stopped(); });
  SetHealth(s.cluster.disk(NumberOf(leaver)), FakeFolder::Health::kFailing);
}

void ALeaverStaysUntilItsDiskHasTheLastCopy(Story& s) {
  s.See("SET k precious", "+OK");
  const Nodes members = s.tablet().members;
  const ServerProcess& leaver = s.ServerOf(members[0]);
  FailTheDiskOfALeaver(s, members[0]);
  s.Crash(members[1]);
  s.Crash(members[2]);
  s.RunFor(10s);
  SetHealth(s.cluster.disk(NumberOf(members[0])), FakeFolder::Health::kSound);
  AwaitExit(s, leaver);
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "precious");
}

// Its disk is never mended.
void ALeaverThatCannotSaveHandsOnTheLastCopy(Story& s) {
  s.See("SET k precious", "+OK");
  const Nodes members = s.tablet().members;
  const ServerProcess& leaver = s.ServerOf(members[0]);
  FailTheDiskOfALeaver(s, members[0]);
  s.Crash(members[1]);
  s.Crash(members[2]);
  s.faults.EndAll();
  AwaitExit(s, leaver);
  s.See("GET k", "precious");
  SetHealth(s.cluster.disk(NumberOf(members[0])), FakeFolder::Health::kSound);
}

void ALeaverThatCannotSaveExitsOnceItIsReplaced(Story& s) {
  s.See("SET k precious", "+OK");
  const NodeId owner = s.tablet().Owner();
  const ServerProcess& leaver = s.ServerOf(owner);
  FailTheDiskOfALeaver(s, owner);
  s.RunFor(10s);
  Expect(leaver.alive(), "it exited with a copy that is needed");
  s.faults.EndAll();
  AwaitExit(s, leaver);
  s.See("GET k", "precious");
  SetHealth(s.cluster.disk(NumberOf(owner)), FakeFolder::Health::kSound);
}

// The other servers come back, and must not wait for it for ever.
void AServerThatCannotSaveInAShutdownStaysUntilItIsReplaced(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k precious", "+OK");
  s.traffic.Hush();
  s.RunFor(2s);
  const NodeId owner = s.tablet().Owner();
  const auto may_exit = [&] {
    const std::optional<Departure>& departure = s.cluster.ShardOf(owner).departure();
    return !departure || departure->MayExit();
  };
  SetHealth(s.cluster.disk(NumberOf(owner)), FakeFolder::Health::kFailing);
  const absl::Status told = s.Insist([](Admin& admin, auto done) { admin.ShutDown(false, done); });
  Expect(told.ok(), "the shutdown was refused: {}", told.ToString());
  s.RunFor(5s);
  Expect(!may_exit(), "it would exit with a copy that is needed");
  for (ServerProcess& server : s.cluster.servers()) {
    if (&server != &s.ServerOf(owner)) s.faults.Crash(server);
  }
  s.faults.EndAll();
  s.RunFor(30s);
  s.Await("it to be replaced", may_exit);
  s.Crash(owner);
  SetHealth(s.cluster.disk(NumberOf(owner)), FakeFolder::Health::kSound);
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "precious");
}

void HeirsWithoutAMapStayUntilTheyHaveSaved(Story& s) {
  s.See("SET k kept", "+OK");
  ShutDown(s);
  auto maps = s.Lose<MapUpdate>();
  s.faults.EndAll();
  s.RunFor(200ms);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kFailing);
  for (ServerProcess& server : s.cluster.servers()) s.faults.Terminate(server);
  s.RunFor(10s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.Await("the servers to exit",
          [&] { return std::ranges::none_of(s.cluster.servers(), &ServerProcess::alive); });
  maps.Lift();
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

void ACappedMoveDoesNotHoldALeaver(Story& s) {
  s.See(fmt::format("SET k {}", std::string(100'000, 'x')), "+OK");
  const NodeId source = s.tablet().Owner();
  const Epoch epoch = s.tablet().epoch;
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .rate_max = 100});
  s.AwaitEpochAfter(epoch);
  s.faults.Terminate(s.ServerOf(source));
  AwaitExit(s, s.ServerOf(source));
}

// It may have exited already. An epoch with it and two servers that then fail could never be
// sealed.
void ALeaverIsNotRecruited(Story& s) {
  const Nodes members = s.tablet().members;
  const ServerNumber leaver = s.Outsider();
  const auto stalled = s.Lose<SlotChunk>();
  s.faults.Terminate(s.cluster.server(leaver));
  s.RunFor(100ms);
  // The coordinator does not hear the other candidates, which would make the leaver its first
  // choice.
  auto unheard = s.Lose<Report>([&](const Envelope& envelope) {
    return NumberOf(envelope.from) != leaver && !Includes(members, envelope.from);
  });
  s.RunFor(400ms);
  const Epoch epoch = s.tablet().epoch;
  s.Crash(members[2]);
  const auto is_seated = [&] {
    return std::ranges::any_of(s.cluster.map().tablets(), [&](const Tablet& tablet) {
      return std::ranges::count(tablet.members, leaver, NumberOf) > 0;
    });
  };
  s.RunUntil([&] { return s.tablet().epoch > epoch; }, 5s);
  Expect(s.tablet().epoch > epoch && !is_seated(), "the leaver was recruited, or nobody was");
  unheard.Lift();
  s.See("SET k v", "+OK");
}

// The operator goes on as soon as the probe passes. Copying takes far longer than a restart.
void RollingByTheProbeLosesNothing(Story& s) {
  s.See("SET k precious", "+OK");
  for (const NodeId member : Nodes(s.tablet().members)) {
    auto stalled = s.Lose<SlotChunk>();
    s.faults.Terminate(s.ServerOf(member));
    s.RunFor(100ms);
    s.Crash(member);
    s.cluster.StartServer(NumberOf(member));
    if (s.RunUntil([&] { return s.ServerOf(member).IsReady(); }, 3s)) continue;
    stalled.Lift();
    s.Await("the probe to pass", [&] { return s.ServerOf(member).IsReady(); });
  }
  s.AwaitSettled();
  s.See("GET k", "precious");
}

// The backups' disks lack the last write, and they have pulled nothing.
void AShutdownInARecoveryNeedsNoOperator(Story& s) {
  LetTheDisksCatchUp(s);
  for (const NodeId backup : {s.tablet().members[1], s.tablet().members[2]}) {
    SetHealth(s.cluster.disk(NumberOf(backup)), FakeFolder::Health::kHung);
  }
  s.See("SET k kept", "+OK");
  s.RunFor(1s);
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  auto bulk = s.Lose<SlotPull>();
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.Recover();
  s.RunFor(s.world.random.OneOf<Duration>({0ms, 500ms, 4500ms}));
  Expect(s.tablet().IsRecovering(), "the recovery has ended");
  ShutDown(s);
  bulk.Lift();
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

}  // namespace

std::vector<Script> DepartureStories() {
  return {
      {"a-shutdown-in-a-recovery-needs-no-operator",
       AShutdownInARecoveryNeedsNoOperator,
       {.disks = true}},
      {"leavers-stay-until-their-copies-are-made", LeaversStayUntilTheirCopiesAreMade},
      {"a-leaver-redirects-a-quiet-client", ALeaverRedirectsAQuietClient},
      {"a-leaver-that-is-down-keeps-the-last-copy", ALeaverThatIsDownKeepsTheLastCopy},
      {"without-disks-no-server-leaves-a-stopping-cluster",
       WithoutDisksNoServerLeavesAStoppingCluster},
      {"with-disks-a-whole-cluster-stops-on-sigterm",
       WithDisksAWholeClusterStopsOnSigterm,
       {.disks = true}},
      {"a-leaver-that-cannot-save-hands-on-the-last-copy",
       ALeaverThatCannotSaveHandsOnTheLastCopy,
       {.disks = true}},
      {"a-leaver-stays-until-its-disk-has-the-last-copy",
       ALeaverStaysUntilItsDiskHasTheLastCopy,
       {.disks = true}},
      {"a-leaver-that-cannot-save-exits-once-it-is-replaced",
       ALeaverThatCannotSaveExitsOnceItIsReplaced,
       {.disks = true}},
      {"a-server-that-cannot-save-in-a-shutdown-stays-until-it-is-replaced",
       AServerThatCannotSaveInAShutdownStaysUntilItIsReplaced,
       {.disks = true}},
      {"heirs-without-a-map-stay-until-they-have-saved",
       HeirsWithoutAMapStayUntilTheyHaveSaved,
       {.disks = true}},
      {"a-leaving-donor-counts-a-server-that-is-draining",
       ALeaverCountsAServerThatIsDraining<true>,
       {.disks = true}},
      {"a-leaver-hands-over-to-a-server-that-is-draining",
       ALeaverCountsAServerThatIsDraining<false>,
       {.disks = true}},
      {"a-capped-move-does-not-hold-a-leaver", ACappedMoveDoesNotHoldALeaver},
      {"three-leavers-at-once-cost-their-tablet-little", ThreeLeaversAtOnceCostTheirTabletLittle},
      {"a-leaver-is-not-recruited", ALeaverIsNotRecruited},
      {"rolling-by-the-probe-loses-nothing", RollingByTheProbeLosesNothing}};
}

}  // namespace gimbal::sim
