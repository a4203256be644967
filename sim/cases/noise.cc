// In a large cluster some server always limps. Operations must take no more than twice as long for
// it.

#include <algorithm>
#include <array>
#include <map>

#include "coordinator/restart_turns.h"
#include "sim/cases/suites.h"
#include "sim/scenario/checks.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

// A limp is found after 3.5 s, and its server is out until 15 s after its end. So four or five
// servers have stand-ins at any time.
constexpr Duration kLimpsEvery = 4s;
constexpr Duration kLimpLasts = 5s;
constexpr Duration kOperationMax = 100s;

constexpr SlotRange kHotSlots{0, 7};
constexpr size_t kSlotsPerRecord = 4;
constexpr size_t kValueBytes = 1000;

class Fleet : public Scenario {
 public:
  // Half as many servers again wait to join.
  Fleet(World& world, size_t servers)
      : Scenario(world,
                 {.servers = servers * 3 / 2,
                  .spare_servers = servers / 2,
                  .zones = 3,
                  .tablets_per_shard = 3,
                  .chunk_bytes = 4096,
                  .disks = true},
                 {.gap = 1ms, .workload = {.slots = kHotSlots, .cold_keys_max = 50}}),
        servers_(servers) {
    std::vector<Awaited> writes;
    for (size_t slot = 0; slot < kSlotCount; slot += kSlotsPerRecord) {
      writes.push_back(
          console.Send({"SET", KeyIn(slot, "resting"), std::string(kValueBytes, 'x')}));
    }
    for (const Awaited& write : writes) Expect(Await(write) == "+OK\r\n", "a write failed");
    RunFor(2s);
  }

  // `victims` has a seed of its own, so that they do not depend on what the cluster draws.
  void KeepLimping(Random& victims) {
    if (is_over_) return;
    const ServerNumber victim = victims.Below(servers_);
    faults.Slow(victim, 20ms);
    world.scheduler.After(kLimpLasts, [this, victim] { faults.Slow(victim, 0ms); });
    world.scheduler.After(kLimpsEvery, [this, &victims] { KeepLimping(victims); });
  }
  void EndNoise() { is_over_ = true; }

  // Of one server's share of the slots, at a rate at which that takes about ten seconds.
  void MoveARange() {
    const SlotRange slots{8000, static_cast<Slot>(8000 + kSlotCount / servers_)};
    const uint64_t rate = slots.Size() / kSlotsPerRecord * kValueBytes / 10;
    const MoveRequest request{
        .slots = slots, .to = NameOf(servers_ / 10), .rate_max = rate, .waves = 4};
    Await(
        "the target to be well", [&] { return TryMove(request).ok(); }, kOperationMax);
    Watch("the move", [&] { return LastMove().state != OperationState::kRunning; });
    Expect(LastMove().state == OperationState::kDone, "the move is overtaken: {}", LastMove().why);
  }

  void DrainServers() {
    for (ServerNumber server = servers_ / 4; server < servers_ / 4 + 5; ++server) {
      const auto drain = [&](Admin& admin, Admin::Done done) {
        admin.Drain(NameOf(server), /*force=*/false, std::move(done));
      };
      Expect(Insist(drain).ok(), "the drain was refused");
      Watch("the drain", [&] {
        return std::ranges::none_of(cluster.map().tablets(), [&](const Tablet& tablet) {
          return std::ranges::count(tablet.members, server, NumberOf) > 0 ||
                 std::ranges::count(tablet.donors, server, NumberOf) > 0;
        });
      });
    }
  }

  // As `gimbal restart` does.
  void RestartServers() {
    std::vector<ServerNumber> left;
    for (ServerNumber server = servers_ * 3 / 4; left.size() < 20; ++server) left.push_back(server);
    while (!left.empty()) {
      auto next = left.end();
      Watch("a server's turn", [&] {
        const ClusterStatus status = Status();
        next = std::ranges::find_if(left, [&](ServerNumber server) {
          const RestartTurn turn({NameOf(server)});
          return std::ranges::none_of(status.tablets,
                                      [&](const auto& one) { return turn.MustWaitFor(one); });
        });
        return next != left.end();
      });
      RestartOne(*next);
      left.erase(next);
    }
  }

  void RelieveAHotServer() {
    Order([](Admin& admin) { admin.SetBalancer(true, [](const auto&) {}); });
    traffic.Start();
    Watch("the hot slots to be spread", [&] {
      std::map<ServerId, size_t> owned;
      for (const Slot slot : kHotSlots.Each()) ++owned[cluster.TabletOf(slot).Owner().server];
      return std::ranges::max(owned | std::views::values) <= kHotSlots.Size() / 2;
    });
  }

