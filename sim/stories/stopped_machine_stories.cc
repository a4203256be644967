// Three machines, of which the third is told to stop. It has servers 8 and 9.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr ServerNumber kThird[] = {8, 9};

bool AllAreOnThreeMachines(Story& s) {
  const ClusterMap& map = s.cluster.map();
  return std::ranges::all_of(map.tablets(), [&](const Tablet& tablet) {
    return tablet.IsSettled() && map.IsOnThreeMachines(tablet);
  });
}

// With their disks. The servers are replaced at once, since the third machine has too few to serve.
void LoseServersBefore(Story& s, ServerNumber end) {
  s.losses = Losses::kBeyondPromise;
  for (ServerNumber number = 0; number < end; ++number) {
    s.faults.Crash(s.cluster.server(number));
    s.cluster.disk(number) = Disk(s.cluster.disk(number).size());
  }
  s.faults.EndAll();
}

void ExpectWritesToOutliveTwoMachines(Story& s) {
  s.See("SET new kept", "+OK");
  LoseServersBefore(s, kThird[0]);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET old", "kept");
  s.See("GET new", "kept");
}

ServerProcess& HolderOnTheThird(Story& s) {
  return s.ServerOf(std::ranges::max(s.tablet().members, {}, NumberOf));
}

ServerProcess& NeighbourOf(Story& s, const ServerProcess& server) {
  return s.cluster.server(kThird[0] + kThird[1] - server.host());
}

void AMachineWithoutDisksStaysThoughItIsToldToStop(Story& s) {
  s.See("SET old kept", "+OK");
  for (const ServerNumber number : kThird) s.faults.Terminate(s.cluster.server(number));
  s.RunFor(3s);
  ExpectNoErrorsYet(s);
  ExpectWritesToOutliveTwoMachines(s);
  s.Saw("coordinator.leaver_has_no_heir");
}

void ALeaverWithoutAnHeirExitsOnceItHasOne(Story& s) {
  ServerProcess& leaver = HolderOnTheThird(s);
  s.faults.Crash(NeighbourOf(s, leaver));
  s.AwaitSettled();
  s.faults.Terminate(leaver);
  s.RunFor(20s);
  Expect(
      leaver.alive() && leaver.loop(0).shard().departure()->stage() == Departure::Stage::kLacksHeir,
      "it does not say why it stays");
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    Expect(NumberOf(tablet.Owner()) != leaver.host(), "it still owns a tablet");
  }
  s.faults.EndAll();
  s.Await("the server to exit", [&] { return !leaver.alive(); });
  Expect(AllAreOnThreeMachines(s), "a tablet has left the third machine");
}

// Its absence is one crash, and the loss of the first machine is the other.
template <bool kToRestart>
void AStoppedMachineSavesItsCopiesAndCountsAsOneCrash(Story& s) {
  s.See("SET old kept", "+OK");
  for (const ServerNumber number : kThird) s.faults.Terminate(s.cluster.server(number), kToRestart);
  const auto has_stopped = [&](ServerNumber number) { return s.cluster.server(number).MayStop(); };
  const auto has_left_it = [&](const Tablet& tablet) {
    return s.cluster.map().CountMachines(tablet.members) < kCopies;
  };
  const auto any_stops = [&] { return std::ranges::any_of(kThird, has_stopped); };
  Expect(s.RunUntil(any_stops, 5s), "no server stops");
  Expect(std::ranges::none_of(s.cluster.map().tablets(), has_left_it),
         "a tablet has left the third machine while its servers ran");
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.Await("the servers to exit",
          [&] { return !s.cluster.server(8).alive() && !s.cluster.server(9).alive(); });
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("SET new kept", "+OK");
  LoseServersBefore(s, 4);
  s.Await("the copies to be apart",
          [&] { return s.cluster.IsSettled() && AllAreOnThreeMachines(s); });
  s.See("GET old", "kept");
  s.See("GET new", "kept");
}

void AServerThatStopsAfterAMendedLinkLeavesItsCopiesToItsNeighbour(Story& s) {
  for (ServerNumber one = 0; one < 4; ++one) {
    for (const ServerNumber other : kThird) s.faults.Cut(one, other);
  }
  s.RunFor(2s);
  s.faults.EndAll();
  s.RunFor(1s);
  s.See("SET old kept", "+OK");
  ServerProcess& leaver = HolderOnTheThird(s);
  s.faults.Terminate(leaver);
  s.RunFor(2s);
  Expect(&HolderOnTheThird(s) != &leaver && AllAreOnThreeMachines(s), "its neighbour is no heir");
  s.Await("the server to exit", [&] { return !leaver.alive(); });
  ExpectWritesToOutliveTwoMachines(s);
}

void ALeaverWhoseHeirCrashesGetsItsSeatBack(Story& s) {
  ServerProcess& leaver = HolderOnTheThird(s);
  {
    const Obstacle no_copy = s.Lose<SlotPull>();
    s.faults.Terminate(leaver);
    s.AwaitEpochAfter(s.tablet().epoch);
    s.faults.Crash(NeighbourOf(s, leaver));
  }
  s.RunFor(5s);
  // The neighbour's own tablets have had a crash, and are on two machines.
  Expect(leaver.alive() && s.tablet().IsSettled() && s.cluster.map().IsOnThreeMachines(s.tablet()),
         "the third machine's copy has been freed");
  s.Saw("coordinator.kept_a_machine");
  s.faults.EndAll();
  s.Await("the server to exit", [&] { return !leaver.alive(); });
}

