// A stock client's SCAN or FLUSHALL of every primary, while a slot passes from one to another.
// The slots that move have no part in the workload, whose owner is never flushed.

#include "client/resp_reader.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// The last slot, with one key, and two primaries.
class SlotInTransit {
 public:
  explicit SlotInTransit(Story& s)
      : giver(s.cluster.TabletOf(kAllSlots.last).Owner()),
        taker(s.cluster.TabletOf(kSlotCount / 2).Owner()),
        s_(s) {
    Set("old");
  }

  void Set(const std::string& value) { s_.See(s_.console.Send({"SET", key_, value}), "+OK"); }
  void See(std::string_view value) { s_.See(s_.console.Send({"GET", key_}), value); }

  void BeginMove(SlotRange slots = {kAllSlots.last, kAllSlots.last}) {
    s_.Move({.slots = slots, .to = NameOf(NumberOf(taker))});
  }
  void Move() {
    BeginMove();
    s_.AwaitSettled();
  }

  Awaited Flush(NodeId node) { return s_.console.Send(Address::Of(node), {"FLUSHALL"}); }
  Awaited Page(NodeId node, const std::string& cursor = "0") {
    return s_.console.Send(Address::Of(node), {"SCAN", cursor, "MATCH", "*transit"});
  }

  // Whether the scan that has this page, or one after it, lists the key.
  bool Lists(NodeId node, Awaited page) {
    for (bool listed = false;;) {
      const std::string reply = s_.Await(page);
      RespValue value;
      ReadResp(reply, value);
      Expect(value.elements.size() == 2, "SCAN answered {}", reply);
      listed |= !value.elements[1].elements.empty();
      if (value.elements[0].text == "0") return listed;
      page = Page(node, std::string(value.elements[0].text));
    }
  }
  bool Lists(NodeId node) { return Lists(node, Page(node)); }
  void SeeListed(NodeId node) { Expect(Lists(node), "the scan missed the key"); }

  // Flushes the taker, and then moves the slot there.
  void MovePastAFlush() {
    s_.See(Flush(taker), "+OK");
    Move();
  }

  const NodeId giver;
  NodeId taker;

 private:
  Story& s_;
  const std::string key_ = KeyIn(kAllSlots.last, "transit");
};

void AScanFindsASlotThatMovesToANodeItHasPassed(Story& s) {
  SlotInTransit slot(s);
  Expect(!slot.Lists(slot.taker), "the key was listed too soon");
  slot.Move();
  for (int scans = 0; scans < 3; ++scans) slot.SeeListed(slot.giver);
  s.Saw("scan.listed_a_covered_slot");
}

void AScanFindsASlotThatLeavesAheadOfIt(Story& s) {
  SlotInTransit slot(s);
  const Awaited first = slot.Page(slot.giver);
  s.Await(first);
  slot.Move();
  Expect(slot.Lists(slot.giver, first), "the scan missed the key");
}

void AMoveWithNoSweepLeavesNothingCovered(Story& s) {
  SlotInTransit slot(s);
  slot.Move();
  s.Await(
      "the loss to be judged", [&] { return s.cluster.map().coverage().empty(); }, 200ms);
  Expect(!slot.Lists(slot.giver), "the key is listed twice");
  s.See(slot.Flush(slot.giver), "+OK");
  slot.See("old");
}

void ALossIsCoveredUntilTheTakerHasReported(Story& s) {
  SlotInTransit slot(s);
  auto reports = s.Lose<Report>(From(slot.taker));
  s.Await(slot.Page(slot.taker));
  slot.BeginMove();
  s.RunFor(50ms);
  reports.Lift();
  s.AwaitSettled();
  slot.SeeListed(slot.giver);
}

void ALossIsCoveredUntilEveryShardOfTheTakerHasReported(Story& s) {
  SlotInTransit slot(s);
  const NodeId scanned{slot.taker.server, 1};
  auto reports = s.Lose<Report>(From(scanned));
  s.Await(slot.Page(scanned));
  slot.BeginMove();
  s.RunFor(50ms);
  reports.Lift();
  s.AwaitSettled();
  slot.SeeListed(slot.giver);
}

