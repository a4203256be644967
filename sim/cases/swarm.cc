// Each seed first draws which kinds of move and fault it will use at all: a run that lacks most of
// them goes deeper into the rest than one that mixes everything.

#include <algorithm>

#include "sim/cases/nemesis.h"
#include "sim/cases/suites.h"
#include "sim/cases/swarm_draws.h"
#include "sim/clients/late_repeats.h"
#include "sim/clients/scanner.h"
#include "sim/scenario/checks.h"
#include "sim/scenario/feed_audit.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kOperationsMin = 1000;
constexpr int kCrowdsMax = 25;
// If three copies of the data take no more than this share of all memory, the cluster has room.
constexpr double kFullnessWithRoom = 0.9;
// While no server is missing it must heal even when full, up to the share at which writes stop.
constexpr double kFullnessOfWrites = 63.0 / 64;

class Swarm {
 public:
  Swarm(World& world, const TrafficOptions& traffic, const SwarmOptions& options)
      : random_(world.random),
        hot_(traffic.workload.slots),
        sigterms_(options.sigterms),
        limps_(options.limps),
        latecomers_(options.latecomers),
        scale_(options.collections ? kCollectionScale : 1),
        scenario_(world, DrawShape(random_, options), traffic),
        nemesis_(scenario_, hot_) {}

  void AddScans() {
    std::vector<std::string> keys;
    while (keys.size() < 24) {
      const Slot slot = hot_.first + random_.Below(4) * (hot_.Size() / 4);
      keys.push_back(KeyIn(slot, fmt::format("scanned-{}", keys.size())));
      Expect(scenario_.Ask({"HSET", keys.back(), "field", "x"}) == ":1\r\n", "HSET failed");
    }
    scanner_.emplace(
        scenario_.world, scenario_.cluster, [this] { return scenario_.faults.count() > 0; },
        std::move(keys));
  }

  void AddFeed() { feed_.emplace(scenario_, hot_).KeepRestarting(); }

  void PlanRestarts() { nemesis_.PlanRestarts(); }

  void AddClockFaults() {
    nemesis_.AddClockFaults();
    if (!random_.Chance(0.2)) return;
    // Their outcomes are forgotten while the moves and the faults go on.
    late_repeats_.emplace(scenario_.world, scenario_.cluster, hot_);
    for (int requests = 0; requests < 40; ++requests) {
      late_repeats_->AddRequest();
      scenario_.RunFor(200ms);
    }
    scenario_.RunFor(random_.Between(70s, 80s));
    late_repeats_->KeepRepeating();
  }

  // From now on an operator keeps pausing and resuming whatever runs.
  void AddWaves() {
    waves_ = true;
    const auto allowed = random_.OneOf<std::optional<uint32_t>>({0, 1, std::nullopt, std::nullopt});
    scenario_.Order([allowed](Admin& admin) {
      for (const OperationStatus& one : admin.Operations(/*with_ended=*/false)) {
        admin.AllowWaves(one.id, allowed, [](const auto&) {});
      }
    });
    scenario_.world.scheduler.After(random_.Scale(20ms, 300ms), [this] { AddWaves(); });
  }

  // For crowded moves, more of it is in the slots that move, and there is room for them to begin.
  void AddBallast(bool for_crowded_moves) {
    const size_t hot_stride = for_crowded_moves ? 6 : 32;
    const double scale = for_crowded_moves ? 0.7 : 1;
    std::vector<Slot> slots(random_.OneOf<size_t>({200, 1000}));
    for (size_t i = 0; i < slots.size(); ++i) {
      slots[i] =
          i % hot_stride == 0 ? random_.Between(hot_.first, hot_.last) : random_.Below(kSlotCount);
    }
    ballast_.emplace(scenario_, std::move(slots), scenario_.cluster.shape().memory_budget / 256);
    ballast_->FillTo(scale * random_.OneOf({0.3, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0}));
  }

