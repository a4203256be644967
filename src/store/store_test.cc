#include "store/store.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <chrono>
#include <thread>
#include <tuple>

#include "store/store_testing.h"

namespace gimbal {
namespace {

using Backing = MemoryPool::Backing;

TEST(StoreTest, EmptySlotsTakeNothing) {
  MemoryPool pool(kMiB, Backing::kHeap);
  NumberedRecords data(pool, 1000);
  EXPECT_EQ(pool.Used(), 0U);
  data.Load(2000);
  for (uint64_t number = 0; number < 2000; ++number) data.SlotOf(number)->Erase(data.KeyOf(number));
  EXPECT_EQ(pool.Used(), 0U);
}

TEST(StoreTest, AFullPoolStaysWithinItsBudgetAndComesToRest) {
  MemoryPool pool(8 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, 100);
  uint64_t count = 0;
  for (; pool.Room() > 0; data.WorkWhileUrgent()) data.Write(count++);
  EXPECT_GT(count * NumberedRecords::kKeyValueBytes, pool.Budget() * 87 / 100);
  EXPECT_LE(pool.Used(), pool.Budget());
  for (uint64_t number = 0; number < count; number += 20) {
    data.SlotOf(number)->Erase(data.KeyOf(number));
  }
  data.WorkWhileUrgent();
  EXPECT_GT(pool.Room(), 0U);
  Settle(data.store);
  EXPECT_GT(pool.Room(), pool.Budget() / 100);
}

TEST(StoreTest, BuffersThatGrowInAFullPoolLeaveTheLeewayForOverwrites) {
  MemoryPool pool(8 * kMiB, Backing::kHeap);
  pool.SetOverhead(kMiB / 4);
  NumberedRecords data(pool, 100);
  uint64_t count = 0;
  for (; pool.Room() > 0; data.WorkWhileUrgent()) data.Write(count++);
  const size_t leeway = pool.Leeway();
  ASSERT_GT(leeway, 0U);
  pool.SetOverhead(kMiB);
  EXPECT_EQ(pool.Leeway(), leeway);
  while (pool.Used() + kMiB / 4 < pool.Budget()) data.Write(count++);
  EXPECT_EQ(pool.Leeway(), 0U);
}

// One slot in which each small key has a segment to itself: a large record that does not fit in the
// head follows each, and is then replaced.
class TinySegments : public testing::Test {
 protected:
  static constexpr size_t kKeys = 20'000;

  TinySegments() {
    Version version{};
    const std::string large(SlotLog::kSegmentBytesMax, 'v');
    for (size_t i = 0; i < kKeys; ++i) {
      slot_->Merge({.key = {std::to_string(i)}, .version = version = Next(version)});
      slot_->Merge({.key = {"large"}, .value = large, .version = version = Next(version)});
    }
    slot_->Erase({"large"});
  }

