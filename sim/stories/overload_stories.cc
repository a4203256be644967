// The links between servers are full, while the servers' small reports still get through.

#include <list>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// Until it is lifted, what servers send each other is that late, or is lost. One link in
// `stuck_one_in` loses everything, for ten seconds in each fifteen.
class FullLinks {
 public:
  FullLinks(Story& s, uint64_t stuck_one_in)
      : network_(s.world.network),
        tap_(network_.AddTap([&world = s.world, began = s.world.now(), stuck_one_in](Envelope& e) {
          if (e.from.IsCoordinator() || e.to.IsCoordinator() || e.from.server == e.to.server)
            return;
          const uint64_t link = 31 * NumberOf(e.from) + 17 * NumberOf(e.to);
          const Duration full_for = world.now() - began;
          const bool is_stuck = stuck_one_in > 0 && link % stuck_one_in == 0;
          e.lost |= world.random.Chance(0.3) || (is_stuck && full_for % 15s < 10s);
          e.held += world.random.Between(300ms, 1200ms);
        })) {}
  FullLinks(const FullLinks&) = delete;
  ~FullLinks() { network_.RemoveTap(tap_); }

 private:
  Network& network_;
  Network::TapId tap_;
};

void Overload(Story& s, Duration length, uint64_t stuck_one_in) {
  s.See("SET k old", "+OK");
  s.traffic.Hush();
  s.RunFor(100ms);
  const MapVersion version = s.cluster.map().version();
  {
    const FullLinks full(s, stuck_one_in);
    s.RunFor(length);
  }
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.RunFor(5s);
  Expect(s.cluster.map().version() == version, "the overload has changed the map");
  s.See("GET k", "old");
}

void AnOverloadOfManyChangesNoMember(Story& s) { Overload(s, 45s, /*stuck_one_in=*/7); }
void AnOverloadOfFewChangesNoMember(Story& s) { Overload(s, 25s, /*stuck_one_in=*/0); }

void ALongOverloadOfFewChangesNoMember(Story& s) {
  for (int gone = 0; gone < 3; ++gone) {
    s.faults.Crash(s.cluster.server(s.Outsider()));
    s.RunFor(kRecoveryBound);
    s.AwaitSettled();
  }
  s.RunFor(30s);
  Overload(s, 45s, /*stuck_one_in=*/0);
}

void ACrashInAnOverloadIsActedOn(Story& s) {
  s.See("SET k old", "+OK");
  s.traffic.Hush();
  const NodeId owner = s.tablet().Owner();
  {
    const FullLinks full(s, /*stuck_one_in=*/0);
    s.RunFor(8s);
    s.Crash(owner);
    s.Await(
        "its replacement", [&] { return !Includes(s.tablet().members, owner); }, 1s);
    s.RunFor(8s);
  }
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET k", "old");
}

// One fault would explain it, but it still answers.
void ALinkThatFillsUpAgainChangesNoMember(Story& s) {
  Overload(s, 5s, /*stuck_one_in=*/0);
  const Nodes members = s.tablet().members;
  const auto is_on_it = [&](const Envelope& e) {
    return e.from == members[0] && e.to == members[1];
  };
  std::list<Obstacle> queue;
  for (const Duration more : {100ms, 100ms, 300ms}) {
    queue.emplace_back(s.world.network, is_on_it, more);
    s.RunFor(1s);
  }
  s.RunFor(20s);
  Expect(s.tablet().members == members, "a member has been replaced");
  s.faults.Cut(NumberOf(members[0]), NumberOf(members[1]));
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
}

// It alone carries nothing, so the others' being full does not excuse it for ever.
void ACutInAnOverloadIsRepaired(Story& s) {
  s.traffic.Hush();
  s.RunFor(100ms);
  const Nodes members = s.tablet().members;
  const FullLinks full(s, /*stuck_one_in=*/0);
  s.RunFor(4s);
  s.faults.Cut(NumberOf(members[0]), NumberOf(members[1]));
  s.Await(
      "an end to be replaced", [&] { return s.tablet().members != members; }, 33s);
}

// A queue builds up around one zone until a round trip takes 0.5 s, and then stalls for a moment,
// as TCP does. Most round trips are late for good, but the other zones have three sound servers.
Tally OneSlowZoneStopsNoTablet(World& world) {
  Scenario s(world, {.servers = 5, .zones = 3}, {});
  const auto is_slow = [](NodeId node) { return NumberOf(node) % 3 == 0; };
  const auto crosses = [&](const Envelope& e) {
    return !e.from.IsCoordinator() && !e.to.IsCoordinator() && is_slow(e.from) != is_slow(e.to);
  };
  std::list<Obstacle> queue;
  while (queue.size() < 10) {
    queue.emplace_back(world.network, crosses, 25ms);
    s.RunFor(500ms);
  }
  queue.emplace_back(world.network, crosses, 1s);
  s.RunFor(1s);
  queue.pop_back();
  s.RunFor(10s);
  for (int looks = 0; looks < 20; ++looks) ExpectServiceBy(s, world.now() + kRecoveryBound);
  queue.clear();
  return Conclude(s);
}

// They still reach the coordinators. Among three machines that looks much like full links.
Tally TwoServersCutFromTheirPeersCostUnder2s(World& world) {
  Scenario s(world, {.servers = 6, .servers_per_machine = 2}, {});
  s.RunFor(4s);
  for (const ServerNumber cut : {0, 2}) {
    for (ServerNumber peer = 0; peer < 6; ++peer) s.faults.Cut(cut, peer);
  }
  ExpectServiceBy(s, world.now() + kRecoveryBound);
  return Conclude(s);
}

}  // namespace

constexpr Shape kManyInZones{.servers = 21, .zones = 3};

std::vector<Script> KnownOverloadStories() {
  return {{"a-link-that-fills-up-again-changes-no-member", ALinkThatFillsUpAgainChangesNoMember}};
}

std::vector<Script> OverloadStories() {
  return {{"an-overload-of-many-links-changes-no-member", AnOverloadOfManyChangesNoMember,
           kManyInZones},
          {"an-overload-of-few-links-changes-no-member", AnOverloadOfFewChangesNoMember},
          {"a-long-overload-of-few-links-changes-no-member", ALongOverloadOfFewChangesNoMember},
          {"a-crash-in-an-overload-is-acted-on", ACrashInAnOverloadIsActedOn, kManyInZones},
          {"a-cut-in-an-overload-is-repaired", ACutInAnOverloadIsRepaired, kManyInZones}};
}

// They need fewer servers than a Story has.
std::vector<Case> SmallOverloadCases() {
  return {{"story/one-slow-zone-stops-no-tablet", OneSlowZoneStopsNoTablet},
          {"story/two-servers-cut-from-their-peers-cost-under-2-s",
           TwoServersCutFromTheirPeersCostUnder2s}};
}

}  // namespace gimbal::sim
