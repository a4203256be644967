// Servers that reach each other and clients, but no coordinator: see shard/membership_lease.h.

#include "sim/stories/disk_steps.h"
#include "wire/timing.h"

namespace gimbal::sim {
namespace {

// The workload's history must stay whole, so these stories lose a slot that it does not use.
Nodes WriteToASlotApart(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.traffic.Hush();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  s.See("SET k first", "+OK");
  return s.tablet().members;
}

void CutFromCoordinators(Story& s, const Nodes& nodes) {
  for (const NodeId node : nodes) {
    for (uint16_t i = 0; i < s.cluster.shape().coordinators; ++i) {
      s.faults.Cut(NumberOf(node), s.cluster.coordinator(i).host());
    }
  }
}

void CutFromOtherServers(Story& s, const Nodes& nodes) {
  for (ServerNumber other = 0; other < s.cluster.shape().servers; ++other) {
    if (std::ranges::count(nodes, other, NumberOf) > 0) continue;
    for (const NodeId node : nodes) s.faults.Cut(NumberOf(node), other);
  }
}

void AwaitUnavailable(Story& s) {
  s.Await("the members to be down", [&] {
    return std::ranges::none_of(
        s.tablet().members, [&](NodeId member) { return s.cluster.map().IsLive(member.server); });
  });
}

// The operator is as quick as one can be.
void AnIslandStopsBeforeItIsGivenUp(Story& s) {
  const Nodes island = WriteToASlotApart(s);
  CutFromCoordinators(s, island);
  CutFromOtherServers(s, island);
  AwaitUnavailable(s);
  s.See(s.BeginAt(island.front(), "GET k"), "first");
  s.AcceptLoss();
  s.Saw("coordinator.awaited_a_lease");
  s.Await("a write", [&] { return s.Do("SET k second") == "+OK\r\n"; });
  const Awaited write = s.BeginAt(island.front(), "SET k third");
  for (const NodeId member : island) s.See(s.BeginAt(member, "GET k"), "-TRYAGAIN");
  s.See(write, "-TRYAGAIN");
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "second");
}

// The order is for other slots, which were lost long ago. One shard is slow to say what it has.
void AnIslandThatFormsDuringAnOrderStopsFirst(Story& s) {
  const Nodes first = WriteToASlotApart(s);
  const auto is_elsewhere = [&](const Tablet& tablet) {
    return tablet.slots.first > kSlotCount / 2 && !Includes(first, tablet.Owner());
  };
  const Nodes lost = std::ranges::find_if(s.cluster.map().tablets(), is_elsewhere)->members;
  for (const NodeId member : lost) s.Crash(member);
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(2 * kMembershipLease);
  const Nodes island = s.tablet().members;
  auto spans = s.Lose<SpanReply>();
  s.Order([](Admin& admin) { admin.Recover({.accept_loss = true}, [](const auto&) {}); });
  s.RunFor(10ms);
  CutFromCoordinators(s, island);
  CutFromOtherServers(s, island);
  s.Await("the island to be down", [&] {
    return std::ranges::none_of(island,
                                [&](NodeId one) { return s.cluster.map().IsLive(one.server); });
  });
  spans.Lift();
  s.RunFor(200ms);
  if (s.tablet().voids.empty()) s.AcceptLoss();
  s.Await("a write", [&] { return s.Do("SET k second") == "+OK\r\n"; });
  s.See(s.BeginAt(island.front(), "GET k"), "-TRYAGAIN");
}

// Its polls get through, and the other servers answer that it is down.
void AnIslandIsNotVouchedForOnceItIsDown(Story& s) {
  const Nodes island = WriteToASlotApart(s);
  CutFromCoordinators(s, island);
  const auto is_lost = [&](const Envelope& e) {
    return Includes(island, e.from) != Includes(island, e.to) && e.As<MapCheck>() == nullptr &&
           e.As<MapChecked>() == nullptr;
  };
  const Obstacle all_but_polls(s.world.network, is_lost, Duration{});
  AwaitUnavailable(s);
  s.AcceptLoss();
  s.Await("a write", [&] { return s.Do("SET k second") == "+OK\r\n"; });
  s.See(s.BeginAt(island.front(), "GET k"), "-TRYAGAIN");
}

void ExpectTheIslandToHaveStopped(Story& s, const Nodes& island) {
  s.See(s.BeginAt(island.front(), "GET k"), "-TRYAGAIN");
  s.See(s.BeginAt(island.front(), "SET k third"), "-TRYAGAIN");
}

// They are half of the servers that their own map has as up.
void AnIslandCountsTheServersThatWereAway(Story& s) {
  const Nodes island = WriteToASlotApart(s);
  std::vector<ServerNumber> away;
  while (away.size() + 2 * island.size() < s.cluster.shape().servers) {
    s.faults.Crash(s.cluster.server(away.emplace_back(s.Outsider())));
    s.RunFor(kRecoveryBound);
    s.AwaitSettled();
  }
  CutFromCoordinators(s, island);
  CutFromOtherServers(s, island);
  for (const ServerNumber server : away) s.cluster.StartServer(server);
  s.RunFor(2 * kMembershipLease);
  s.AcceptLoss();
  s.Await("a write", [&] { return s.Do("SET k second") == "+OK\r\n"; });
  ExpectTheIslandToHaveStopped(s, island);
}

void AFrozenIslandWakesWithoutItsLease(Story& s) {
  const Nodes island = WriteToASlotApart(s);
  s.RunFor(1s);
  for (const NodeId node : island) s.faults.Freeze(s.ServerOf(node), Process::Counter::kRunsOn);
  CutFromCoordinators(s, island);
  CutFromOtherServers(s, island);
  s.RunFor(kMembershipLease);
  s.AcceptLoss();
  s.Await("a write", [&] { return s.Do("SET k second") == "+OK\r\n"; });
  for (const NodeId node : island) s.ServerOf(node).Resume();
  s.RunFor(1s);
  ExpectTheIslandToHaveStopped(s, island);
}

// No request waits, for as long as the coordinators are away, though a minority has crashed too.
void LeasesNeedNoCoordinator(Story& s) {
  const Nodes members = WriteToASlotApart(s);
  s.faults.CrashEveryCoordinator();
  s.faults.Crash(s.cluster.server(s.Outsider()));
  s.faults.Crash(s.cluster.server(s.Outsider()));
  for (const Instant end = s.world.now() + 3 * kMembershipLease; s.world.now() < end;) {
    s.RunFor(50ms);
    const Instant began = s.world.now();
    s.See("SET k first", "+OK");
    s.See(s.BeginAt(members.back(), "GET k"), "first");
    Expect(s.world.now() - began < 100ms, "a request has waited for a lease");
  }
  s.Saw("lease.renewed_by_servers");
}

// Its backups hear the coordinator, so nobody would replace it.
void AnOwnerHasItsLeaseFromItsBackups(Story& s) {
  const Nodes members = WriteToASlotApart(s);
  const NodeId owner = members.front();
  const Obstacle checks = s.Lose<MapCheck>(
      [&](const Envelope& e) { return e.from == owner && !Includes(members, e.to); });
  s.RunFor(2 * kMembershipLease);
  s.See(s.BeginAt(owner, "SET k second"), "+OK");
}

}  // namespace

std::vector<Script> IslandStories() {
  return {{"an-island-stops-before-it-is-given-up", AnIslandStopsBeforeItIsGivenUp},
          {"an-island-that-forms-during-an-order-stops-first",
           AnIslandThatFormsDuringAnOrderStopsFirst},
          {"an-island-is-not-vouched-for-once-it-is-down", AnIslandIsNotVouchedForOnceItIsDown},
          {"an-island-counts-the-servers-that-were-away", AnIslandCountsTheServersThatWereAway},
          {"a-frozen-island-wakes-without-its-lease", AFrozenIslandWakesWithoutItsLease},
          {"leases-need-no-coordinator", LeasesNeedNoCoordinator},
          {"an-owner-has-its-lease-from-its-backups", AnOwnerHasItsLeaseFromItsBackups}};
}

}  // namespace gimbal::sim