  MemoryPool pool_{64 * kMiB, Backing::kHeap};
  Store store_{pool_};
  std::unique_ptr<SlotStore> slot_ = store_.Create();
};

TEST_F(TinySegments, TheirDescriptorsAreCountedUntilTheyAreJoined) {
  EXPECT_GT(pool_.Used(), slot_->MemoryBytes() + kKeys * 48);
  const uint64_t digest = slot_->Digest();
  Settle(store_);
  EXPECT_EQ(slot_->Digest(), digest);
  EXPECT_LT(pool_.Used(), kKeys * 48);
}

TEST_F(TinySegments, TheirDescriptorsGoThoughTheLastKeyStays) {
  for (size_t i = 0; i < kKeys - 1; ++i) slot_->Erase({std::to_string(i)});
  EXPECT_GT(pool_.Used(), kKeys * 48);
  Settle(store_);
  EXPECT_LT(pool_.Used(), 64 * kKiB);
  EXPECT_TRUE(slot_->Find({std::to_string(kKeys - 1)}).has_value());
}

TEST_F(TinySegments, NothingIsLeftOfADiscardedSlot) {
  store_.Discard(std::move(slot_));
  Settle(store_);
  EXPECT_EQ(pool_.Used(), 0U);
}

// Slots, and whether keys are drawn by Zipf.
class Overwrites : public testing::TestWithParam<std::tuple<size_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(Shapes, Overwrites,
                         testing::Combine(testing::Values(1, 50, 1250), testing::Bool()));

TEST_P(Overwrites, GoOnWith85PercentOfTheBudgetLive) {
  const auto [slots, zipf] = GetParam();
  MemoryPool pool(8 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, slots);
  const uint64_t count = pool.Budget() * 85 / 100 / NumberedRecords::kKeyValueBytes;
  data.Load(count);
  std::mt19937_64 random(1);
  for (uint64_t i = 0; i < count; ++i) {
    ASSERT_GT(pool.Room(), 0U);
    data.Write(Draw(random, count, zipf));
    ASSERT_LE(pool.Used(), pool.Budget());
    if (i % 16 == 0) data.store.WorkUrgently();
  }
  EXPECT_EQ(data.store.RecordCount(), count);
}

TEST(StoreTest, OverwritesOfAllSizesGoOnInANearlyFullPool) {
  MemoryPool pool(16 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, 200);
  const std::string bytes(64 * kKiB, 'v');
  std::mt19937_64 random(1);
  size_t live_bytes = 0;
  for (uint64_t version = 1; version < 30'000; ++version) {
    const uint64_t number = random() % 5000;
    SlotStore& slot = *data.SlotOf(number);
    const bool full = live_bytes > pool.Budget() * 85 / 100;
    live_bytes -= slot.KeyValueBytes();
    const size_t size = Draw(random, full ? 100 : bytes.size(), /*zipf=*/true);
    ASSERT_GT(pool.Room(), size);
    slot.Merge({.key = data.KeyOf(number),
                .value = std::string_view(bytes).substr(0, size),
                .version = Version{version}});
    live_bytes += slot.KeyValueBytes();
    data.store.WorkUrgently();
  }
  EXPECT_GT(live_bytes, pool.Budget() * 84 / 100);
}

TEST(StoreTest, LessIsWastedWhenMemoryIsScarce) {
  constexpr uint64_t kCount = 180'000;
  const auto overhead_after_overwrites = [](size_t budget) {
    MemoryPool pool(budget, Backing::kHeap);
    NumberedRecords data(pool, 1);
    data.Load(kCount);
    std::mt19937_64 random(1);
    for (uint64_t i = 0; i < kCount / 4; ++i) {
      data.WriteUnevenly(random() % kCount, random);
      Settle(data.store);
    }
    return pool.Used() / kCount - NumberedRecords::kKeyValueBytes;
  };
  EXPECT_LE(overhead_after_overwrites(256 * kMiB), 48U);
  EXPECT_LE(overhead_after_overwrites(56 * kMiB), 39U);
}

TEST(StoreTest, AShardCleansWhenAnotherNeedsTheRoom) {
  MemoryPool pool(8 * kMiB, Backing::kHeap);
  NumberedRecords idle(pool, 10);
  NumberedRecords busy(pool, 10);
  idle.Load(20'000);
  for (uint64_t number = 0; number < 20'000; number += 12) idle.Write(number);
  Settle(idle.store);
  for (uint64_t number = 0; pool.Room() > 0; ++number) busy.Write(number);
  EXPECT_GT(idle.WorkWhileUrgent(), 0U);
  EXPECT_GT(pool.Room(), 0U);
}

TEST(StoreTest, ResidentMemoryFollowsTheData) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  constexpr uint64_t kCount = 600'000;
  constexpr size_t kReserveBytes = 12 * kMiB;
  const size_t before = ResidentBytes();
  MemoryPool pool(1024 * kMiB, Backing::kMapped);
  NumberedRecords data(pool, 1000);
  const auto falls_to = [&](size_t bytes_per_record) {
    Settle(data.store);
    const size_t limit = data.store.RecordCount() * bytes_per_record + kReserveBytes;
    return Eventually([&] { return ResidentBytes() < before + limit; });
  };
  data.Load(kCount);
  EXPECT_TRUE(falls_to(220 + 48));

  for (size_t i = 0; i < data.slots.size(); i += 3) data.store.Discard(std::move(data.slots[i]));
  EXPECT_GT(data.store.DiscardedBytesLeft(), kCount / 4 * 220);
  EXPECT_TRUE(falls_to(220 + 48));
  EXPECT_EQ(data.store.DiscardedBytesLeft(), 0U);

  for (uint64_t number = 0; number < kCount; ++number) {
    if (number % 4 != 0 && data.SlotOf(number)) data.SlotOf(number)->Erase(data.KeyOf(number));
  }
  EXPECT_TRUE(falls_to(220 + 100));
}

TEST(StoreTest, FreedPagesAreKeptUntilAnotherShardNeedsTheBudget) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  // The heap that earlier tests have freed must not count, since it may be given back at any time.
  malloc_trim(0);
  const size_t before = ResidentBytes();
  MemoryPool pool(128 * kMiB, Backing::kMapped, {.keeps_freed_for = 1h});
  NumberedRecords giver(pool, 1);
  giver.Load(200'000);
  const size_t held = pool.Used();
  // The pager has seen the peak once it has enlarged the reserve above it. Only the resident size
  // shows that, since Warm() also says yes when the pager has been kept from running. The reserve
  // of the load itself can reach that far from a lower top, so it must first have shrunk.
  ASSERT_TRUE(Eventually([&] { return ResidentBytes() < before + held + 11 * kMiB; }));
  ASSERT_TRUE(Eventually(
      [&] { return giver.store.Warm(8 * kMiB) && ResidentBytes() > before + held + 14 * kMiB; }));
  giver.store.Discard(std::move(giver.slots[0]));
  Settle(giver.store);
  for (int look = 0; look < 100; ++look) {
    giver.store.Warm(8 * kMiB);
    std::this_thread::sleep_for(1ms);
    // The rest of the process, such as its heap, may shrink a little meanwhile.
    ASSERT_GT(ResidentBytes(), before + held - 4 * kMiB);
  }

  NumberedRecords taker(pool, 1);
  for (uint64_t number = 0; pool.Room() > 8 * kMiB; ++number) taker.Write(number);
  EXPECT_TRUE(Eventually([&] { return ResidentBytes() < before + pool.Budget() + 8 * kMiB; }));
}

TEST(StoreTest, TheRestOfTheProcessCountsAgainstTheBudget) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  MemoryPool pool(4096 * kMiB, Backing::kMapped);
  NumberedRecords data(pool, 10);
  data.Load(200'000);
  const std::string buffer(100 * kMiB, 'b');
  EXPECT_TRUE(Eventually([&] { return ResidentBytes() + pool.Room() < pool.Budget(); }));
  EXPECT_LT(pool.Overhead(), ResidentBytes() - pool.Used() / 2);
  EXPECT_EQ(buffer.find('a'), std::string::npos);
}

TEST(StoreTest, TheReserveIsLargeOnlyWhileBulkWorkAsksForIt) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  const size_t before = ResidentBytes();
  MemoryPool pool(1024 * kMiB, Backing::kMapped);
  Store store(pool);
  EXPECT_TRUE(Eventually([&] { return store.Warm(0) && ResidentBytes() > before + 2 * kMiB; }));
  EXPECT_TRUE(Eventually([&] { return ResidentBytes() < before + kMiB; }));
}

TEST(StoreTest, PagesAreFaultedInForTheDataThatOneShardExpects) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  constexpr size_t kToCome = 64 * kMiB;
  const size_t before = ResidentBytes();
  MemoryPool pool(1024 * kMiB, Backing::kMapped);
  Store filler(pool);
  const Store bystander(pool);
  const auto is_ready = [&] {
    return filler.Warm(0, kToCome) && ResidentBytes() > before + kToCome;
  };
  EXPECT_TRUE(Eventually(is_ready));
  EXPECT_LT(ResidentBytes(), before + kToCome + 10 * kMiB);
}

TEST(StoreTest, PagesThatWereMadeReadyStayWhileLessIsExpected) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  constexpr size_t kToCome = 320 * kMiB;
  const size_t before = ResidentBytes();
  MemoryPool pool(1024 * kMiB, Backing::kMapped, {.keeps_freed_for = 1h});
  Store filler(pool);
  ASSERT_TRUE(Eventually([&] {
    filler.Warm(0, kToCome);
    return ResidentBytes() > before + kToCome;
  }));
  for (int wave = 0; wave < 100; ++wave) {
    filler.Warm(0, kMiB);
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_GT(ResidentBytes(), before + kToCome - 16 * kMiB);
}

TEST(StoreTest, AFastDonorCompactsOnlyWhenItHasGivenAllAway) {
  MemoryPool pool(1024 * kMiB, Backing::kHeap);
  NumberedRecords shard(pool, 4);
  shard.Load(200'000);
  const size_t before = pool.Used();
  GatherList list;
  LogCursor cursor{};
  shard.slots[0]->Export(cursor, SIZE_MAX, {}, list);
  shard.store.PinRecords({&list, 1}).Release();
  shard.store.Discard(std::move(shard.slots[0]));
  Settle(shard.store);
  EXPECT_GT(pool.Used(), before - before / 20);
  EXPECT_GT(shard.store.DiscardedBytesLeft(), 0U);
  for (int tick = 0; tick < 4; ++tick) shard.store.PublishGarbage();
  Settle(shard.store);
  EXPECT_LT(pool.Used(), before - before / 5);
}

// Each shard's top runs up and down through the pages that the pager is giving back.
TEST(StoreTest, ShardsLoseNothingToThePager) {
  MemoryPool pool(1024 * kMiB, Backing::kMapped);
  const auto churn = [&](char filler) {
    Store store(pool);
    const std::string value(300 * kKiB, filler);
    for (int round = 0; round < 200; ++round) {
      std::unique_ptr<SlotStore> slot = store.Create();
      for (uint64_t i = 1; i <= 40; ++i) {
        slot->Merge({.key = {std::to_string(i)}, .value = value, .version = Version{i}});
      }
      store.Work();
      slot->Scan(0, 40, [&](const Record& record) { ASSERT_TRUE(record.value == value); });
      store.Discard(std::move(slot));
      Settle(store);
      std::this_thread::sleep_for(round % 20 * 100us);
    }
  };
  std::thread other(churn, 'a');
  churn('b');
  other.join();
  EXPECT_EQ(pool.Used(), 0U);
}

}  // namespace
}  // namespace gimbal