  Tally Run() {
    scenario_.cluster.on_new_map = [this] { Crowd(); };
    // A chunk for each round trip must still outrun the writes, or no copy could ever complete.
    const Duration slowest =
        std::min<Duration>(30ms, 30us * (scenario_.cluster.shape().chunk_bytes / scale_));
    if (random_.Chance(0.5)) {
      scenario_.world.network.weather.bulk_delay = random_.Scale(1ms, slowest);
    }
    scenario_.traffic.Start();
    scenario_.traffic.Burst(300, 40ms);
    scenario_.RunFor(50ms);
    if (random_.Chance(0.4)) MoveInPeace();
    if (random_.Chance(0.04)) BringAboutAMerge();

    do {
      if (sigterms_ && random_.Chance(0.4)) Roll();
      // The next faults come while it catches up.
      if (latecomers_ && nemesis_.CrashAndComeBack()) Dawdle();
      upkeep_running_ |= latecomers_;
      if (random_.Chance(0.3)) {
        Storm();
      } else {
        TolerableRound();
      }
      CalmDown();
      // A full cluster rightly refuses every move.
    } while (random_.Chance(0.2) || (scenario_.tally().moves == 0 && !ballast_) ||
             scenario_.tally().faults == 0);

    while (scenario_.tally().operations < kOperationsMin) {
      scenario_.traffic.Burst(100, 20ms);
      scenario_.RunFor(25ms);
    }
    if (ballast_) {
      if (random_.Chance(0.5)) LoseServersForGood();
      AwaitHealing();
      ballast_->ExpectIntact();
    }
    if (scanner_) scenario_.Await("the scans to end", [&] { return scanner_->IsIdle(); });
    const Tally tally = Conclude(scenario_, Losses::kBeyondPromise);
    ExpectClusterDownOnlyIn(scenario_, beyond_two_losses_);
    // In a move only the owner may know what an edit of a large collection has replaced.
    if (feed_) feed_->Conclude(/*keepers=*/scale_ > 1 ? 1 : kCopies);
    return tally;
  }

  Tally RunCrowdedMoves() {
    scenario_.traffic.Start();
    scenario_.traffic.Burst(300, 40ms);
    scenario_.RunFor(random_.OneOf<Duration>({50ms, 1200ms}));
    const int64_t moves = random_.Between(1, 4);
    const int64_t fills_after = random_.Between(1, moves);
    for (int64_t number = 1; number <= moves; ++number) {
      MoveRequest move = DrawMove();
      move.new_backups = scenario_.cluster.shape().servers >= 6 && random_.Chance(0.8);
      if (random_.Chance(0.7)) move.way = Way::kOwnershipFirst;
      move.rate_max = 600'000;
      scenario_.OrderMove(move);
      MaybeSteer();
      scenario_.RunFor(random_.Scale(200us, 200ms));
      if (number == fills_after) ballast_->FillTo(1);
    }
    scenario_.RunFor(500ms);
    AwaitHealing();
    ballast_->ExpectIntact();
    return Conclude(scenario_);
  }

 private:
  // Puts requests into the next few round trips, where a handover is about to be.
  void Crowd() {
    if (scenario_.cluster.IsSettled() || ++crowds_ > kCrowdsMax) return;
    const Duration span = 12 * scenario_.world.network.weather.latency + 500us;
    scenario_.traffic.Burst(40, span);
    if (scanner_) scanner_->ScanSoon(random_.Between(0ns, span));
  }

  // Stops within a handover, within a failover, or after both.
  void Dawdle() {
    if (random_.Chance(0.6)) {
      return scenario_.RunFor(random_.Scale(200us, random_.OneOf<Duration>({20ms, 700ms})));
    }
    const MapVersion version = scenario_.cluster.map().version();
    scenario_.RunUntil([&] { return scenario_.cluster.map().version() > version; }, 400ms);
    scenario_.RunFor(random_.Between(0ns, 5 * scenario_.world.network.weather.latency));
  }

  ServerNumber DrawTarget(const Tablet& tablet) {
    // Back where it came from, which also lets the pieces merge.
    if (!tablet.donors.empty() && random_.Chance(0.4)) return NumberOf(tablet.donors.front());
    const Tablet& neighbour = scenario_.cluster.TabletOf((tablet.slots.last + 1) % kSlotCount);
    if (random_.Chance(0.2)) return NumberOf(neighbour.Owner());
    return random_.Below(scenario_.cluster.shape().servers);
  }

  Way DrawWay() {
    return random_.OneOf({Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst});
  }

  // Changes the last move's way, or cancels it, some time from now.
  void MaybeSteer() {
    for (int orders = 0; orders < 3 && random_.Chance(steering_); ++orders) {
      const std::optional<Way> way = random_.Chance(0.3) ? std::nullopt : std::optional(DrawWay());
      scenario_.world.scheduler.After(random_.Scale(1ms, 500ms), [this, way] {
        way ? scenario_.OrderWay(*way) : scenario_.OrderCancel();
      });
    }
  }

