// A server that still answers, but is much slower than the others.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr Duration kEjectionBound = 5s;

bool HoldsAny(Story& s, NodeId node) {
  return std::ranges::any_of(s.cluster.map().tablets(),
                             [&](const Tablet& tablet) { return Includes(tablet.members, node); });
}

void Delay(Story& s, NodeId node) { s.faults.Slow(NumberOf(node), 20ms); }
void Starve(Story& s, NodeId node) { s.faults.Starve(s.ServerOf(node), 90ms, 10ms); }

void ExpectEjection(Story& s, NodeId node) {
  s.Await(
      "the limping server to lose its tablets", [&] { return !HoldsAny(s, node); }, kEjectionBound);
}

void ExpectNoChangeFor(Story& s, Duration length) {
  const MapVersion version = s.cluster.map().version();
  s.RunFor(length);
  Expect(s.cluster.map().version() == version, "the map changed");
}

template <void (*kHarm)(Story&, NodeId), size_t kMember>
void ALimpingMemberIsReplaced(Story& s) {
  const NodeId slow = s.tablet().members[kMember];
  s.See("SET k old", "+OK");
  kHarm(s, slow);
  ExpectEjection(s, slow);
  s.AwaitSettled();
  s.See("GET k", "old");
  const Instant began = s.world.now();
  s.See("SET k new", "+OK");
  Expect(s.world.now() - began < 5ms, "a write still waits for it");
  ExpectNoErrorsYet(s);
}

void ALimpingServerReturnsOnlyWhenWell(Story& s) {
  const NodeId slow = s.tablet().Owner();
  const MoveRequest back{.slots = s.tablet().slots, .to = NameOf(NumberOf(slow))};
  Delay(s, slow);
  ExpectEjection(s, slow);
  s.AwaitSettled();
  s.Order([](Admin& admin) { admin.SetBalancer(true, [](const auto&) {}); });
  Expect(!s.RunUntil([&] { return s.HasReached("coordinator.limp_ended"); }, 20s), "it is back");
  Expect(!HoldsAny(s, slow) && !s.TryMove(back).ok(), "it was given a tablet");

  s.faults.EndAll();
  s.Await("the balancer to give it tablets", [&] { return HoldsAny(s, slow); });
  s.Order([](Admin& admin) { admin.SetBalancer(false, [](const auto&) {}); });
}

void WithNoReplacementALimpingOwnerStaysABackup(Story& s) {
  const Nodes before = s.tablet().members;
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    const auto is_it = [&](NodeId node) { return NumberOf(node) == server; };
    if (std::ranges::any_of(before, is_it)) continue;
    s.faults.Crash(s.cluster.server(server));
    s.RunFor(1s);
    s.AwaitSettled();
  }
  Delay(s, before.front());
  s.Await(
      "a new owner", [&] { return s.tablet().Owner() != before.front(); }, kEjectionBound);
  s.AwaitSettled();
  Expect(std::ranges::is_permutation(before, s.tablet().members), "the members changed");
  ExpectNoChangeFor(s, 5s);
  s.See("SET k v", "+OK");

  s.world.network.Heal();
  s.Await("the old owner", [&] { return s.tablet().members == before; });
}

void WhenManyAreSlowNoneIsEjected(Story& s) {
  for (const ServerNumber server : {0, 3, 6}) {
    s.faults.Slow(server, 20ms);
    s.RunFor(500ms);
  }
  ExpectNoChangeFor(s, 10s);
}

// The 99th percentile of a round trip is about 10 ms, and hosts lose their CPUs in turn.
void NobodyIsEjectedOnANoisyNetwork(Story& s) {
  s.world.network.weather.straggle = 0.05;
  s.world.network.weather.straggle_max = 15ms;
  for (int spell = 0; spell < 12; ++spell) {
    ServerProcess& victim = s.cluster.server(s.world.random.Below(3));
    s.faults.Starve(victim, 90ms, 10ms);
    ExpectNoChangeFor(s, 1800ms);
    s.faults.EndAll();
    s.faults.Starve(victim, 10ms, 10ms);
    ExpectNoChangeFor(s, 3s);
    s.faults.EndAll();
  }
}

void ASlowServerIsNotEjectedWhileItFills(Story& s) {
  s.See("SET k v", "+OK");
  auto stalled = s.Lose<SlotChunk>();
  const NodeId target = s.MoveTo(s.Outsider());
  Delay(s, target);
  s.RunFor(kEjectionBound);
  Expect(s.tablet().Owner() == target, "it was ejected");
  stalled.Lift();
  ExpectEjection(s, target);
}

}  // namespace

std::vector<Script> LimpStories() {
  return {{"an-owner-with-slow-links-is-replaced", ALimpingMemberIsReplaced<Delay, 0>},
          {"a-backup-with-slow-links-is-replaced", ALimpingMemberIsReplaced<Delay, 1>},
          {"an-owner-with-a-tenth-of-its-cpu-is-replaced", ALimpingMemberIsReplaced<Starve, 0>},
          {"a-limping-server-returns-only-when-well", ALimpingServerReturnsOnlyWhenWell},
          {"with-no-replacement-a-limping-owner-stays-a-backup",
           WithNoReplacementALimpingOwnerStaysABackup},
          {"when-many-are-slow-none-is-ejected", WhenManyAreSlowNoneIsEjected},
          {"nobody-is-ejected-on-a-noisy-network", NobodyIsEjectedOnANoisyNetwork},
          {"a-slow-server-is-not-ejected-while-it-fills", ASlowServerIsNotEjectedWhileItFills}};
}

}  // namespace gimbal::sim