void CutTheFirstTwoMachinesApart(Story& s) {
  for (ServerNumber one = 0; one < 4; ++one) {
    for (ServerNumber other = 4; other < 8; ++other) s.faults.Cut(one, other);
  }
}

// Either end has the three servers that a tablet needs, so it could go on there alone.
template <bool kHubReturns>
void ACutBesideAStoppedMachineLeavesBothEndsTheirCopies(Story& s) {
  s.See("SET old kept", "+OK");
  for (const ServerNumber number : kThird) s.faults.Terminate(s.cluster.server(number));
  s.Await("the servers to exit",
          [&] { return !s.cluster.server(8).alive() && !s.cluster.server(9).alive(); });
  s.AwaitSettled();
  CutTheFirstTwoMachinesApart(s);
  s.RunFor(3s);
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    Expect(s.cluster.map().CountMachines(tablet.members) == 2, "a tablet is on one machine");
  }
  if (kHubReturns) {
    for (const ServerNumber number : kThird) s.cluster.StartServer(number);
  } else {
    for (ServerNumber number = 0; number < 4; ++number) s.faults.Crash(s.cluster.server(number));
  }
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET old", "kept");
}

void AHubsMachineThatIsToldToStopStaysTheHub(Story& s) {
  s.See("SET old kept", "+OK");
  CutTheFirstTwoMachinesApart(s);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  for (const ServerNumber number : kThird) s.faults.Terminate(s.cluster.server(number));
  s.RunFor(3s);
  ExpectNoFlapping(s);
  ExpectWritesToOutliveTwoMachines(s);
}

// They save their copies, which takes a while.
void TwoMembersThatStopDoNotOustTheThird(Story& s) {
  s.See("SET old kept", "+OK");
  for (ServerNumber number = 0; number < kThird[0]; ++number) {
    ServerProcess& server = s.cluster.server(number);
    SetHealth(s.cluster.disk(number), FakeFolder::Health::kHung);
    s.faults.Terminate(server);
    s.faults.StopToLeave(server);
  }
  s.RunFor(900ms);
  LoseServersBefore(s, kThird[0]);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET old", "kept");
}

void AFirewalledMachineGetsItsCopiesBack(Story& s) {
  s.See("SET old kept", "+OK");
  for (const ServerNumber number : kThird) s.faults.Crash(s.cluster.server(number));
  s.AwaitSettled();
  const auto dial_all = [&] {
    for (ServerProcess& server : s.cluster.servers()) {
      if (!server.alive()) continue;
      s.cluster.ActiveCoordinator()->NoteDial(server.info().id, server.host() < kThird[0]);
    }
  };
  s.cluster.StartServer(kThird[0]);
  for (int dials = 0; dials < 1000; ++dials) {
    dial_all();
    s.RunFor(5ms);
  }
  Expect(NumberOf(s.tablet().Owner()) < kThird[0], "clients are sent to it");
  ExpectWritesToOutliveTwoMachines(s);
}

}  // namespace

std::vector<Script> StoppedMachineStories() {
  const Shape without_disks{.servers_per_machine = 4};
  const Shape with_disks{.servers_per_machine = 4, .disks = true};
  return {
      {"a-machine-without-disks-stays-though-it-is-told-to-stop",
       AMachineWithoutDisksStaysThoughItIsToldToStop, without_disks},
      {"a-leaver-without-an-heir-exits-once-it-has-one", ALeaverWithoutAnHeirExitsOnceItHasOne,
       without_disks},
      {"a-stopped-machine-saves-its-copies-and-counts-as-one-crash",
       AStoppedMachineSavesItsCopiesAndCountsAsOneCrash<false>, with_disks},
      {"a-restarted-machine-saves-its-copies-and-counts-as-one-crash",
       AStoppedMachineSavesItsCopiesAndCountsAsOneCrash<true>, with_disks},
      {"a-stop-after-a-mended-link-leaves-the-copies-to-a-neighbour",
       AServerThatStopsAfterAMendedLinkLeavesItsCopiesToItsNeighbour, without_disks},
      {"a-leaver-whose-heir-crashes-gets-its-seat-back", ALeaverWhoseHeirCrashesGetsItsSeatBack,
       without_disks},
      {"a-hubs-machine-that-is-told-to-stop-stays-the-hub", AHubsMachineThatIsToldToStopStaysTheHub,
       without_disks},
      {"a-cut-beside-a-stopped-machine-and-a-crash-lose-nothing",
       ACutBesideAStoppedMachineLeavesBothEndsTheirCopies<false>, with_disks},
      {"a-stopped-machine-returns-as-the-hub-of-a-cut",
       ACutBesideAStoppedMachineLeavesBothEndsTheirCopies<true>, with_disks},
      {"two-members-that-stop-do-not-oust-the-third", TwoMembersThatStopDoNotOustTheThird,
       with_disks},
      {"a-firewalled-machine-gets-its-copies-back", AFirewalledMachineGetsItsCopiesBack,
       without_disks},
  };
}

}  // namespace gimbal::sim
