// The change feed has every write, or says that it has not.

#include "sim/scenario/feed_audit.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

void SeeFeedEnd(Story& s, FeedAudit& feed, bool with_a_gap) {
  s.traffic.Hush();
  feed.ExpectCaughtUp();
  Expect(with_a_gap ? feed.gaps().contains(Story::kSlot) : feed.gaps().empty(),
         "the feed reported {} gaps", feed.gaps().size());
}

void AddLargeHash(Story& s, std::string_view key) {
  std::string line = fmt::format("HSET {}", key);
  for (int i = 0; i < 200; ++i) line += fmt::format(" f{} {:.>30}", i, i);
  s.See(line, ":200");
}

size_t KeptBytes(Story& s, NodeId node) {
  return s.cluster.ShardOf(node).TakeVitals().change_log_bytes;
}

// The reader is away while the slots leave all their servers, and the source then crashes.
void TheFeedOutlivesAMove(Story& s) {
  FeedAudit feed(s, Story::kSlots);
  feed.Kill();
  s.See("SET before 1", "+OK");
  const NodeId source = s.tablet().Owner();
  s.traffic.Burst(50, 10ms);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET after 2", "+OK");
  s.AwaitSettled();
  s.RunFor(500ms);
  s.Crash(source);
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
  s.Saw("feed.found_a_write_elsewhere");
}

// No reader has ever asked the three servers that have the last write.
void NewServersKeepChangesToo(Story& s) {
  FeedAudit feed(s, Story::kSlots);
  feed.Kill();
  const Nodes members = s.tablet().members;
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (std::ranges::count(members, server, NumberOf) > 0) continue;
    s.faults.Crash(s.cluster.server(server));
    s.faults.EndAll();
    s.AwaitSettled();
  }
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET after 2", "+OK");
  // Or the reader would be back before the backups had applied it.
  s.RunFor(200ms);
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
}

void AReaderThatFallsBehindIsTold(Story& s) {
  const NodeId owner = s.tablet().Owner();
  s.See("SET deleted 1", "+OK");
  Expect(KeptBytes(s, owner) == 0, "changes are kept for nobody");
  FeedAudit feed(s, Story::kSlots);
  feed.Kill();
  s.See("DEL deleted", ":1");
  for (int i = 0; i < 80; ++i) {
    s.See(fmt::format("SET k {:.>20000}", i), "+OK");
    Expect(KeptBytes(s, owner) <= s.cluster.shape().memory_budget / 16, "too much is kept");
  }
  SeeFeedEnd(s, feed, /*with_a_gap=*/true);
}