  void OrderMove() {
    const MoveRequest move = DrawMove();
    has_asked_for_new_backups_ |= move.new_backups;
    scenario_.OrderMove(move);
    MaybeSteer();
  }

  MoveRequest DrawMove() {
    const Slot slot = random_.Between(hot_.first, hot_.last);
    const Tablet& tablet = scenario_.cluster.TabletOf(slot);
    MoveRequest move{
        .slots = random_.OneOf(
            {hot_, hot_, {hot_.first, slot}, {slot, hot_.last}, {slot, slot}, tablet.slots})};
    move.to = NameOf(DrawTarget(tablet));
    move.new_backups = scenario_.cluster.shape().servers >= 6 && random_.Chance(new_backups_);
    // They are rightly refused if the third machine has only one server, and a run needs a move.
    const Shape& shape = scenario_.cluster.shape();
    if (shape.servers % shape.servers_per_machine == 1 && scenario_.tally().moves == 0) {
      move.new_backups = false;
    }
    move.way = random_.Chance(other_way_) ? DrawWay() : usual_way_;
    // Slow enough that faults and later moves find it unfinished.
    if (random_.Chance(slow_)) move.rate_max = random_.OneOf<uint64_t>({30'000, 300'000});
    move.rate_max *= ballast_ ? 20 : scale_;
    if (waves_) {
      move.waves = random_.OneOf<uint32_t>({2, 4, 16});
      move.paused = random_.Chance(0.3);
    }
    return move;
  }

  // Something that an operator might do.
  void Operate() {
    if (!random_.Chance(upkeep_)) return OrderMove();
    const auto ignore = [](const auto&) {};
    const std::string server = NameOf(random_.Below(scenario_.cluster.shape().servers));
    const uint64_t choice = random_.Below(3);
    if (choice == 0) draining_.push_back(server);
    upkeep_running_ = true;
    scenario_.Order([=](Admin& admin) {
      if (choice == 0) admin.Drain(server, /*force=*/false, ignore);
      if (choice == 1) admin.Rebalance(false, ignore);
      if (choice == 2) admin.SetBalancer(true, ignore);
    });
  }

  void MoveInPeace() {
    for (int64_t moves = random_.Between(1, 4); moves > 0; --moves) {
      OrderMove();
      scenario_.RunFor(random_.Scale(200us, 50ms));
    }
    if (ballast_ && random_.Chance(0.3)) {
      ballast_->FillTo(1);
      may_meet_m5_ = has_asked_for_new_backups_;
    }
    scenario_.RunFor(20ms);
    AwaitHealing();
    if (!ballast_) ExpectNoErrorsYet(scenario_);
  }

  // Servers that do not come back: the others must make all the copies, if they have the room.
  void LoseServersForGood() {
    AwaitHealing();
    for (int64_t crashes = random_.Between(1, 2); crashes > 0; --crashes) {
      const ServerNumber victim = random_.Below(scenario_.cluster.shape().servers);
      scenario_.faults.Crash(scenario_.cluster.server(victim));
      Dawdle();
    }
    ExpectServiceBy(scenario_, scenario_.world.now() + kRecoveryBound, ballast());
    AwaitHealing();
  }

  bool HasRoomToHeal() {
    const bool is_whole = std::ranges::all_of(scenario_.cluster.servers(), [](const auto& server) {
      return server.running() && !server.HasBeenTerminated();
    });
    const double fullness = ballast_->Fullness();
    const double excused = may_meet_m5_ ? ballast_->HeldByDonors() : 0;
    return fullness <= kFullnessWithRoom || (is_whole && fullness + excused <= kFullnessOfWrites);
  }

  // A cluster that has room must settle by itself. One that has not must once enough is deleted.
  void AwaitHealing() {
    if (!ballast_) return AwaitSettled();
    ExpectWithinBudgets(scenario_);
    Cluster& cluster = scenario_.cluster;
    for (Instant delete_at = scenario_.world.now() + 6s; !cluster.IsSettled();) {
      scenario_.RunFor(50ms);
      // A leaver that finds no room exits with its copies on its disk, and is then restarted.
      for (ServerProcess& server : cluster.servers()) {
        if (cluster.shape().disks && server.HasBeenTerminated()) cluster.StartServer(server.host());
      }
      if (scenario_.world.now() < delete_at) continue;
      if (HasRoomToHeal()) break;
      ballast_->Delete(0.05);
      delete_at = scenario_.world.now() + 1s;
    }
    // The clients go on writing. Only what they add beyond the limit is made up for.
    Instant measure_at = scenario_.world.now() + 1s;
    scenario_.Await("every tablet to settle", [&] {
      if (scenario_.world.now() >= measure_at) {
        if (!HasRoomToHeal()) ballast_->Delete(0.01);
        measure_at = scenario_.world.now() + 250ms;
      }
      return cluster.IsSettled() && cluster.HasEveryServer();
    });
    ExpectWithinBudgets(scenario_);
    // A repair that has finished may rightly have left a server full for the next faults.
    ballast_->NoteFullServers();
  }