// The client has a pool of connections, which different shards have taken.
void AScanGoesOnAtAShardWhoseMapIsBehind(Story& s) {
  SlotInTransit slot(s);
  const auto owner = [&] { return s.cluster.TabletOf(kAllSlots.last).Owner(); };
  auto maps = s.Lose<MapUpdate>([&](const Envelope& envelope) {
    return envelope.to.server == slot.taker.server && envelope.to != owner();
  });
  slot.BeginMove();
  const Awaited first = slot.Page(owner());
  s.Await(first);
  s.world.scheduler.After(100ms, [&] { maps.Lift(); });
  const NodeId behind{slot.taker.server, static_cast<uint16_t>(owner().shard ^ 1)};
  Expect(slot.Lists(behind, first), "the scan missed the key");
  s.RunFor(100ms);
}

void AnyShardSweepsTheSlotsOfTheOthers(Story& s) {
  SlotInTransit slot(s);
  const NodeId sibling{slot.giver.server, static_cast<uint16_t>(slot.giver.shard ^ 1)};
  slot.SeeListed(sibling);
  s.See(slot.Flush(sibling), "+OK");
  slot.See(Story::kNil);
  slot.Set("new");
  s.See(s.console.Send(Address::Of(sibling), {"DBSIZE"}), ":1\r\n");
}

// The client's map is from when the taker had no slots.
void AScanFindsASlotThatMovesToANewPrimary(Story& s) {
  SlotInTransit slot(s);
  s.Crash(slot.taker);
  s.AwaitSettled();
  s.faults.EndAll();
  s.Await("the server to join", [&] { return s.cluster.HasEveryServer(); });
  slot.Move();
  s.RunFor(200ms);
  slot.SeeListed(slot.giver);
}

// The client's map is newer than the taker's, and no longer names the giver.
void AScanWaitsForTheMapThatItsClientHas(Story& s) {
  SlotInTransit slot(s);
  auto maps = s.Lose<MapUpdate>(To(slot.taker));
  slot.BeginMove(s.cluster.TabletOf(kAllSlots.last).slots);
  const Awaited first = slot.Page(slot.taker);
  s.RunFor(50ms);
  if (first->has_value()) Expect(slot.Lists(slot.taker, first), "the scan missed the key");
  maps.Lift();
  Expect(slot.Lists(slot.taker, first), "the scan missed the key");
}

// Until the failover, every map gives the dead process's slots to the new one's address.
void ANodeSweepsTheSlotsOfItsPredecessor(Story& s) {
  SlotInTransit slot(s);
  const auto has_failed_over = [&] {
    return s.cluster.TabletOf(kAllSlots.last).Owner() != slot.giver;
  };
  s.Crash(slot.giver);
  s.faults.EndAll();
  s.Await("the new process to refuse a count", [&] {
    const std::string count = s.Await(s.console.Send(Address::Of(slot.giver), {"DBSIZE"}));
    Expect(!count.starts_with(':'), "a count passed over the dead process's slots");
    return count.find("earlier process") != std::string::npos;
  });
  Expect(!has_failed_over(), "the new process had no map before the failover");
  slot.SeeListed(slot.giver);
  s.AwaitSettled();
  slot.SeeListed(slot.giver);
}

void ARestartedNodeCoversWhatItHadLost(Story& s) {
  SlotInTransit slot(s);
  slot.Lists(slot.taker);
  slot.MovePastAFlush();
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.Crash(slot.giver);
  s.AwaitSettled();
  s.faults.EndAll();
  s.Await("the server to join", [&] { return s.cluster.HasEveryServer(); });
  slot.SeeListed(slot.giver);
}

void SweepsGoOnWithoutACoordinator(Story& s) {
  SlotInTransit slot(s);
  slot.Lists(slot.taker);
  slot.MovePastAFlush();
  s.faults.CrashEveryCoordinator();
  slot.SeeListed(slot.giver);
  s.See(slot.Flush(slot.giver), "+OK");
  slot.See(Story::kNil);
  s.Saw("map.confirmed_by_witnesses");
}

// Any one of them may have had the coordinator's last map.
void ASweepWithoutACoordinatorAsksEveryServer(Story& s) {
  SlotInTransit slot(s);
  NodeId last;
  for (const auto& [id, server] : s.cluster.map().servers()) {
    if (id != slot.giver.server) last = {id, 0};
  }
  s.faults.CrashEveryCoordinator();
  auto answers = s.Lose<MapChecked>(From(last));
  s.See(slot.Page(slot.giver), "-TRYAGAIN");
  answers.Lift();
  slot.SeeListed(slot.giver);
}

