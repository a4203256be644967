// Restarts, moves and disk faults in an order drawn from the seed.

#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"

namespace gimbal::sim {
namespace {

class RestartSwarm {
 public:
  RestartSwarm(World& world, bool keeps_memory)
      : random_(world.random),
        scenario_(world, {.servers = random_.OneOf<size_t>({3, 4, 7}),
                          .shards = random_.OneOf<uint16_t>({1, 1, 2}),
                          .keeps_memory = keeps_memory}) {}

  Tally Run() {
    const bool cuts_power = random_.Chance(0.6);
    if (!cuts_power) scenario_.traffic.Start();
    for (int64_t steps = random_.Between(3, 6); steps > 0; --steps) {
      scenario_.WriteSome(20, random_.OneOf<size_t>({100, 30'000}));
      while (scenario_.cluster.shape().keeps_memory && random_.Chance(0.6)) RestartFromMemory();
      Strike(cuts_power);
      scenario_.AwaitSettled();
      // One that the fault has set back goes on once its tablets have settled.
      scenario_.Await("every move to arrive", [&] { return scenario_.ActiveMoves().empty(); });
      scenario_.AwaitSettled();
      scenario_.ExpectLatestState();
      if (random_.Chance(0.3)) {
        const ServerNumber number = AnyServer();
        old_disks_[number] = scenario_.cluster.disk(number);
      }
    }
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  ServerNumber AnyServer() { return random_.Below(scenario_.cluster.shape().servers); }

  void Strike(bool may_cut_power) {
    const uint64_t choice = random_.Below(5);
    if (choice == 0) return TroubleADisk();
    if (choice == 2) return ShutDownAndStart();
    if (choice > 2 && may_cut_power) return CutPowerAndRecover();
    RestartAServer();
  }

  // Leaves it unfinished, as often as not.
  void MaybeMove() {
    if (scenario_.cluster.shape().servers == kCopies || random_.Chance(0.4)) return;
    scenario_.MoveSlots(random_.Chance(0.5),
                        scenario_.cluster.shape().servers > 6 && random_.Chance(0.7));
    scenario_.WriteSome(10);
    scenario_.RunFor(random_.Scale(1ms, 1500ms));
  }

  void TroubleADisk() {
    const bool hangs = random_.Chance(0.5);
    for (FakeFolder& folder : scenario_.cluster.disk(AnyServer())) {
      if (hangs) {
        folder.health = FakeFolder::Health::kHung;
      } else {
        folder.changes_left = random_.Below(100);
      }
    }
    scenario_.WriteSome(random_.OneOf({10, 100}), 200'000);
    MaybeMove();
    scenario_.MendDisks();
  }

  // Of a server that is not running.
  void MaybeSpoilDisk(ServerNumber number) {
    Disk& disk = scenario_.cluster.disk(number);
    const uint64_t choice = random_.Below(5);
    if (choice == 0) disk[random_.Below(disk.size())].DamageAnywhere(random_);
    if (choice == 1) disk = old_disks_.try_emplace(number, disk.size()).first->second;
    if (choice == 2) disk = Disk(disk.size());
  }

  void RestartAServer() {
    MaybeMove();
    const ServerNumber number = AnyServer();
    if (random_.Chance(0.5)) {
      scenario_.faults.Stop(scenario_.cluster.server(number));
      scenario_.RunFor(random_.Scale(10ms, 600ms));
    }
    scenario_.faults.Crash(scenario_.cluster.server(number));
    MaybeSpoilDisk(number);
    scenario_.RunFor(random_.Scale(1ms, 1s));
    scenario_.faults.EndAll();
  }

  void RestartFromMemory() {
    MaybeMove();
    ServerProcess& server = scenario_.cluster.server(AnyServer());
    scenario_.faults.Terminate(server, /*to_restart=*/true);
    scenario_.Await("the server to exit", [&] { return !server.alive(); });
    if (random_.Chance(0.3)) MaybeSpoilDisk(server.host());
    scenario_.faults.EndAll();
    scenario_.AwaitSettled();
    scenario_.Await("every move to arrive", [&] { return scenario_.ActiveMoves().empty(); });
    scenario_.WriteSome(10);
  }

  void StartOneByOne() {
    for (size_t i = 0; i < scenario_.cluster.shape().servers; ++i) {
      scenario_.cluster.StartServer(AnyServer());
      if (random_.Chance(0.3)) scenario_.RunFor(random_.Scale(10ms, 1s));
    }
    scenario_.faults.EndAll();
  }

  void ShutDownAndStart() {
    MaybeMove();
    scenario_.ShutDown();
    for (size_t i = 1; i < kCopies; ++i) MaybeSpoilDisk(AnyServer());
    StartOneByOne();
  }

  void CutPowerAndRecover() {
    scenario_.AwaitDisks();
    const bool spoils = random_.Chance(0.5);
    // Just after a move only one of the new members' disks is sure to have it.
    if (spoils) {
      scenario_.RunFor(kDiskLag);
    } else {
      MaybeMove();
    }
    scenario_.WriteSome(random_.OneOf({0, 10}));
    const Instant safe = scenario_.world.now() - kDiskLag;
    scenario_.CutPower();
    for (size_t i = 1; i < kCopies && spoils; ++i) MaybeSpoilDisk(AnyServer());
    do {
      StartOneByOne();
      scenario_.ExpectRefusal();
      scenario_.Recover();
    } while (!spoils && CutsAgain());
    scenario_.AwaitSettled();
    scenario_.ExpectStateAsOf(safe);
  }

  bool CutsAgain() {
    if (!random_.Chance(0.3)) return false;
    scenario_.RunFor(random_.Scale(1ms, 2s));
    scenario_.CutPower();
    return true;
  }

  Random& random_;
  DiskScenario scenario_;
  std::map<ServerNumber, Disk> old_disks_;
};

}  // namespace

Tally RunRestartSwarm(World& world) { return RestartSwarm(world, /*keeps_memory=*/false).Run(); }
Tally RunKeptRestartSwarm(World& world) { return RestartSwarm(world, /*keeps_memory=*/true).Run(); }

}  // namespace gimbal::sim
