#include "store/slot_store.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "store/store_testing.h"

namespace gimbal {
namespace {

class SlotStoreTest : public testing::Test {
 protected:
  MemoryPool pool{64 * kMiB, MemoryPool::Backing::kHeap};
  Store store{pool};
  std::unique_ptr<SlotStore> slot = store.Create();
};

TEST_F(SlotStoreTest, HoldsTheLargestRecordAndRewritesItFromItsOwnView) {
  const std::string key(kKeyBytesMax, 'k');
  const std::string value(kValueBytesMax, 'v');
  slot->Merge({.key = {key}, .value = value, .version = Version{1}});
  Record view = slot->Find({key}).value();
  view.version = Version{2};
  view.expires_at = 7;
  slot->Merge(view);
  Settle(store);
  EXPECT_EQ(slot->Find({key})->value, value);
  EXPECT_EQ(slot->Find({key})->expires_at, 7);
  EXPECT_LT(pool.Used(), key.size() + value.size() + kKiB);
}

TEST_F(SlotStoreTest, RestoresOverARecordOfTheSameSizeAndStillFindsItByVersionAndExpiry) {
  const Record newer{.key = {"k"}, .value = "new", .version = Version{9}, .expires_at = 5};
  slot->Restore(Encoded({.key = {"k"}, .value = "old", .version = Version{1}, .expires_at = 50}));
  const size_t bytes = slot->MemoryBytes();
  slot->Restore(Encoded(newer));
  slot->Restore(Encoded({.key = {"k"}, .value = "mid", .version = Version{8}, .expires_at = 50}));
  EXPECT_EQ(slot->MemoryBytes(), bytes);
  EXPECT_TRUE(slot->MayHaveExpired(5));
  LogCursor cursor{};
  std::string exported;
  slot->Export(cursor, 1000, {Version{8}}, exported);
  EXPECT_EQ(exported, Encoded(newer));
}

TEST_F(SlotStoreTest, TakesNoMalformedRecord) {
  const std::string good = Encoded({.key = {"a"}, .value = "1", .version = Version{1}});
  const std::string cut = Encoded({.key = {"b"}, .value = "2", .version = Version{2}});
  for (const std::string& run : {good + cut.substr(0, cut.size() - 1), std::string(40, '\xFF')}) {
    const size_t before = slot->RecordCount();
    EXPECT_FALSE(slot->MergeBulk(run));
    EXPECT_EQ(slot->RecordCount(), before);
    EXPECT_FALSE(slot->Apply(run));
    EXPECT_TRUE(slot->Find({"a"}));
  }
  EXPECT_EQ(slot->RecordCount(), 1U);
}

TEST_F(SlotStoreTest, MovesNoBlockWhileItIsLent) {
  const std::string value(20 * kKiB, 'v');
  for (uint64_t i = 1; i <= 200; ++i) {
    slot->Merge({.key = {fmt::to_string(i)}, .value = value, .version = Version{i}});
  }
  Store neighbour(pool);
  const std::unique_ptr<SlotStore> growing = neighbour.Create();
  const std::string record = Encoded({.key = {"k"}, .value = value, .version = Version{1}});
  BulkRun run;
  BulkRun another;
  ASSERT_TRUE(run.Survey(record, store.secret()) && another.Survey(record, store.secret()) &&
              store.Lend(run));
  const char* lent_at = run.pieces()[0].block.Data();
  store.Discard(std::move(slot));
  Settle(store);
  EXPECT_EQ(run.pieces()[0].block.Data(), lent_at);

  // Or a stream of loans would keep the holes from a pool that needs them.
  for (uint64_t i = 1; pool.Room() > 0; ++i) {
    growing->Merge({.key = {fmt::to_string(i)}, .value = value, .version = Version{i}});
  }
  EXPECT_FALSE(store.CanShare());
  EXPECT_FALSE(store.Lend(another));
  store.EndLoan(run);
  Settle(store);
  EXPECT_GT(pool.Room(), 200 * value.size());
}

// Or a filler would drop the run for want of room, get the room back, and pull it again for ever.
TEST(Lending, LeavesRoomToMergeWhatWasLent) {
  MemoryPool pool(16 * kMiB, MemoryPool::Backing::kHeap);
  NumberedRecords data(pool, 1);
  const std::string key(kKeyBytesMax, 'k');
  const std::string value(kValueBytesMax, 'v');
  const std::string record = Encoded({.key = {key}, .value = value, .version = Version{1}});
  BulkRun run;
  ASSERT_TRUE(run.Survey(record, {}));
  int loans = 0;
  for (uint64_t number = 0; pool.RoomForCopies() > record.size(); ++number) {
    data.Write(number);
    Settle(data.store);
    if (!data.store.Lend(run)) continue;
    ++loans;
    const size_t room = pool.RoomForCopies();
    data.store.EndLoan(run);
    ASSERT_GE(room, record.size());
  }
  EXPECT_GT(loans, 0);
}

TEST_F(SlotStoreTest, ExportsWholeRecordsFromAnyCursor) {
  for (uint64_t i = 1; i < 50; ++i) {
    slot->Merge({.key = {fmt::to_string(i % 30)}, .value = "some value", .version = Version{i}});
  }
  for (uint64_t position = -100; position != 2000; ++position) {
    LogCursor cursor{position};
    std::string out;
    for (bool done = false; !done;) {
      GatherList list;
      done = slot->Export(cursor, position % 70, {}, list);
      list.AppendTo(out);
    }
    ASSERT_TRUE(IsValidRun(out));
  }
}

std::pair<std::string, std::string> KeysOfOneIndexHash() {
  std::map<uint32_t, std::string> by_hash;
  for (uint64_t i = 0;; ++i) {
    const std::string key = fmt::to_string(i);
    const auto [twin, is_new] = by_hash.emplace(IndexHashOf(HashSecret{}, Key{key}), key);
    if (!is_new) return {key, twin->second};
  }
}

TEST_F(SlotStoreTest, SweepsByHashInBoundedPartsThoughKeysShareOne) {
  const auto [key, twin] = KeysOfOneIndexHash();
  const std::string value(100 * kKiB, 'v');
  slot->Merge({.key = {key}, .value = value, .version = Version{1}});
  slot->Merge({.key = {twin}, .value = value, .version = Version{2}});
  const std::unique_ptr<SlotStore> copy = store.Create();
  LogCursor cursor = slot->StartOfSweepByHash();
  bool done = false;
  for (int part = 0; part < 10 && !done; ++part) {
    GatherList list;
    done = slot->Export(cursor, kKiB, {}, list);
    std::string out;
    list.AppendTo(out);
    EXPECT_LT(out.size(), 2 * value.size());
    copy->MergeBulk(out);
  }
  EXPECT_TRUE(done);
  EXPECT_EQ(copy->Digest(), slot->Digest());
}

TEST_F(SlotStoreTest, PinnedRecordsStayAsTheyWereListed) {
  constexpr uint64_t kKeys = 1000;
  const auto write_all = [&](SlotStore& to, char filler, uint64_t version) {
    const std::string value(200, filler);
    for (uint64_t i = 0; i < kKeys; ++i) {
      std::string run;
      AppendRecord({.key = {fmt::to_string(i)}, .value = value, .version = Version{version}}, run);
      to.Apply(run);
    }
  };
  // Once this is freed, compaction wants to move the others down.
  std::unique_ptr<SlotStore> below = store.Create();
  write_all(*below, 'a', 1);
  write_all(*slot, 'b', 1);
  GatherList list;
  LogCursor cursor = slot->StartOfSweepByHash();
  ASSERT_TRUE(slot->Export(cursor, kMiB, {}, list));
  std::string listed;
  list.AppendTo(listed);
  const Pin pin = store.PinRecords({&list, 1});

  write_all(*slot, 'c', 2);
  store.Discard(std::move(below));
  store.Discard(std::move(slot));
  while (store.HasWork()) store.Work();
  slot = store.Create();
  write_all(*slot, 'd', 3);
  std::string gathered;
  list.AppendTo(gathered);
  EXPECT_TRUE(gathered == listed);

  pin.Release();
  store.Discard(std::move(slot));
  while (store.HasWork()) store.Work();
  EXPECT_EQ(pool.Used(), 0U);
}

TEST_F(SlotStoreTest, KeepsKeysApartThatShareTheirIndexHash) {
  const auto [key, twin] = KeysOfOneIndexHash();
  slot->Merge({.key = {key}, .value = "one", .version = Version{1}});
  slot->Merge({.key = {twin}, .value = "other", .version = Version{2}});
  int visited = 0;
  EXPECT_FALSE(slot->Scan(0, 1, [&](const Record&) { ++visited; }));
  EXPECT_EQ(visited, 2);
  EXPECT_EQ(slot->Find({key})->value, "one");
  slot->Erase({key});
  EXPECT_EQ(slot->Find({twin})->value, "other");
}

TEST_F(SlotStoreTest, GivesBackTombstonesThatAreNoLongerKept) {
  slot->KeepTombstones(true);
  for (uint64_t i = 1; i <= 100'000; ++i) {
    slot->Merge({.key = {fmt::to_string(i)}, .version = Version{i}, .type = ValueType::kTombstone});
  }
  Settle(store);
  const size_t used = pool.Used();
  EXPECT_TRUE(slot->Find({"7"}));
  slot->KeepTombstones(false);
  Settle(store);
  EXPECT_LT(pool.Used(), used / 10);
}

}  // namespace
}  // namespace gimbal
