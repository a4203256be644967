// Nothing that a move makes the store do may take time in proportion to its size. These tests count
// bytes and page faults, which a busy machine does not change.

#include <gtest/gtest.h>

#include <set>

#include "store/memory/copy_reservation.h"
#include "store/store_testing.h"

namespace gimbal {
namespace {

using Backing = MemoryPool::Backing;

// A rebuilt table is made before the old one is freed, so its size shows in the pool.
TEST(Stalls, TheIndexGrowsInSmallSteps) {
  MemoryPool pool(256 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, 1);
  for (uint64_t number = 0; number < 200'000; ++number) {
    const size_t before = pool.Used();
    data.Write(number);
    ASSERT_LE(pool.Used(), before + 64 * kKiB) << "at record " << number;
  }
}

TEST(Stalls, ASlotIsFreedInSmallSteps) {
  MemoryPool pool(256 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, 1);
  data.Load(200'000);
  size_t before = pool.Used();
  data.store.Discard(std::move(data.slots[0]));
  for (; data.store.HasWork(); data.store.Work()) {
    ASSERT_LE(std::exchange(before, pool.Used()), pool.Used() + 2 * kMiB);
  }
  EXPECT_LE(before, 2 * kMiB);
  EXPECT_EQ(pool.Used(), 0U);
}

TEST(Stalls, AReservationOfAllTheRoomIsCleanedForInManyTurns) {
  constexpr uint64_t kRecords = 200'000;
  MemoryPool pool(64 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, 10);
  data.Load(kRecords);
  for (uint64_t number = 0; number < kRecords; number += 9) {
    data.SlotOf(number)->Erase(data.KeyOf(number));
  }
  CopyReservation incoming(pool);
  incoming.Resize(pool.Room());
  incoming.TryToGrant(1, 1);
  ASSERT_TRUE(data.store.HasUrgentWork());
  size_t turns = 0;
  for (; data.store.HasUrgentWork(); ++turns) data.store.WorkUrgently();
  EXPECT_GT(turns, 2U);
  EXPECT_GT(pool.Room(), 0U);
}

// The pager gives way to other threads, so on a busy machine this may take several attempts.
TEST(Stalls, BulkDataLandsOnPagesThatAreAlreadyThere) {
  if (!kResidentSizeIsOurs) GTEST_SKIP();
  constexpr uint64_t kRecords = kMiB / NumberedRecords::kKeyValueBytes;
  constexpr long kPages = kMiB / (4 * kKiB);
  EXPECT_TRUE(Eventually([] {
    MemoryPool pool(64 * kMiB, Backing::kMapped);
    NumberedRecords data(pool, 1);
    Eventually([&] { return data.store.Warm(0); });
    const long before = FaultsOfThisThread();
    data.Load(kRecords);
    return FaultsOfThisThread() - before < kPages / 4;
  }));
}

// So a sweep never has to begin again, nor the index to wait for it.
TEST(Stalls, CursorsOutliveTheIndexGrowingAndShrinking) {
  constexpr uint64_t kLasting = 2000;
  constexpr uint64_t kPassing = 20'000;
  MemoryPool pool(256 * kMiB, Backing::kHeap);
  NumberedRecords data(pool, 1);
  data.Load(kLasting);
  SlotStore& slot = *data.slots[0];
  std::multiset<Version> scanned;
  std::optional<uint32_t> from = 0;
  for (int step = 0; from; ++step) {
    for (uint64_t number = kLasting; number < kPassing; ++number) {
      step % 2 == 0 ? data.Write(number) : slot.Erase(data.KeyOf(number));
    }
    from = slot.Scan(*from, 300, [&](const Record& record) { scanned.insert(record.version); });
  }
  for (uint64_t version = 1; version <= kLasting; ++version) {
    ASSERT_EQ(scanned.count(Version{version}), 1U);
  }
}

}  // namespace
}  // namespace gimbal
