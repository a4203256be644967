// A copy finds a server that can take it, whatever it is made for.

#include "sim/stories/order_steps.h"

namespace gimbal::sim {
namespace {

template <int kPercent, bool kIsADrain>
void AServerOfAFullClusterIsEmptied(Story& s) {
  Ballast ballast = SpreadBallast(s, 20);
  ballast.FillTo(kPercent / 100.0);
  s.RunFor(2s);
  kIsADrain ? s.Drain(0) : s.faults.Terminate(s.cluster.server(0));
  s.Await(
      "the server to hold nothing", [&] { return HoldsNothing(s, 0); }, 60s);
  ballast.ExpectIntact();
  ExpectWithinBudgets(s);
}

}  // namespace

std::vector<Script> PlacingStories() {
  using enum Cause;
  constexpr Shape kSmall{.chunk_bytes = 32 * kKiB, .memory_budget = 16 * kMiB};
  return {
      {"a-drain-splits-what-fits-nowhere-whole", AServerOfAFullClusterIsEmptied<78, true>, kSmall},
      {"a-leaver-splits-what-fits-nowhere-whole", AServerOfAFullClusterIsEmptied<78, false>,
       kSmall},
      {"a-leaver-takes-the-room-that-a-repair-would", AServerOfAFullClusterIsEmptied<84, false>,
       kSmall},
  };
}

}  // namespace gimbal::sim