void AFlushEmptiesASlotThatMovesToANodeItHasPassed(Story& s) {
  SlotInTransit slot(s);
  slot.MovePastAFlush();
  for (int flushes = 0; flushes < 2; ++flushes) {
    s.See(slot.Flush(slot.giver), "+OK");
    slot.See(Story::kNil);
    slot.Set("old");
  }
  s.Saw("flush.emptied_a_covered_slot");
}

// The last request with a lease arrives, or arrives again, just after a write that follows the
// reply.
template <bool kIsLost>
void AFlushDeletesNothingAfterItsReply(Story& s) {
  SlotInTransit slot(s);
  slot.MovePastAFlush();
  std::optional<SweepRequest> last;
  auto leases = s.Lose<SweepRequest>([&](const Envelope& envelope) {
    if (!envelope.As<SweepRequest>()->lease_end) return false;
    last = *envelope.As<SweepRequest>();
    return kIsLost;
  });
  s.See(slot.Flush(slot.giver), kIsLost ? "-UNCERTAIN" : "+OK");
  leases.Lift();
  slot.Set("new");
  Expect(last.has_value(), "no lease was given");
  s.world.network.Send(slot.giver, slot.taker, *last);
  s.RunFor(100ms);
  slot.See("new");
}

// An operator clears out a server that has been drained.
void AFlushOfARetiredNodeAloneDeletesNothing(Story& s) {
  SlotInTransit slot(s);
  s.See(slot.Flush(s.cluster.TabletOf(kSlotCount / 4).Owner()), "+OK");
  slot.BeginMove(s.cluster.TabletOf(kAllSlots.last).slots);
  s.AwaitSettled();
  const Awaited alone = slot.Flush(slot.giver);
  s.Await(alone);
  slot.See("old");
  s.See(alone, "-UNCERTAIN");
  s.See(slot.Flush(slot.taker), "+OK");
  s.See(slot.Flush(slot.giver), "+OK");
}

}  // namespace

std::vector<Script> SweepStories() {
  return {
      {"a-scan-finds-a-slot-that-moves-to-a-node-it-has-passed",
       AScanFindsASlotThatMovesToANodeItHasPassed},
      {"a-scan-finds-a-slot-that-leaves-ahead-of-it", AScanFindsASlotThatLeavesAheadOfIt},
      {"a-scan-finds-a-slot-that-moves-to-a-new-primary", AScanFindsASlotThatMovesToANewPrimary},
      {"a-scan-waits-for-the-map-that-its-client-has", AScanWaitsForTheMapThatItsClientHas},
      {"a-move-with-no-sweep-leaves-nothing-covered", AMoveWithNoSweepLeavesNothingCovered},
      {"a-loss-is-covered-until-the-taker-has-reported", ALossIsCoveredUntilTheTakerHasReported},
      {"a-loss-is-covered-until-every-shard-has-reported",
       ALossIsCoveredUntilEveryShardOfTheTakerHasReported,
       {.shards = 2}},
      {"a-scan-goes-on-at-a-shard-whose-map-is-behind",
       AScanGoesOnAtAShardWhoseMapIsBehind,
       {.shards = 2}},
      {"any-shard-sweeps-the-slots-of-the-others",
       AnyShardSweepsTheSlotsOfTheOthers,
       {.shards = 2}},
      {"a-node-sweeps-the-slots-of-its-predecessor", ANodeSweepsTheSlotsOfItsPredecessor},
      {"a-restarted-node-covers-what-it-had-lost", ARestartedNodeCoversWhatItHadLost},
      {"sweeps-go-on-without-a-coordinator", SweepsGoOnWithoutACoordinator},
      {"a-sweep-without-a-coordinator-asks-every-server",
       ASweepWithoutACoordinatorAsksEveryServer,
       {.servers = 19}},
      {"a-flush-empties-a-slot-that-moves-to-a-node-it-has-passed",
       AFlushEmptiesASlotThatMovesToANodeItHasPassed},
      {"a-flush-that-gives-up-deletes-nothing-later", AFlushDeletesNothingAfterItsReply<true>},
      {"a-flush-that-is-repeated-deletes-nothing-later", AFlushDeletesNothingAfterItsReply<false>},
      {"a-flush-of-a-retired-node-alone-deletes-nothing", AFlushOfARetiredNodeAloneDeletesNothing}};
}

}  // namespace gimbal::sim
