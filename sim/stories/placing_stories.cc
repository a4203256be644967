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

// As behind a wrong MTU, which lets pings and small writes pass.
template <Cause kCause>
void ACopyThatGetsNoDataGoesElsewhere(Story& s) {
  Ballast ballast = SpreadBallast(s, 100);
  ballast.FillTo(ballast.Fullness() + 0.002);
  std::optional<ServerNumber> deaf;
  const Obstacle link = s.Lose<SlotChunk>([&](const Envelope& envelope) {
    if (!deaf) deaf = NumberOf(envelope.to);
    return deaf == NumberOf(envelope.to);
  });
  if (kCause == Cause::kRepair) s.faults.Crash(s.cluster.server(0));
  if (kCause == Cause::kDeparture) s.faults.Terminate(s.cluster.server(0));
  if (kCause == Cause::kDrain) s.Drain(0);
  s.Await("the status to name the server", [&] {
    const auto said = s.cluster.ActiveCoordinator()->admin()->Status().obstacles;
    return !said.empty() && deaf &&
           said.front().starts_with(NameOf(*deaf) + " has lately got none");
  });
  s.Await(
      "three copies elsewhere", [&] { return HoldsNothing(s, 0) && s.cluster.IsSettled(); }, 45s);
  ballast.ExpectIntact();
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
      {"a-repair-that-gets-no-data-goes-elsewhere", ACopyThatGetsNoDataGoesElsewhere<kRepair>,
       kSmall},
      {"a-departure-that-gets-no-data-goes-elsewhere", ACopyThatGetsNoDataGoesElsewhere<kDeparture>,
       kSmall},
      {"a-drain-that-gets-no-data-goes-elsewhere", ACopyThatGetsNoDataGoesElsewhere<kDrain>,
       kSmall}};
}

}  // namespace gimbal::sim