  // A leaver may save its tablets and exit just after the faults have ended. Its disk may have the
  // last copy, so it is started again too. One that handed its tablets over is not.
  void AwaitSettled() {
    Cluster& cluster = scenario_.cluster;
    scenario_.Await("every tablet to settle", [&] {
      if (std::ranges::any_of(cluster.servers(), &ServerProcess::HasLeftWithItsTablets)) {
        scenario_.faults.EndAll();
      }
      return cluster.IsSettled() && cluster.HasEveryServer();
    });
  }

  // Returns as the merge is proposed. Tablets rest for a while first, which makes this costly.
  void BringAboutAMerge() {
    const Slot slot = random_.Between(hot_.first, hot_.last);
    const ServerNumber home = NumberOf(scenario_.cluster.TabletOf(slot).Owner());
    const ServerNumber away = scenario_.Outsider(slot);
    for (const Slot last : {slot, static_cast<Slot>(std::min(slot + 3, int{hot_.last}))}) {
      for (const ServerNumber to : {away, home}) {
        scenario_.TryMove({.slots = {slot, last}, .to = NameOf(to)}).IgnoreError();
      }
    }
    scenario_.RunFor(9s);
    scenario_.RunUntil([&] { return scenario_.HasReached("coordinator.merged"); }, 3s);
  }

  // Restarts some servers as Kubernetes does, with a grace period that may end at any stage. When
  // the last one is ready, the cluster must survive any two faults again.
  void Roll() {
    Cluster& cluster = scenario_.cluster;
    if (random_.Chance(0.5)) scenario_.OrderMove(DrawMove());
    const Tablet hot = cluster.TabletOf(random_.Between(hot_.first, hot_.last));
    for (const NodeId member : hot.members) {
      ServerProcess& old = scenario_.ServerOf(member);
      scenario_.traffic.Burst(30, 6 * scenario_.world.network.weather.latency);
      scenario_.faults.Terminate(old);
      if (!scenario_.RunUntil([&] { return !old.alive(); }, random_.Scale(100us, 2s))) {
        scenario_.faults.Crash(old);
      }
      scenario_.faults.EndAll();
      if (ballast_) AwaitHealing();
      scenario_.Await("the probe to pass", [&] { return cluster.server(old.host()).IsReady(); });
    }
  }

  // Every server that got SIGTERM must exit by itself, unless the others may lack the room, or its
  // memory has all that a third machine holds.
  void AwaitLeavers() {
    Faults& faults = scenario_.faults;
    for (ServerProcess& server : scenario_.cluster.servers()) {
      if (!server.HasBeenTerminated()) continue;
      const auto has_exited = [&] { return !server.alive(); };
      const bool may_stay = ballast_ || faults.MustKeepAMachine(server);
      if (may_stay && !scenario_.RunUntil(has_exited, 2s)) faults.Crash(server);
      scenario_.Await("a server that got SIGTERM to exit", has_exited);
      faults.EndAll();
      AwaitHealing();
    }
  }

  // Any two faults, which then stay: healing would hide a recovery that never comes.
  void TolerableRound() {
    scenario_.world.network.weather.loss = random_.OneOf({0.0, 0.0, 0.002, 0.01});
    int faults = random_.Between(1, 2);
    if (limps_) {
      // The limp is one of the two faults. The other comes at about the time of the ejection.
      nemesis_.Limp();
      scenario_.RunFor(random_.Between(2500ms, 3500ms));
      faults = 1;
    }
    Operate();
    // Five others are needed: three to serve, after two faults.
    if (sigterms_ && scenario_.cluster.shape().servers > 5) nemesis_.Terminate();
    while (faults > 0) {
      Dawdle();
      if (random_.Chance(0.25)) {
        Operate();
      } else {
        nemesis_.Strike(Nemesis::Restraint::kTolerable);
        --faults;
      }
    }
    ExpectServiceBy(scenario_, scenario_.world.now() + kRecoveryBound, ballast());
    if (!upkeep_running_ && random_.Chance(0.1)) ExpectNoFlapping(scenario_, ballast());
  }