// The reader has a write that the cluster then gives up.
void ARecoveryIsAGap(Story& s) {
  FeedAudit feed(s, Story::kSlots);
  s.See("SET k lost", "+OK");
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
  for (const NodeId member : Nodes(s.tablet().members)) s.Crash(member);
  s.RunFor(kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  s.traffic.BeginAnew();
  s.See("SET later 1", "+OK");
  SeeFeedEnd(s, feed, /*with_a_gap=*/true);
}

// Only the new owner has the page that an edit replaces, though a backup has pulled the head.
void AFillerDoesNotGuessAnEdit(Story& s) {
  AddLargeHash(s, "h");
  FeedAudit feed(s, Story::kSlots);
  feed.Kill();
  auto bulk = s.Lose<SlotPull>();
  const NodeId owner = s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("EXPIRE h 1000", ":1");
  feed.Start();
  s.RunFor(500ms);
  feed.Save();
  feed.Kill();
  s.See("HDEL h f7", ":1");
  s.RunFor(500ms);
  s.Crash(owner);
  bulk.Lift();
  SeeFeedEnd(s, feed, /*with_a_gap=*/true);
}

void AnInheritedEditIsNoGap(Story& s) {
  AddLargeHash(s, "h");
  FeedAudit feed(s, Story::kSlots);
  auto acks = s.Lose<Ack>(To(s.tablet().Owner()));
  auto bulk = s.Lose<SlotPull>();
  const Awaited edit = s.Begin("HDEL h f7");
  s.SeeWaiting(edit);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See(edit, ":1");
  acks.Lift();
  s.RunFor(500ms);
  bulk.Lift();
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
}

// The old members never hear which entries were inherited, and the owner has one that was not.
void AnInheritedEditNeedsNoOutcome(Story& s) {
  AddLargeHash(s, "h");
  FeedAudit feed(s, Story::kSlots);
  const NodeId owner = s.tablet().Owner();
  auto outcomes = s.Lose<Outcome>();
  auto acks = s.Lose<Ack>(To(owner));
  auto bulk = s.Lose<SlotPull>();
  s.SeeWaiting(s.Begin("HDEL h f7"));
  s.SeeWaiting(s.Begin("HDEL h f8"));
  auto appends = s.Lose<Append>(From(owner));
  s.SeeWaiting(s.Begin("HDEL h f9"));
  feed.Save();
  feed.Kill();
  s.Pause(owner);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.RunFor(500ms);
  for (auto* fault : {&acks, &bulk, &appends}) fault->Lift();
  s.faults.EndAll();
  s.RunFor(500ms);
  s.See("HEXISTS h f8", ":0");
  s.See("HEXISTS h f9", ":1");
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
}

void AFillingSlotIsNotTakenWhole(Story& s) {
  s.See("SET k 1", "+OK");
  FeedAudit feed(s, Story::kSlots);
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  feed.Snapshot(Story::kSlot);
  s.RunFor(500ms);
  bulk.Lift();
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
}

// The pages that the edits replace are pulled one by one at first, and later are in built segments.
void EditsGoOnWhileASlotIsBuilt(Story& s) {
  AddLargeHash(s, "h");
  FeedAudit feed(s, Story::kSlots);
  feed.Kill();
  s.world.network.weather.bulk_delay = 60ms;
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (int i = 0; !s.tablet().IsSettled() || i < 50; ++i, s.RunFor(5ms)) {
    Expect(i < 2000, "the move does not end");
    s.See(fmt::format("HSET h f{} {}", i * 37 % 200, i), ":0");
  }
  s.Saw("fill.adopted_a_built_slot");
  SeeFeedEnd(s, feed, /*with_a_gap=*/false);
}

void TheFeedHasEveryKindOfEdit(Story& s) {
  FeedAudit feed(s, Story::kSlots);
  AddLargeHash(s, "h");
  const std::string rename = "RENAME h " + KeyIn(Story::kSlot, "other");
  for (const std::string_view line :
       {"HPEXPIRE h 100 FIELDS 3 f1 f2 f3", "HPEXPIRE h 900000 FIELDS 1 f4",
        "HSET h f5 new f1 back", "HDEL h f6", "EXPIRE h 1000", rename.c_str(), "HDEL other f8",
        "SETBIT bits 100000 1", "SETBIT bits 7 1", "SETBIT bits 200000 0", "SETBIT bits 100000 0",
        "SET other plain"}) {
    Expect(!s.Do(line).starts_with('-'), "{} failed", line);
    s.RunFor(200ms);
    SeeFeedEnd(s, feed, /*with_a_gap=*/false);
  }
}

}  // namespace

std::vector<Script> FeedStories() {
  return {
      {"the-feed-outlives-a-move", TheFeedOutlivesAMove},
      {"the-feed-is-kept-by-new-servers", NewServersKeepChangesToo},
      {"the-feed-tells-a-slow-reader", AReaderThatFallsBehindIsTold, {.memory_budget = 16 << 20}},
      {"the-feed-tells-of-a-recovery", ARecoveryIsAGap},
      {"the-feed-guesses-no-edit", AFillerDoesNotGuessAnEdit},
      {"the-feed-has-an-inherited-edit", AnInheritedEditIsNoGap},
      {"the-feed-needs-no-outcome", AnInheritedEditNeedsNoOutcome},
      {"the-feed-waits-for-a-filling-slot", AFillingSlotIsNotTakenWhole},
      {"the-feed-has-edits-of-a-slot-that-is-built", EditsGoOnWhileASlotIsBuilt},
      {"the-feed-has-every-kind-of-edit", TheFeedHasEveryKindOfEdit, {.shards = 2}}};
}

}  // namespace gimbal::sim
