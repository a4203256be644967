// Collections with pages, while their slot moves and their servers fail.

#include <algorithm>
#include <deque>
#include <string>
#include <utility>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// The members are m0, m1 and so on, and each has its number as its score.
std::string LineThatFills(std::string_view key, int size) {
  std::string line = fmt::format("ZADD {}", key);
  for (int i = 0; i < size; ++i) line += fmt::format(" {0} m{0}", i);
  return line;
}

void FillSortedSet(Story& s, std::string_view key, int size) {
  s.See(LineThatFills(key, size), fmt::format(":{}\r\n", size));
}

void SeeWholeSortedSet(Story& s, std::string_view key, int size) {
  std::string expected = fmt::format("*{}\r\n", size);
  for (int i = 0; i < size; ++i) {
    expected += fmt::format("${}\r\nm{}\r\n", 1 + std::to_string(i).size(), i);
  }
  s.See(fmt::format("ZRANGE {} 0 -1", key), expected);
}

// Of any kind, at the owner.
size_t CountRecords(Story& s) {
  const SlotTable& slots = s.cluster.ShardOf(s.tablet().Owner()).tablets().slots();
  const std::string records = RecordsIn(*slots[Story::kSlot].copy->records);
  size_t count = 0;
  for (std::string_view run = records; const std::optional<Record> record = TakeRecord(run);) {
    count += record->IsTombstone() ? 0 : 1;
  }
  return count;
}

// One pull for each page would take hundreds of round trips.
void ACollectionIsPulledALevelAtATime(Story& s) {
  FillSortedSet(s, "z", 5000);
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  int pulls = 0;
  int pages = 0;
  const auto counting = s.Watch<KeyPull>([&](const Envelope&, const KeyPull& pull) {
    const auto asked = std::ranges::count(pull.asks, KeySpace::kPage, &KeyAsk::space);
    pulls += asked > 0 ? 1 : 0;
    pages += static_cast<int>(asked);
  });
  s.See("ZRANK z m4321", ":4321\r\n");
  Expect(pages <= 6, "{} pages were pulled for one member", pages);
  s.See("ZINCRBY z 0.5 m77", "77.5");
  pulls = 0;
  SeeWholeSortedSet(s, "z", 5000);
  Expect(pulls <= 5, "the whole set took {} pulls", pulls);
  s.Crash(s.tablet().Owner());
  s.AwaitEpochAfter(s.tablet().epoch);
  s.See("ZSCORE z m77", "77.5");
}

// Long names make the trees deep.
void AFirstReadTakesAPullForTheHeadAndOneForEachTree(Story& s) {
  const auto name = [](int i) { return fmt::format("{:0>100}", i); };
  for (int i = 0; i < 2000;) {
    std::string line = "ZADD z";
    for (const int end = i + 200; i < end; ++i) line += " 1 " + name(i);
    s.See(line, ":200");
  }
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  int pulls = 0;
  const auto counting = s.Watch<KeyPull>([&](const Envelope&, const KeyPull& pull) {
    pulls += std::ranges::count(pull.asks, Story::kSlot, &KeyAsk::slot) > 0 ? 1 : 0;
  });
  s.See("ZRANK z " + name(1777), ":1777\r\n");
  Expect(pulls <= 3, "a rank took {} pulls", pulls);
  pulls = 0;
  s.See("ZRANGE z 321 321", "*1\r\n$100\r\n" + name(321));
  Expect(pulls <= 1, "a member by its rank took {} pulls", pulls);
  s.Saw("key_pull.brought_a_path");
}

// A new value changes only its leaf, so the donors in the middle have that leaf and not the root.
void AnOlderDonorsPathHidesNoNewerPage(Story& s) {
  std::string line = "HSET h";
  for (int i = 0; i < 500; ++i) line += fmt::format(" f{} old", i);
  s.See(line, ":500");
  auto bulk = s.Lose<SlotPull>();
  const NodeId writer = s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("HSET h f7 new", ":0");
  auto shortcut = s.Lose<KeyPull>([&](const Envelope& pull) { return pull.to == writer; });
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("HGET h f7", "new");
  s.Saw("key_pull.went_on_to_an_older_donor");
  shortcut.Lift();
  bulk.Lift();
  s.AwaitSettled();
}