  // Far more than is promised to be survived in time, but never a wrong answer.
  void Storm() {
    const uint64_t faults_before = scenario_.faults.count();
    Instant third_loss_at = Instant::max();
    scenario_.world.network.weather.loss = random_.OneOf({0.0, 0.02, 0.1, 0.3});
    // A network that loses messages can cut off any number of servers.
    const uint64_t faults_needed = scenario_.world.network.weather.loss > 0 ? 0 : kCopies;
    scenario_.cluster.etcd().flakiness = random_.OneOf({0.0, 0.0, 0.1, 0.3});
    for (int64_t steps = random_.Between(4, 14); steps > 0; --steps) {
      const Instant step_at = scenario_.world.now();
      const uint64_t choice = random_.Below(10);
      if (sigterms_ && random_.Chance(0.3)) nemesis_.Terminate();
      if (choice < 3) {
        Operate();
      } else if (choice < 8) {
        nemesis_.Strike(Nemesis::Restraint::kKeepsOneCopy);
      } else {
        scenario_.faults.EndAll();
      }
      if (scenario_.faults.count() - faults_before >= faults_needed) {
        third_loss_at = std::min(third_loss_at, step_at);
      }
      Dawdle();
    }
    beyond_two_losses_.push_back({third_loss_at, scenario_.world.now() + kRecoveryBound});
  }

  void CalmDown() {
    scenario_.world.network.weather.loss = 0;
    scenario_.cluster.etcd().flakiness = 0;
    scenario_.faults.EndAll();
    if (std::exchange(upkeep_running_, false)) {
      scenario_.Insist([](Admin& admin, auto done) { admin.SetBalancer(false, done); })
          .IgnoreError();
      for (const std::string& server : std::exchange(draining_, {})) {
        scenario_.Insist([=](Admin& admin, auto done) { admin.CancelDrain(server, done); })
            .IgnoreError();
      }
    }
    AwaitHealing();
    AwaitLeavers();
    nemesis_.Forgive();
  }

  Ballast* ballast() { return ballast_ ? &*ballast_ : nullptr; }

  Random& random_;
  const SlotRange hot_;
  const bool sigterms_;
  const bool limps_;
  const bool latecomers_;
  const size_t scale_;
  // How likely each kind of order is in this run.
  const double new_backups_ = random_.OneOf({0.0, 0.4, 1.0});
  const Way usual_way_ = random_.OneOf({Way::kOwnershipFirst, Way::kOwnershipFirst, Way::kAuto});
  const double other_way_ = random_.OneOf({0.0, 0.0, 0.7});
  const double steering_ = random_.OneOf({0.0, 0.0, 0.7});
  const double slow_ = random_.OneOf({0.0, 0.5, 1.0});
  const double upkeep_ = random_.OneOf({0.0, 0.0, 0.0, 0.3});
  Scenario scenario_;
  Nemesis nemesis_;
  std::optional<Scanner> scanner_;
  std::optional<FeedAudit> feed_;
  std::optional<LateRepeats> late_repeats_;
  std::optional<Ballast> ballast_;
  // From each storm's third loss until the copies have had their time to return.
  std::vector<Stretch> beyond_two_losses_;
  int crowds_ = 0;
  bool has_asked_for_new_backups_ = false;
  // Clients have filled the cluster amid a move to new backups, which is the known issue M5. Only
  // then does what donors hold count against the room to heal.
  bool may_meet_m5_ = false;
  bool waves_ = false;
  bool upkeep_running_ = false;
  std::vector<std::string> draining_;
};

}  // namespace

Tally RunSwarm(World& world, SwarmOptions options) {
  world.network.weather = DrawWeather(world.random);
  TrafficOptions traffic = DrawTraffic(world.random);
  traffic.workload.compound = options.compound;
  traffic.workload.scripts = options.scripts;
  traffic.proxies = options.proxies;
  traffic.since = options.since;
  traffic.workload.collections = options.collections;
  traffic.workload.expiry |= options.clocks;
  Swarm swarm(world, traffic, options);
  if (options.planned_restarts) swarm.PlanRestarts();
  if (options.clocks) swarm.AddClockFaults();
  if (options.memory) swarm.AddBallast(options.crowded_moves);
  if (options.compound) swarm.AddScans();
  if (options.waves) swarm.AddWaves();
  if (options.feed) swarm.AddFeed();
  return options.crowded_moves ? swarm.RunCrowdedMoves() : swarm.Run();
}

}  // namespace gimbal::sim
