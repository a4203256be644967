// Clients fill a cluster until every tablet refuses writes. Then servers crash and come back, and
// the cluster must return to three copies with nothing deleted.

#include <algorithm>

#include "sim/cases/suites.h"
#include "sim/scenario/checks.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kBudget = 8 << 20;
constexpr Duration kHealingBound = 60s;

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
  const auto ballast_in = [&](SlotRange range) {
    std::vector<Slot> slots;
    for (size_t slot = range.first; slot <= range.last; slot += stride) slots.push_back(slot);
    return Ballast(scenario, std::move(slots), kBudget / 1024);
  };
  Ballast ballast = ballast_in(kAllSlots);
  ballast.FillTo(1);
  for (const Tablet& tablet : cluster.SharedMap()->tablets()) ballast_in(tablet.slots).FillTo(1);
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

}  // namespace gimbal::sim
