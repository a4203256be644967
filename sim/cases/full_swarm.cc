// Clients fill a cluster until every tablet refuses writes. Then servers crash and come back, and
// the cluster must return to three copies with nothing deleted.

#include <algorithm>

#include "sim/cases/suites.h"
#include "sim/scenario/checks.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kBudget = 8 << 20;
constexpr Duration kHealingBound = 60s;
// Full machines swap their copies in pieces as small as the room that they have left.
constexpr Duration kPartingBound = 120s;

}  // namespace

Tally RunFullSwarm(World& world) {
  Random& random = world.random;
  Scenario scenario(world,
                    {.servers = random.OneOf<size_t>({5, 5, 6, 8}),
                     .tablets_per_shard = random.OneOf<size_t>({1, 2, 4}),
                     .chunk_bytes = 32 * 1024,
                     .memory_budget = kBudget},
                    {.workload = {.seed = random.Next(), .slots = {0, 15}, .cold_keys_max = 20}});
  Cluster& cluster = scenario.cluster;
  scenario.traffic.Start();
  scenario.traffic.Burst(100, 10ms);
  scenario.RunFor(20ms);

  const auto stride = random.OneOf<size_t>({4, 16});
  const auto ballast_in = [&](SlotRange range, std::string name) {
    std::vector<Slot> slots;
    for (size_t slot = range.first; slot <= range.last; slot += stride) slots.push_back(slot);
    return Ballast(scenario, std::move(slots), kBudget / 1024, std::move(name));
  };
  Ballast ballast = ballast_in(kAllSlots, "ballast");
  ballast.FillTo(1);
  for (const auto held = cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    ballast_in(tablet.slots, "topping").FillTo(1);
  }
  scenario.RunFor(2s);

  const Nodes members = cluster.TabletOf(random.Below(kSlotCount)).members;
  const size_t spared = random.Below(kCopies);
  std::vector<ServerNumber> victims;
  for (size_t i = 0; i < kCopies; ++i) {
    if (i == spared) continue;
    victims.push_back(NumberOf(members[i]));
    scenario.faults.Crash(scenario.ServerOf(members[i]));
  }
  for (const ServerNumber victim : victims) {
    scenario.RunFor(random.OneOf<Duration>({100ms, 2s, 2s, 7s}));
    cluster.StartServer(victim);
  }
  const Instant began = world.now();
  scenario.Await(
      "the full cluster to heal", [&] { return cluster.IsSettled() && cluster.HasEveryServer(); },
      kHealingBound);
  world.trace.Note("it has healed in {:.1f} s", Seconds(world.now() - began));
  ExpectWithinBudgets(scenario);
  ballast.ExpectIntact();
  return Conclude(scenario, Losses::kTolerable);
}

Tally RunFullMachinesSwarm(World& world) {
  Random& random = world.random;
  const auto machines = random.OneOf<size_t>({3, 3, 4});
  Scenario scenario(world,
                    {.servers = 2 * machines,
                     .servers_per_machine = 2,
                     .tablets_per_shard = random.OneOf<size_t>({1, 2, 4}),
                     .chunk_bytes = 32 * 1024,
                     .memory_budget = kBudget},
                    {.workload = {.seed = random.Next(), .slots = {0, 15}, .cold_keys_max = 20}});
  Cluster& cluster = scenario.cluster;
  scenario.traffic.Start();
  scenario.traffic.Burst(100, 10ms);
  scenario.RunFor(20ms);

  std::vector<Slot> slots;
  for (size_t slot = 0; slot < kSlotCount; slot += 4) slots.push_back(slot);
  Ballast ballast(scenario, std::move(slots), kBudget / 1024);
  const auto fullness = random.OneOf<double>({0.85, 0.9, 0.95, 1});
  ballast.FillTo(fullness);
  scenario.RunFor(2s);
  world.trace.Note("{} machines are filled to {:.3f}", machines, ballast.Fullness());

  // The first to return is given copies of the second, though its neighbour has them too.
  Nodes victims = cluster.TabletOf(random.Below(kSlotCount)).members;
  // A step that gives a server room to serve adds a member, and three crashes may lose a tablet.
  victims.resize(kCopies);
  victims.erase(victims.begin() + random.Below(kCopies));
  for (const NodeId victim : victims) scenario.faults.Crash(scenario.ServerOf(victim));
  for (const NodeId victim : victims) {
    scenario.RunFor(random.OneOf<Duration>({2s, 10s}));
    cluster.StartServer(NumberOf(victim));
  }
  const Instant began = world.now();
  const auto is_apart = [&](const Tablet& tablet) {
    return cluster.map().IsOnThreeMachines(tablet);
  };
  scenario.Await(
      "the copies to be on three machines",
      [&] {
        return cluster.IsSettled() && cluster.HasEveryServer() &&
               std::ranges::all_of(cluster.map().tablets(), is_apart);
      },
      kPartingBound);
  world.trace.Note("it has healed in {:.1f} s, with {} tablets", Seconds(world.now() - began),
                   cluster.map().tablets().size());
  ExpectWithinBudgets(scenario);
  ballast.ExpectIntact();
  return Conclude(scenario, Losses::kTolerable);
}

}  // namespace gimbal::sim
