// Restarts, moves and disk faults in an order drawn from the seed.

#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"

namespace gimbal::sim {
namespace {

// How far behind a healthy disk may be.
constexpr Duration kDiskLag = 1s;

class RestartSwarm {
 public:
  explicit RestartSwarm(World& world)
      : random_(world.random),
        s_(world, {.servers = random_.OneOf<size_t>({3, 4, 7}),
                   .shards = random_.OneOf<uint16_t>({1, 1, 2})}) {}

  Tally Run() {
    const bool cuts_power = random_.Chance(0.6);
    if (!cuts_power) s_.traffic.Start();
    for (int64_t steps = random_.Between(3, 6); steps > 0; --steps) {
      s_.WriteSome(20, random_.OneOf<size_t>({100, 30'000}));
      const uint64_t choice = random_.Below(5);
      if (choice == 0) TroubleADisk();
      if (choice == 1) RestartAServer();
      if (choice == 2) ShutDownAndStart();
      if (choice > 2) cuts_power ? CutPowerAndRecover() : RestartAServer();
      s_.AwaitSettled();
      s_.ExpectLatestState();
      if (random_.Chance(0.3)) {
        const ServerNumber number = AnyServer();
        old_disks_[number] = s_.cluster.disk(number);
      }
    }
    return Conclude(s_, Losses::kBeyondPromise);
  }

 private:
  ServerNumber AnyServer() { return random_.Below(s_.cluster.shape().servers); }

  // Leaves it unfinished, as often as not.
  void MaybeMove() {
    if (s_.cluster.shape().servers == kCopies || random_.Chance(0.4)) return;
    s_.MoveSlots(random_.Chance(0.5), s_.cluster.shape().servers > 6 && random_.Chance(0.7));
    s_.WriteSome(10);
    s_.RunFor(random_.Scale(1ms, 1500ms));
  }

  void TroubleADisk() {
    const bool hangs = random_.Chance(0.5);
    for (FakeFolder& folder : s_.cluster.disk(AnyServer())) {
      if (hangs) folder.health = FakeFolder::Health::kHung;
      if (!hangs) folder.changes_left = random_.Below(100);
    }
    s_.WriteSome(random_.OneOf({10, 100}), 200'000);
    MaybeMove();
    s_.MendDisks();
  }

  // Of a server that is not running.
  void MaybeSpoilDisk(ServerNumber number) {
    Disk& disk = s_.cluster.disk(number);
    const uint64_t choice = random_.Below(5);
    if (choice == 0) disk[random_.Below(disk.size())].DamageAnywhere(random_);
    if (choice == 1) disk = old_disks_.try_emplace(number, disk.size()).first->second;
    if (choice == 2) disk = Disk(disk.size());
  }

  void RestartAServer() {
    MaybeMove();
    const ServerNumber number = AnyServer();
    if (random_.Chance(0.5)) {
      s_.faults.Stop(s_.cluster.server(number));
      s_.RunFor(random_.Scale(10ms, 600ms));
    }
    s_.faults.Crash(s_.cluster.server(number));
    MaybeSpoilDisk(number);
    s_.RunFor(random_.Scale(1ms, 1s));
    s_.faults.EndAll();
  }

  void StartOneByOne() {
    for (size_t i = 0; i < s_.cluster.shape().servers; ++i) {
      s_.cluster.StartServer(AnyServer());
      if (random_.Chance(0.3)) s_.RunFor(random_.Scale(10ms, 1s));
    }
    s_.faults.EndAll();
  }

  void ShutDownAndStart() {
    MaybeMove();
    s_.ShutDown();
    for (size_t i = 1; i < kCopies; ++i) MaybeSpoilDisk(AnyServer());
    StartOneByOne();
  }

  void CutPowerAndRecover() {
    s_.AwaitDisks();
    const bool spoils = random_.Chance(0.5);
    // Just after a move only one of the new members' disks is sure to have it.
    spoils ? s_.RunFor(kDiskLag) : MaybeMove();
    s_.WriteSome(random_.OneOf({0, 10}));
    const Instant safe = s_.world.now() - kDiskLag;
    s_.CutPower();
    for (size_t i = 1; i < kCopies && spoils; ++i) MaybeSpoilDisk(AnyServer());
    do {
      StartOneByOne();
      s_.ExpectRefusal();
      s_.Recover();
    } while (!spoils && CutsAgain());
    s_.AwaitSettled();
    s_.ExpectStateAsOf(safe);
  }

  bool CutsAgain() {
    if (!random_.Chance(0.3)) return false;
    s_.RunFor(random_.Scale(1ms, 2s));
    s_.CutPower();
    return true;
  }

  Random& random_;
  DiskScenario s_;
  std::map<ServerNumber, Disk> old_disks_;
};

}  // namespace

Tally RunRestartSwarm(World& world) { return RestartSwarm(world).Run(); }

}  // namespace gimbal::sim
