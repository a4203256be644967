#include "sim/cases/suites.h"
#include "sim/scenario/checks.h"

namespace gimbal::sim {

Tally RunLargeCluster(World& world) {
  Scenario scenario(world, {.servers = 1000, .zones = 3, .tablets_per_shard = 4},
                    {.gap = 1ms, .workload = {.cold_keys_max = 2000}});
  scenario.traffic.Start();
  scenario.RunFor(200ms);

  const SlotRange slots{0, 99};
  const ServerNumber target = scenario.Outsider(slots.first);
  scenario.Move({.slots = slots, .to = NameOf(target)});
  scenario.AwaitSettled();
  Expect(NumberOf(scenario.cluster.TabletOf(slots.last).Owner()) == target, "nothing moved");
  ExpectNoErrorsYet(scenario);

  scenario.faults.Crash(scenario.cluster.server(target));
  ExpectServiceBy(scenario, world.now() + kRecoveryBound);
  return Conclude(scenario);
}

}  // namespace gimbal::sim
