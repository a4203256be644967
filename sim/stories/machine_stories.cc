// Three machines, of which the third is short of memory, or two are cut apart.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kBudgetOfEach = 16 << 20;

// Two servers make up the third machine, so between them they hold all the data.
Ballast FillTheThirdMachineTo(Story& s, double share) {
  std::vector<Slot> slots;
  for (size_t slot = Story::kSlots.last + 1; slot < kSlotCount; slot += 40) slots.push_back(slot);
  Ballast ballast(s, slots, 4000);
  ballast.FillTo(0.55 * share);
  const auto held = [&] {
    return s.cluster.server(8).pool().Committed() + s.cluster.server(9).pool().Committed();
  };
  while (static_cast<double>(held()) < 2 * share * kBudgetOfEach) {
    ballast.FillTo(ballast.Fullness() + 0.001);
  }
  s.RunFor(2s);
  return ballast;
}

void AwaitThreeMachines(Story& s) {
  s.Await("the copies to be on three machines", [&] {
    const ClusterMap& map = s.cluster.map();
    return s.cluster.IsSettled() && std::ranges::all_of(map.tablets(), [&](const Tablet& tablet) {
             return map.IsOnThreeMachines(tablet);
           });
  });
}

void AMachinesLastServerGivesUpItsRoomToKeepCopiesApart(Story& s) {
  Ballast ballast = FillTheThirdMachineTo(s, 0.48);
  s.faults.Crash(s.cluster.server(9));
  AwaitThreeMachines(s);
  ballast.ExpectIntact();
  ExpectWithinBudgets(s);
}

void AMachineThatCannotHoldEveryCopyKeepsItsRoomToServe(Story& s) {
  Ballast ballast = FillTheThirdMachineTo(s, 0.55);
  s.faults.Crash(s.cluster.server(9));
  s.AwaitSettled();
  const MemoryPool& pool = s.cluster.server(8).pool();
  Expect(!s.RunUntil([&] { return pool.Room() < kBudgetOfEach / 20; }, 8s),
         "the server has filled up");
}

void NoWriteLandsOnTwoMachinesBesideAFullThird(Story& s) {
  Ballast ballast = FillTheThirdMachineTo(s, 0.55);
  s.faults.Crash(s.cluster.server(9));
  s.AwaitSettled();
  const std::span<const Tablet> tablets = s.cluster.map().tablets();
  const auto sharing = std::ranges::find_if(tablets, [&](const Tablet& tablet) {
    return s.cluster.map().CountMachines(tablet.members) < kCopies &&
           !tablet.slots.Overlaps(Story::kSlots) && !ballast.KeysIn(tablet.slots, 1).empty();
  });
  Expect(sharing != tablets.end(), "every copy fits on the third machine");
  const std::string key = ballast.KeysIn(sharing->slots, 1).front();
  s.See(s.console.Send({"SET", key, "new"}), "-OOM command not allowed: no third machine");
  ballast.ExpectIntact();
  ballast.Forget(key);
  s.See(s.console.Send({"DEL", key}), ":1");
  s.faults.EndAll();
  AwaitThreeMachines(s);
  s.See(s.console.Send({"SET", key, "new"}), "+OK");
}

void AWriteDuringAStopOnAFullThirdOutlivesTwoMachines(Story& s) {
  s.losses = Losses::kBeyondPromise;
  // The workload's history must stay whole, so its slots get a copy on the server that is left.
  s.Move({.slots = Story::kSlots, .to = NameOf(8)});
  s.AwaitSettled();
  Ballast ballast = FillTheThirdMachineTo(s, 0.55);
  ServerProcess& leaver = s.cluster.server(9);
  s.faults.Terminate(leaver);
  // Its neighbour has no room for all its copies, so it stays until it gets a second signal.
  s.AwaitMark("coordinator.leaver_has_no_heir");
  s.faults.Crash(leaver);
  s.RunFor(5s);
  const std::span<const Tablet> tablets = s.cluster.map().tablets();
  const auto sharing = std::ranges::find_if(tablets, [&](const Tablet& tablet) {
    return s.cluster.map().SharesAMachine(tablet) && !ballast.KeysIn(tablet.slots, 1).empty();
  });
  Expect(sharing != tablets.end(), "every copy fits on the third machine");
  const std::string key = ballast.KeysIn(sharing->slots, 1).front();
  s.See(s.console.Send({"SET", key, "kept"}), "+OK");
  for (ServerNumber number = 0; number < 8; ++number) s.faults.Crash(s.cluster.server(number));
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  s.See(s.console.Send({"GET", key}), "kept");
  s.AcceptLoss();
  Expect(s.salvage().find(key) != std::string::npos, "the write was not salvaged");
}

