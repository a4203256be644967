// Reads go on while one member is silent, and none is stale.

#include "sim/clients/library.h"
#include "sim/stories/stories.h"
#include "wire/timing.h"

namespace gimbal::sim {
namespace {

bool Shows(const Awaited& reply, std::string_view value) {
  return reply->value_or("").find(value) != std::string::npos;
}

// Reads that may wait, but must not show the old value once one has shown the new.
class Reader {
 public:
  explicit Reader(Story& s) : s_(s) {}

  Awaited At(NodeId node) {
    const bool was_shown =
        std::ranges::any_of(replies_, [](const Awaited& reply) { return Shows(reply, "new"); });
    replies_.push_back(s_.BeginAt(node, "GET k"));
    s_.RunFor(30ms);
    Expect(!was_shown || !Shows(replies_.back(), "old"), "a stale read");
    return replies_.back();
  }

 private:
  Story& s_;
  std::vector<Awaited> replies_;
};

// Returns the members, once the owner guards its entries.
Nodes SetAndReadAtABackup(Story& s) {
  s.See(s.BeginAt(s.tablet().members[1], "GET k"), Story::kNil);
  s.RunFor(300ms);
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  return s.tablet().members;
}

// The owner does not learn that its entries have arrived.
Obstacle KeepInTheDark(Story& s, NodeId owner) {
  return {s.world.network,
          [owner](const Envelope& e) {
            return e.to == owner && (e.As<Ack>() != nullptr || e.As<CommitQuery>() != nullptr ||
                                     e.As<CommitReply>() != nullptr);
          },
          Duration{}};
}

void Stall(Story& s, NodeId node, Duration length) {
  s.Pause(node);
  s.RunFor(length);
  s.faults.EndAll();
  s.RunFor(3s);
}

void ExpectNoStaleReadAfterAFailover(Story& s, const Tablet& before, NodeId stranded) {
  s.Await("its replacement", [&] { return !Includes(s.tablet().members, stranded); });
  s.See(s.BeginAt(s.AwaitEpochAfter(before.epoch), "SET k new"), "+OK");
  const Awaited read = s.BeginAt(stranded, "GET k");
  s.Await(read);
  Expect(!Shows(read, "old"), "a stale read");
}

template <size_t kSilent>
void ReadsOutlastASlowVerdict(Story& s) {
  for (int i = 0; i < 2; ++i) Stall(s, s.tablet().members[2], 400ms);
  s.AwaitSettled();
  const Nodes members = SetAndReadAtABackup(s);
  const Epoch epoch = s.tablet().epoch;
  auto acks = s.Lose<Ack>(To(members[0]));
  s.BeginAt(members[0], "SET k new");
  s.RunFor(5ms);
  s.Crash(members[kSilent]);
  acks.Lift();
  const Instant start = s.world.now();
  for (size_t i = 0; s.tablet().epoch == epoch || !s.tablet().started; ++i) {
    const Awaited read = s.BeginAt(members[(kSilent + 1 + i % 2) % 3], "GET k");
    s.RunFor(10ms);
    Expect(read->value_or("").starts_with("$3"), "a read waited, {} ms into the silence",
           (s.world.now() - start) / 1ms);
  }
  Expect(s.world.now() > start + kPromise + 100ms, "the verdict was not slow");
}

// The client prefers that zone, so it has no answer from elsewhere to compare the silence with.
void AClientLeavesASilentZoneAtOnce(Story& s) {
  Library library(s.world, s.cluster, s.world.network.AddHost(), {.zone = "z1"});
  s.RunFor(100ms);
  for (ServerNumber server = 1; server < 10; server += 3) s.faults.Pause(s.cluster.server(server));
  constexpr int kReads = 120;
  int answered = 0;
  for (int i = 0; i < kReads; ++i) {
    Expect(library.client.Get(KeyIn(static_cast<Slot>(i * 131), "k"),
                              [&](const client::Result&) { ++answered; }),
           "the client has no room");
  }
  library.process.Wake();
  s.RunFor(10ms);
  Expect(answered == kReads, "only {} reads were answered in time", answered);
}

// Every tablet that keeps its owner has writes waiting when the verdict comes.
void ASilentZonesTabletsTakeTurns(Story& s) {
  const auto is_lost = [](NodeId node) { return NumberOf(node) % 3 == 1; };
  const auto at = [&](NodeId node, Command command) {
    return s.console.Send(Address::Of(node), std::move(command), /*read_only=*/true);
  };
  std::map<Slot, Instant> sealed_at;
  const auto seals = s.Watch<Seal>([&](const Envelope&, const Seal& seal) {
    sealed_at.emplace(seal.proposal.slots.first, s.world.now());
  });
  std::vector<Tablet> tablets = s.cluster.map().tablets();
  std::erase_if(tablets, [&](const Tablet& tablet) { return is_lost(tablet.Owner()); });
  for (ServerNumber server = 1; server < 10; server += 3) s.faults.Pause(s.cluster.server(server));
  const Instant start = s.world.now();
  std::vector<Awaited> writes;
  for (const Tablet& tablet : tablets) {
    for (int i = 0; i < 200; ++i)
      writes.push_back(at(tablet.Owner(), {"SET", KeyIn(tablet.slots.last, "w"), "v"}));
  }
  const auto is_answered = [](const Awaited& reply) { return reply->has_value(); };
  while (!std::ranges::all_of(writes, is_answered)) {
    Expect(s.world.now() < start + kOverduePromise + 50ms, "the writes waited too long");
    std::vector<Awaited> reads;
    for (const Tablet& tablet : tablets)
      reads.push_back(at(tablet.Owner(), {"GET", KeyIn(tablet.slots.last, "r")}));
    s.RunFor(20ms);
    for (const Awaited& read : reads) Expect(*read == Story::kNil, "a read waited");
  }
  for (const Awaited& write : writes) s.See(write, "+OK");
  std::map<int64_t, size_t> sealed_in_tick;
  for (const auto& [slot, time] : sealed_at) ++sealed_in_tick[(time - start) / 10ms];
  Expect(sealed_in_tick.size() >= 8, "all were sealed in {} ticks", sealed_in_tick.size());
  s.Saw("handover.awaited_its_turn");
}

void AFailoverWaitsOnlyForTheVerdict(Story& s) {
  s.Crash(s.tablet().Owner());
  const Duration outage = s.WatchFor(1s);
  Expect(outage <= 3 * kReportInterval + 30ms, "writes stalled for {} ms", outage / 1ms);
}

void FrequentStallsCostNoEpochs(Story& s) {
  for (int i = 0; i < 2; ++i) Stall(s, s.tablet().members[i], 400ms);
  s.AwaitSettled();
  const Epoch epoch = s.tablet().epoch;
  for (int i = 0; i < 3; ++i) Stall(s, s.tablet().members[i], 500ms);
  Expect(s.tablet().epoch == epoch, "a stall changed the members");
}

void TwoMembersOnAnIslandAreWaitedOut(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  const auto is_inside = [&](NodeId node) { return node == members[0] || node == members[1]; };
  const Obstacle sea(
      s.world.network, [&](const Envelope& e) { return is_inside(e.from) != is_inside(e.to); },
      Duration{});
  ExpectNoStaleReadAfterAFailover(s, Tablet(s.tablet()), members[0]);
}

// The member whose log is chosen stopped giving promises long before the other did.
void BothGiversAreWaitedOut(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  const Obstacle cut(
      s.world.network,
      [&](const Envelope& e) {
        const auto touches = [&](NodeId node) { return e.from == node || e.to == node; };
        const bool is_ping = e.As<Ping>() != nullptr || e.As<Pong>() != nullptr;
        return touches(members[2]) && !(is_ping && touches(members[1]));
      },
      Duration{});
  ExpectNoStaleReadAfterAFailover(s, Tablet(s.tablet()), members[2]);
}

void AMoveAcrossTwoBrokenLinksWaitsForNoPromise(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  const ServerNumber target = s.Outsider();
  const auto joins = [&](NodeId one, NodeId other) {
    return NumberOf(one) == target && (other == members[1] || other == members[2]);
  };
  const Obstacle cut(
      s.world.network,
      [&](const Envelope& e) { return joins(e.from, e.to) || joins(e.to, e.from); }, Duration{});
  const auto news = s.Lose<MapUpdate>(
      [&](const Envelope& e) { return e.to == members[1] || e.to == members[2]; });
  std::optional<Instant> sealed_at;
  const auto watch = s.Watch<Seal>([&](const Envelope&, const Seal& seal) {
    if (!sealed_at && seal.proposal.slots.Contains(Story::kSlot)) sealed_at = s.world.now();
  });
  // All of it, or the handover of the rest would seal them.
  const Tablet before = s.tablet();
  s.Move({.slots = before.slots, .to = NameOf(target), .new_backups = true});
  s.See(s.BeginAt(s.AwaitEpochAfter(before.epoch), "SET k new"), "+OK");
  const Duration pause = s.world.now() - sealed_at.value();
  Expect(s.Await(s.BeginAt(members[1], "GET k")).find("old") == std::string::npos, "a stale read");
  Expect(pause < kPromise, "writes stopped for {} ms", pause / 1ms);
}

void AnOwnerDoesNotReadPastAGuardedEntry(Story& s) {
  s.traffic.Hush();
  const Nodes members = SetAndReadAtABackup(s);
  auto dark = KeepInTheDark(s, members[0]);
  s.SeeWaiting(s.Begin("SET k new"));
  Reader reader(s);
  s.See(reader.At(members[1]), "new");
  reader.At(members[0]);
  s.Crash(members[1]);
  s.Await("its replacement", [&] { return !Includes(s.tablet().members, members[1]); });
  s.RunFor(20ms);
  const Awaited read = reader.At(members[0]);
  dark.Lift();
  s.See(read, "new");
}

void ACountWaitsForGuardedEntries(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  auto dark = KeepInTheDark(s, members[0]);
  const std::string key = KeyIn(s.tablet().slots.last, "k");
  s.SeeWaiting(s.console.Send({"SET", key, "new"}));
  s.See(s.console.Send(Address::Of(members[1]), {"GET", key}, /*read_only=*/true), "new");
  const Awaited count = s.console.Send({"SLOTCOUNT", key});
  s.RunFor(20ms);
  dark.Lift();
  s.See(count, "*2\r\n:1\r\n");
}

void DbSizeWaitsForGuardedEntries(Story& s) {
  s.traffic.Hush();
  // The workload's keys must have done expiring.
  s.RunFor(10s);
  const Nodes members = SetAndReadAtABackup(s);
  Client client(s.world, s.cluster);
  const int64_t before = IntegerIn(s.Await(Story::SendOn(client, members[0], {"DBSIZE"})));
  auto dark = KeepInTheDark(s, members[0]);
  s.SeeWaiting(s.Begin("SET j new"));
  s.See(s.BeginAt(members[1], "GET j"), "new");
  const Awaited count = Story::SendOn(client, members[0], {"DBSIZE"});
  s.RunFor(20ms);
  dark.Lift();
  s.See(count, fmt::format(":{}\r\n", before + 1));
}

void BackupsAwaitAnOwnerThatReadsPastItsEntries(Story& s) {
  s.traffic.Hush();
  s.RunFor(7s);
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  const Nodes members = s.tablet().members;
  const auto dark = KeepInTheDark(s, members[0]);
  s.SeeWaiting(s.Begin("SET k new"));
  Reader reader(s);
  reader.At(members[1]);
  s.See(reader.At(members[0]), "old");
}

// The first backup asks only the second. Then one of them asks only the owner.
template <bool kAnswerArrives>
void BackupsAgreeBehindTheOwnersBack(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  s.traffic.Hush();
  s.RunFor(100ms);
  const auto acks = s.Lose<Ack>(To(members[0]));
  NodeId asked = members[2];
  const auto queries = s.Lose<CommitQuery>([&](const Envelope& e) { return e.to != asked; });
  const auto answers = s.Lose<CommitReply>(
      [&](const Envelope& e) { return e.from == members[2] && !kAnswerArrives; });
  s.SeeWaiting(s.Begin("SET k new"));
  Reader reader(s);
  reader.At(members[1]);
  reader.At(members[2]);
  asked = members[0];
  s.See(reader.At(members[kAnswerArrives ? 2 : 1]), "$3");
  s.Saw("backups.agreed_without_the_owner");
}

void AnAnswerCountsOnlyForEarlierReads(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  auto entries = s.Lose<Append>(To(members[2]));
  const Awaited write = s.Begin("SET k new");
  s.SeeWaiting(write);
  const auto commits = s.Lose<Append>(To(members[1]));
  const auto queries = s.Lose<CommitQuery>(To(members[1]));
  const auto answers = s.Hold<CommitReply>(300ms, To(members[1]));
  const Awaited early = s.BeginAt(members[1], "GET k");
  s.SeeWaiting(early);
  entries.Lift();
  s.See(write, "+OK");
  s.See(s.BeginAt(members[1], "GET k"), "new");
  s.See(early, "old");
}

void ScriptsAndCostlyReadsOutlastASilentMember(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  const std::string key = KeyIn(Story::kSlot, "k");
  Command costly{"MGET", key};
  for (int i = 0; i < 3000; ++i) costly.push_back(KeyIn(Story::kSlot, fmt::format("absent{}", i)));
  const std::vector<Command> reads{{"EVAL_RO", "return redis.call('get', KEYS[1])", "1", key},
                                   {"TRANSACT", key, "0", "2", "GET", key},
                                   costly,
                                   {"GET", key}};
  auto entries = s.Lose<Append>(To(members[2]));
  const Awaited write = s.Begin("SET k new");
  s.RunFor(5ms);
  Client client(s.world, s.cluster);
  for (const NodeId member : {members[0], members[1]}) {
    std::vector<Awaited> replies;
    for (const Command& read : reads) {
      Awaited reply = replies.emplace_back(std::make_shared<std::optional<std::string>>());
      client.Call(Address::Of(member), /*read_only=*/true, read,
                  [reply](auto got) { *reply = got; });
    }
    s.RunFor(60ms);
    for (const Awaited& reply : replies) Expect(Shows(reply, "old"), "a read waited");
  }
  entries.Lift();
  s.See(write, "+OK");
}

void OverdueReadsKeepTheirPipelinesOrder(Story& s) {
  const Nodes members = SetAndReadAtABackup(s);
  Client client(s.world, s.cluster);
  const auto send = [&](std::string_view line) {
    return Story::SendOn(client, members[0], Story::Parse(line));
  };
  auto entries = s.Lose<Append>(To(members[2]));
  send("SET k mine");
  const Awaited own = send("GET k");
  s.RunFor(30ms);
  entries.Lift();
  s.See(own, "mine");

  // The first read follows a write. The second follows only the first.
  s.traffic.Hush();
  s.RunFor(200ms);
  const auto acks = s.Hold<Ack>(15ms, To(members[0]));
  const Awaited write = send("SET j mine");
  s.RunFor(3ms);
  auto later_entries = s.Lose<Append>(To(members[2]));
  s.Begin("SET k new");
  s.RunFor(3ms);
  const Awaited first = send("GET k");
  s.See(write, "+OK");
  const Awaited second = send("GET k");
  s.RunFor(30ms);
  later_entries.Lift();
  s.See(first, "new");
  s.See(second, "new");
}

// The target shares no tablet with those two, so nobody notices the cuts.
void AMoveAcrossTwoOldCutsStopsNoWrite(Story& s) {
  const Nodes members = s.tablet().members;
  ServerNumber target = 0;
  while (s.SharesATablet(target, {members[0], members[1]})) ++target;
  for (const size_t i : {0, 1}) s.faults.Cut(target, NumberOf(members[i]));
  s.RunFor(2s);
  s.Move({.slots = s.tablet().slots, .to = NameOf(target), .new_backups = true});
  s.RunFor(100ms);
  const Awaited reply = s.Begin("SET k v");
  Expect(s.RunUntil([&] { return reply->has_value(); }, 500ms), "writes stop for long");
  s.See(reply, "+OK");
}

}  // namespace

std::vector<Script> SilenceStories() {
  return {{"reads-outlast-a-slow-verdict-on-their-owner", ReadsOutlastASlowVerdict<0>},
          {"reads-outlast-a-slow-verdict-on-a-backup", ReadsOutlastASlowVerdict<1>},
          {"a-client-leaves-a-silent-zone-at-once", AClientLeavesASilentZoneAtOnce, {.zones = 3}},
          {"a-silent-zones-tablets-take-turns",
           ASilentZonesTabletsTakeTurns,
           {.zones = 3, .tablets_per_shard = 4}},
          {"a-failover-waits-only-for-the-verdict", AFailoverWaitsOnlyForTheVerdict},
          {"frequent-stalls-cost-no-epochs", FrequentStallsCostNoEpochs},
          {"two-members-on-an-island-are-waited-out", TwoMembersOnAnIslandAreWaitedOut},
          {"both-givers-are-waited-out", BothGiversAreWaitedOut},
          {"a-move-across-two-old-cuts-stops-no-write", AMoveAcrossTwoOldCutsStopsNoWrite},
          {"a-move-across-two-broken-links-waits-for-no-promise",
           AMoveAcrossTwoBrokenLinksWaitsForNoPromise},
          {"an-owner-does-not-read-past-a-guarded-entry", AnOwnerDoesNotReadPastAGuardedEntry},
          {"a-count-waits-for-guarded-entries", ACountWaitsForGuardedEntries},
          {"dbsize-waits-for-guarded-entries", DbSizeWaitsForGuardedEntries},
          {"backups-await-an-owner-that-reads-past-its-entries",
           BackupsAwaitAnOwnerThatReadsPastItsEntries},
          {"a-backup-tells-the-owner-what-it-agreed-to", BackupsAgreeBehindTheOwnersBack<true>},
          {"a-backup-shows-nothing-that-it-alone-knows", BackupsAgreeBehindTheOwnersBack<false>},
          {"an-answer-counts-only-for-earlier-reads", AnAnswerCountsOnlyForEarlierReads},
          {"scripts-and-costly-reads-outlast-a-silent-member",
           ScriptsAndCostlyReadsOutlastASilentMember},
          {"overdue-reads-keep-their-pipelines-order", OverdueReadsKeepTheirPipelinesOrder}};
}

}  // namespace gimbal::sim
