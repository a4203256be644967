// The links between servers are full, while the servers' small reports still get through.
// A change of members must then send little.

#include <list>
#include <map>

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

// It begins at each phase of the detector's period.
void TheOnsetOfASurgeChangesNoMember(Story& s) {
  s.traffic.Hush();
  const Nodes members = s.tablet().members;
  for (int surges = 0; surges < 5; ++surges) {
    s.RunFor(10s);
    const auto full = s.Lose<LinkReport>([&](const Envelope& envelope) {
      LinkReport report = *envelope.As<LinkReport>();
      if (std::exchange(report.link_is_full, true)) return false;
      s.Forge(envelope, std::move(report));
      return true;
    });
    const Obstacle queue(
        s.world.network,
        [&](const Envelope& e) { return e.from == members[0] && e.to == members[1]; }, 900ms);
    s.RunFor(1100ms);
    Expect(s.tablet().members == members, "a member has been replaced");
  }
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

void HandoverSendsOnlyWhatAMemberLacks(Story& s) {
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  const Tablet before = s.tablet();
  const auto acks = s.Lose<Ack>(From(before.members[2]));
  const std::string value(2000, 'v');
  const Awaited shared = s.Begin("SET k " + value);
  s.SeeWaiting(shared);
  auto appends = s.Lose<Append>(To(before.members[1]));
  const Awaited unshared = s.Begin("SET l " + value);
  s.SeeWaiting(unshared);

  std::map<NodeId, size_t> copies_sent;
  const auto count = [&](const Envelope& envelope, const auto& message) {
    if (envelope.to == envelope.from) return;
    size_t copies = 0;
    for (const LogTail& tail : message.tails) {
      for (const Entry& entry : tail.pending) copies += entry.records.size() / value.size();
    }
    copies_sent[envelope.to] = std::max(copies_sent[envelope.to], copies);
  };
  const auto answers = s.Watch<Sealed>(count);
  const auto installs = s.Watch<Install>(count);
  s.Crash(before.members[2]);
  s.AwaitEpochAfter(before.epoch);
  appends.Lift();
  s.See(shared, "+OK");
  s.See(unshared, "+OK");
  Expect(copies_sent[before.Owner()] == 0, "the owner was sent its own entries");
  Expect(copies_sent[before.members[1]] == 1, "the backup was not sent just what it lacked");
  s.RunFor(200ms);
  s.See(s.BeginAt(before.members[1], "GET k"), value);
  s.See(s.BeginAt(before.members[1], "GET l"), value);
}

void AHandoverStallsOnlyWhenItsBytesStop(Story& s) {
  s.traffic.Hush();
  const ServerNumber target = s.Outsider();
  const auto installs =
      s.Lose<Install>([&](const Envelope& e) { return NumberOf(e.from) == target; });
  auto moving = s.Lose<Report>([&](const Envelope& envelope) {
    Report report = *envelope.As<Report>();
    if (NumberOf(envelope.from) != target || std::exchange(report.carries_a_handover, true))
      return false;
    s.Forge(envelope, std::move(report));
    return true;
  });
  s.Move({.slots = s.tablet().slots, .to = NameOf(target)});
  s.Await("the proposal", [&] { return NumberOf(s.tablet().Owner()) == target; });
  const Epoch proposed = s.tablet().epoch;
  s.RunFor(10s);
  Expect(s.tablet().epoch == proposed, "it was proposed again while its log was on the way");
  moving.Lift();
  s.Await(
      "another proposal", [&] { return s.tablet().epoch > proposed; }, 1s);
}

// The backup's messages claim an entry that it lacks, so its peers leave that out.
template <typename Claim>
void MoveWhileABackupOverstatesItsLog(Story& s, size_t new_owner, std::string_view mark) {
  s.See("SET k old", "+OK");
  const Nodes members = s.tablet().members;
  auto appends = s.Lose<Append>(To(members[1]));
  const Awaited write = s.Begin("SET k new");
  s.SeeWaiting(write);
  const auto overstated = s.Lose<Claim>([&](const Envelope& envelope) {
    Claim claim = *envelope.As<Claim>();
    if (envelope.from != members[1] || claim.has.empty()) return false;
    const Version end = EndOf(EpochOf(claim.has.front().through));
    if (claim.has.front().through == end) return false;
    for (HeldEntries& held : claim.has) held.through = end;
    s.Forge(envelope, std::move(claim));
    return true;
  });
  s.MoveTo(NumberOf(members[new_owner]));
  appends.Lift();
  s.See(write, "+OK");
  s.RunFor(200ms);
  s.See(s.BeginAt(members[1], "GET k"), "new");
  s.Saw(mark);
}

void ABackupAsksForEntriesThatWereLeftOut(Story& s) {
  MoveWhileABackupOverstatesItsLog<Sealed>(s, 2, "backup.lacked_omitted_entries");
}

void AnOwnerAsksForEntriesThatWereLeftOut(Story& s) {
  MoveWhileABackupOverstatesItsLog<Seal>(s, 1, "handover.asked_for_whole_logs");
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
          {"the-onset-of-a-surge-changes-no-member", TheOnsetOfASurgeChangesNoMember},
          {"a-handover-sends-only-what-a-member-lacks", HandoverSendsOnlyWhatAMemberLacks},
          {"a-handover-stalls-only-when-its-bytes-stop", AHandoverStallsOnlyWhenItsBytesStop},
          {"a-backup-asks-for-entries-that-were-left-out", ABackupAsksForEntriesThatWereLeftOut},
          {"an-owner-asks-for-entries-that-were-left-out", AnOwnerAsksForEntriesThatWereLeftOut},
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