void ANearlyFullMachineGetsAllItsCopiesBack(Story& s) {
  Ballast ballast = FillTheThirdMachineTo(s, 0.95);
  for (const ServerNumber number : {8, 9}) s.faults.Crash(s.cluster.server(number));
  s.AwaitSettled();
  s.faults.EndAll();
  AwaitThreeMachines(s);
  s.Await("the probe to pass", [&] { return s.cluster.server(8).IsReady(); });
  ballast.ExpectIntact();
}

// The first machine has servers 0 to 3, and the second 4 to 7.
void CutTheFirstTwoMachinesApart(Story& s) {
  for (ServerNumber one = 0; one < 4; ++one) {
    for (ServerNumber other = 4; other < 8; ++other) s.faults.Cut(one, other);
  }
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
}

void AWriteBesideABrokenLinkOutlivesAnyTwoMachines(Story& s) {
  s.See("SET old kept", "+OK");
  CutTheFirstTwoMachinesApart(s);
  s.RunFor(5s);
  s.See("SET new kept", "+OK");
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    Expect(s.cluster.map().CountMachines(tablet.members) == kCopies && tablet.IsSettled(),
           "a tablet has left a machine");
  }
  s.See(s.BeginAt(s.tablet().members[1], "GET new"), "-MOVED");
  s.Saw("read.sent_to_the_hub");
  for (ServerNumber number = 4; number < 10; ++number) s.faults.Crash(s.cluster.server(number));
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET old", "kept");
  s.See("GET new", "kept");
}

template <size_t kSeat>
void ACrashBesideABrokenLinkLeavesWritesOnThreeMachines(Story& s) {
  s.See("SET k kept", "+OK");
  CutTheFirstTwoMachinesApart(s);
  s.Crash(s.tablet().members[kSeat]);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  ExpectNoFlapping(s);
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    Expect(s.cluster.map().CountMachines(tablet.members) == kCopies, "writes are on two machines");
  }
  s.See("GET k", "kept");
}

void AnOldKeyOutlivesARestartBesideABrokenLink(Story& s) {
  s.See("SET k kept", "+OK");
  CutTheFirstTwoMachinesApart(s);
  ServerProcess& leaver = s.ServerOf(s.tablet().members[1]);
  s.faults.Terminate(leaver);
  s.Await("the server to exit", [&] { return !leaver.alive(); });
  s.cluster.StartServer(leaver.host());
  s.RunFor(5s);
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    Expect(tablet.IsSettled() && s.cluster.map().IsOnThreeMachines(tablet),
           "older keys are on two machines");
  }
  for (ServerNumber number = 4; number < 10; ++number) s.faults.Crash(s.cluster.server(number));
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET k", "kept");
}

}  // namespace

std::vector<Script> MachineStories() {
  const Shape three_machines{
      .servers_per_machine = 4, .chunk_bytes = 32 * 1024, .memory_budget = kBudgetOfEach};
  return {
      {"a-machines-last-server-gives-up-its-room-to-keep-copies-apart",
       AMachinesLastServerGivesUpItsRoomToKeepCopiesApart, three_machines},
      {"a-machine-that-cannot-hold-every-copy-keeps-its-room-to-serve",
       AMachineThatCannotHoldEveryCopyKeepsItsRoomToServe, three_machines},
      {"no-write-lands-on-two-machines-beside-a-full-third",
       NoWriteLandsOnTwoMachinesBesideAFullThird, three_machines},
      {"a-write-during-a-stop-on-a-full-third-outlives-two-machines",
       AWriteDuringAStopOnAFullThirdOutlivesTwoMachines, three_machines},
      {"a-nearly-full-machine-gets-all-its-copies-back", ANearlyFullMachineGetsAllItsCopiesBack,
       three_machines},
      {"a-write-beside-a-broken-link-outlives-any-two-machines",
       AWriteBesideABrokenLinkOutlivesAnyTwoMachines, three_machines},
      {"a-hubs-crash-leaves-writes-on-three-machines",
       ACrashBesideABrokenLinkLeavesWritesOnThreeMachines<0>, three_machines},
      {"a-crash-beside-a-broken-link-leaves-writes-on-three-machines",
       ACrashBesideABrokenLinkLeavesWritesOnThreeMachines<1>, three_machines},
      {"an-old-key-outlives-a-restart-beside-a-broken-link",
       AnOldKeyOutlivesARestartBesideABrokenLink, three_machines},
  };
}

}  // namespace gimbal::sim
