// What a server has saved loads again with the same budget.

#include "disk/joint_load.h"

#include <future>

#include "disk/shard_disk_testing.h"

namespace gimbal {
namespace {

constexpr size_t kBudget = 96 * kMiB;

void Fill(SavingShard& shard, size_t keys, size_t value_bytes) {
  for (size_t key = 0; key < keys; key += 100) {
    shard.Write(key, key + 100, value_bytes);
    shard.BusyTurn(2ms);
  }
}

TEST(JointLoad, TheGarbageOfAShardThatHasLoadedIsCleanedForTheNext) {
  MemoryFolder folder;
  {
    MemoryPool pool(kBudget, MemoryPool::Backing::kHeap);
    SavingShard shard(pool, folder, /*slots=*/10);
    Fill(shard, 5000, kValueBytes);
    shard.Close();
  }
  MemoryPool pool(kBudget, MemoryPool::Backing::kHeap);
  Store early(pool);
  Store late(pool);
  const auto slot = early.Create();
  const std::string value(1000, 'v');
  for (size_t key = 0; key < 80'000; ++key) slot->Merge({{std::to_string(key)}, value, Version{1}});
  for (size_t key = 0; key < 80'000; key += 2) slot->Erase({std::to_string(key)});
  ASSERT_FALSE(LoadFolder(folder, {"s1"}, late).fits);

  JointLoad joint(2);
  const auto waits =
      std::async(std::launch::async, [&] { joint.Finish(early, {}, [] { return true; }); });
  const Loaded loaded = LoadFolder(folder, {"s1"}, late, &joint);
  EXPECT_TRUE(loaded.fits);
  EXPECT_EQ(late.RecordCount(), 5000);
  EXPECT_EQ(early.RecordCount(), 40'000);
}

TEST(JointLoad, ALoadInSharesGivesWhatOnePassDoes) {
  MemoryFolder folder;
  MemoryPool ample(4 * kBudget, MemoryPool::Backing::kHeap);
  {
    SavingShard shard(ample, folder, /*slots=*/3, {.slack_bytes = 4 * kBudget});
    shard.BeginToFill();
    shard.Forget(shard.WriteOutcomes(100));
    shard.WriteOutcomes(30);
    Fill(shard, 7000, kValueBytes);
    shard.Write(1000, 7000, 0);
    shard.BusyTurn(200ms);
  }
  Store one_pass(ample);
  const Loaded expected = LoadFolder(folder, {"s1"}, one_pass);
  MemoryPool small(16 * kMiB, MemoryPool::Backing::kHeap);
  Store in_shares(small);
  const Loaded loaded = LoadFolder(folder, {"s1"}, in_shares);
  ASSERT_TRUE(loaded.fits);
  ASSERT_EQ(loaded.copies.size(), 3);
  EXPECT_EQ(in_shares.RecordCount(), 1000);
  EXPECT_NEAR(loaded.peak_bytes, expected.peak_bytes, 4 * kMiB);
  for (size_t i = 0; i < loaded.copies.size(); ++i) {
    const Copy& copy = *loaded.copies[i];
    EXPECT_EQ(copy.records->Digest(), expected.copies[i]->records->Digest());
    EXPECT_EQ(copy.horizon, Version{});
    // With its tombstones and outcomes.
    if (copy.IsComplete()) continue;
    EXPECT_EQ(copy.records->IndexSize(), expected.copies[i]->records->IndexSize());
    EXPECT_GT(copy.records->TombstoneBytes(), 0);
  }
  EXPECT_EQ(std::ranges::count_if(loaded.copies, &Copy::IsComplete), 2);
}

}  // namespace
}  // namespace gimbal