// The sweep is in the order of hashes, so it stops with some anchors that are ahead of their heads.
auto LoseSecondHalfOfSweep(Story& s) {
  // The cursor of such a sweep ends in the next hash.
  return s.Lose<SlotChunk>([](const Envelope& envelope) {
    return std::ranges::any_of(envelope.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot &&
             static_cast<uint32_t>(part.from.position) > UINT32_MAX / 2;
    });
  });
}

void AHeadThatHasNotArrivedKeepsItsPages(Story& s) {
  constexpr int kSets = 40;
  for (int i = 0; i < kSets; ++i) FillSortedSet(s, std::to_string(i), 300);
  auto later_chunks = LoseSecondHalfOfSweep(s);
  s.MoveTo(s.Outsider());
  s.RunFor(4s);
  Expect(CountRecords(s) > kSets && !s.tablet().filling.empty(),
         "the fill has {} records, and did not stop midway", CountRecords(s));
  later_chunks.Lift();
  s.AwaitSettled();
  for (int i = 0; i < kSets; ++i) SeeWholeSortedSet(s, std::to_string(i), 300);
}

// The owner reviews a collection while it has a glimpse of the head, which it never stores.
void PagesGoThoughTheirHeadWasOnlyGlimpsed(Story& s) {
  constexpr int kSets = 20;
  for (int i = 0; i < kSets; ++i) FillSortedSet(s, std::to_string(i), 300);
  auto later_chunks = LoseSecondHalfOfSweep(s);
  const NodeId target = s.MoveTo(s.Outsider());
  s.RunFor(200ms);
  std::deque<std::pair<NodeId, std::string>> withheld;
  auto replies = s.Lose<KeyReply>([&](const Envelope& envelope) {
    EncodeMessage(envelope.message, withheld.emplace_back(envelope.from, "").second);
    return true;
  });
  for (int i = 0; i < kSets; ++i) s.Begin(fmt::format("ZCARD {}", i));
  // A costly write begins with a review, and glimpses last while it is queued.
  const Awaited write = s.Begin(LineThatFills("large", 5000));
  s.RunFor(10ms);
  replies.Lift();
  ShardLoop& loop = s.ServerOf(target).loop(target.shard);
  loop.Post([&] {
    for (const auto& [from, bytes] : withheld) loop.shard().OnMessage(from, *DecodeMessage(bytes));
  });
  s.See(write, ":5000");
  s.See("DEL large", ":1");
  s.Saw("key_pull.glimpsed");
  for (int i = 0; i < kSets; ++i) s.See(fmt::format("SET {} string", i), "+OK");
  later_chunks.Lift();
  s.AwaitSettled();
  s.Await("the pages to go", [&] { return CountRecords(s) == kSets; });
}

// No member has the head when it is overwritten, and the owner that was to delete the pages
// crashes.
void PagesGoAfterABlindWriteInAMove(Story& s) {
  FillSortedSet(s, "z", 5000);
  auto bulk = s.Lose<SlotPull>();
  const NodeId target = s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET z string", "+OK");
  bulk.Lift();
  s.AwaitSettled();
  s.Crash(target);
  s.AwaitEpochAfter(s.tablet().epoch);
  s.Await("the pages to go", [&] { return CountRecords(s) == 1; });
  s.Saw("collection.pages_deleted");
  s.See("GET z", "string");
}