  // Until the new third of the servers has nine tenths of its share, in complete copies.
  void GrowByHalf() {
    traffic.Hush();
    for (ServerNumber server = servers_; server < cluster.shape().servers; ++server) {
      cluster.StartServer(server);
    }
    Watch("the new servers to be filled", [&] {
      size_t slots = 0;
      for (const Tablet& tablet : cluster.map().tablets()) {
        for (const NodeId member : tablet.members) {
          if (NumberOf(member) < servers_ || Includes(tablet.filling, member)) continue;
          slots += tablet.slots.Size();
        }
      }
      return slots >= kSlotCount * 9 / 10;
    });
  }

 private:
  // For conditions that look at the whole cluster.
  void Watch(std::string_view what, absl::FunctionRef<bool()> condition) {
    for (const Instant end = world.now() + kOperationMax; !condition(); RunFor(50ms)) {
      Expect(world.now() < end, "waited in vain for {}", what);
    }
  }

  ClusterStatus Status() {
    Await("a coordinator", [&] { return cluster.ActiveCoordinator() != nullptr; });
    return cluster.ActiveCoordinator()->admin()->Status();
  }

  void RestartOne(ServerNumber server) {
    const ServerId earlier = cluster.server(server).info().id;
    const absl::Status ordered = Insist([server](Admin& admin, Admin::Done done) {
      admin.PlanAbsence({NameOf(server), PlannedAbsence::kRestart},
                        [done](const auto& servers) { done(servers.status()); });
    });
    Expect(ordered.ok(), "a restart was refused: {}", ordered.ToString());
    faults.Restart(cluster.server(server));
    const RestartTurn turn({NameOf(server)});
    Watch("a server to be back", [&] {
      const ServerId present = cluster.server(server).info().id;
      return present != earlier && cluster.map().IsLive(present) &&
             std::ranges::none_of(Status().tablets,
                                  [&](const auto& one) { return turn.IsUnfinishedIn(one); });
    });
  }

  const size_t servers_;
  bool is_over_ = false;
};

struct Task {
  std::string_view name;
  void (Fleet::*run)();
};
constexpr std::array kTasks{Task{"a move", &Fleet::MoveARange},
                            Task{"five drains", &Fleet::DrainServers},
                            Task{"twenty restarts", &Fleet::RestartServers},
                            Task{"relieving a hot server", &Fleet::RelieveAHotServer},
                            Task{"growth by half", &Fleet::GrowByHalf}};

std::vector<Duration> TimeTheTasks(Fleet& fleet) {
  std::vector<Duration> times;
  for (const Task& task : kTasks) {
    const Instant began = fleet.world.now();
    (fleet.*task.run)();
    times.push_back(fleet.world.now() - began);
  }
  return times;
}

}  // namespace

Tally RunAmidNoise(World& world, size_t servers) {
  Random victims(world.random.Next());
  std::vector<Duration> at_rest;
  {
    World quiet(world.random.Next(), Verbosity::kSilent);
    Fleet fleet(quiet, servers);
    at_rest = TimeTheTasks(fleet);
  }

  Fleet fleet(world, servers);
  fleet.KeepLimping(victims);
  fleet.RunFor(kLimpLasts);
  const auto has_stand_ins = [](const Tablet& tablet) { return !tablet.stand_ins.empty(); };
  Expect(std::ranges::any_of(fleet.cluster.map().tablets(), has_stand_ins), "no limp was found");
  const std::vector<Duration> amid_noise = TimeTheTasks(fleet);
  fleet.EndNoise();
  for (size_t i = 0; i < kTasks.size(); ++i) {
    world.trace.Note("{} took {:.2f} s at rest, and {:.2f} s amid noise", kTasks[i].name,
                     Seconds(at_rest[i]), Seconds(amid_noise[i]));
  }
  for (size_t i = 0; i < kTasks.size(); ++i) {
    Expect(amid_noise[i] <= 2 * at_rest[i], "{} took {:.2f} s, and {:.2f} s without noise",
           kTasks[i].name, Seconds(amid_noise[i]), Seconds(at_rest[i]));
  }
  ExpectPromisesKept(fleet, Losses::kTolerable, /*ends_with_read_back=*/false);
  return fleet.tally();
}

}  // namespace gimbal::sim