void DeadPagesGoWhileTheirSlotFills(Story& s) {
  s.See("SET k v", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  FillSortedSet(s, "z", 5000);
  const size_t records = CountRecords(s);
  for (int i = 0; i < 10; ++i) {
    s.See("DEL z", ":1");
    FillSortedSet(s, "z", 5000);
    Expect(CountRecords(s) < 2 * records, "dead pages pile up: {} records", CountRecords(s));
  }
  s.See("DEL z", ":1");
  s.Await("the pages to go", [&] { return CountRecords(s) == 0; });
}

void DeletingPagesGoesOnAfterACrash(Story& s) {
  FillSortedSet(s, "z", 5000);
  s.Saw("collection.moved_into_pages");
  const size_t records = CountRecords(s);
  s.See("PEXPIRE z 10", ":1");
  int deletions = 0;
  auto later_entries = s.Lose<Append>([&](const Envelope& envelope) {
    for (const EntryView& entry : envelope.As<Append>()->entries) {
      deletions += entry.slot == Story::kSlot && entry.records.size() > 1000 ? 1 : 0;
    }
    return deletions > 4;
  });
  s.Await("some deletions to be lost", [&] { return later_entries.hits() > 0; });
  Expect(CountRecords(s) > records / 2, "the pages went all at once");
  s.Crash(s.tablet().Owner());
  later_entries.Lift();
  s.AwaitEpochAfter(s.tablet().epoch);
  s.Await("the pages to go", [&] { return CountRecords(s) == 0; });
}

template <int kOtherFields>
void AFieldsExpiryIsTheOwnersDecision(Story& s) {
  for (int i = 0; i < kOtherFields; ++i) s.See(fmt::format("HSET h {:0>50} v", i), ":1");
  s.See("HSETEX h PX 100 FIELDS 1 f alive", ":1");
  bool gone = false;
  for (const Instant end = s.world.now() + 200ms; s.world.now() < end;) {
    const std::string reply =
        s.Await(s.BeginAt(s.world.random.Pick(s.tablet().members), "HGET h f"));
    Expect(!gone || reply.find("alive") == std::string::npos, "an expired field came back");
    gone |= reply == Story::kNil;
  }
  Expect(gone, "the field did not expire");
  s.Saw("collection.fields_expired");
}

void FieldsThatNobodyReadsArePurgedAfterAMove(Story& s) {
  s.See("HSET h lasting v", ":1");
  for (int i = 0; i < 300; ++i) {
    s.See(fmt::format("HSETEX h EX {} FIELDS 1 {:0>50} v", i % 2 == 0 ? 2 : 8, i), ":1");
  }
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  s.Await("the fields to go", [&] { return CountRecords(s) == 3; });
  s.Saw("collection.fields_purged");
  s.See("HKEYS h", "*1\r\n$7\r\nlasting");
}

}  // namespace

std::vector<Script> CollectionStories() {
  return {{"a-collection-is-pulled-a-level-at-a-time", ACollectionIsPulledALevelAtATime},
          {"a-first-read-takes-a-pull-for-the-head-and-one-for-each-tree",
           AFirstReadTakesAPullForTheHeadAndOneForEachTree},
          {"an-older-donors-path-hides-no-newer-page", AnOlderDonorsPathHidesNoNewerPage},
          {"a-head-that-has-not-arrived-keeps-its-pages",
           AHeadThatHasNotArrivedKeepsItsPages,
           {.builds_slots = false}},
          {"pages-go-though-their-head-was-only-glimpsed",
           PagesGoThoughTheirHeadWasOnlyGlimpsed,
           {.builds_slots = false}},
          {"pages-go-after-a-blind-write-in-a-move", PagesGoAfterABlindWriteInAMove},
          {"dead-pages-go-while-their-slot-fills", DeadPagesGoWhileTheirSlotFills},
          {"deleting-pages-goes-on-after-a-crash", DeletingPagesGoesOnAfterACrash},
          {"a-small-hashs-expiry-is-the-owners-decision", AFieldsExpiryIsTheOwnersDecision<1>},
          {"a-large-hashs-expiry-is-the-owners-decision", AFieldsExpiryIsTheOwnersDecision<60>},
          {"fields-that-nobody-reads-are-purged-after-a-move",
           FieldsThatNobodyReadsArePurgedAfterAMove}};
}

}  // namespace gimbal::sim
