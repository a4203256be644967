// Which files the scribe misses, and which it does not.

#include <gmock/gmock.h>

#include "disk/shard_disk_testing.h"

namespace gimbal {
namespace {

constexpr size_t kScribedKeys = 400;

TEST(Scribe, DoesNotMissTheFileOfItsOwnFailedTry) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  SavingShard shard(pool, folder, /*slots=*/8);
  shard.Write(0, kScribedKeys, kValueBytes);
  shard.Idle(300ms);
  folder.capacity = 0;
  shard.Write(0, 1, kValueBytes);
  shard.Idle(3s);
  ASSERT_NE(shard.disk.Status().trouble, "");
  folder.capacity = MemoryFolder::kNever;
  for (int turn = 0; turn < 1500; ++turn) {
    shard.Idle(2ms);
    ASSERT_THAT(shard.disk.Status().trouble, testing::Not(testing::HasSubstr("removed")));
  }
  EXPECT_EQ(shard.disk.Status().trouble, "");
}

TEST(Scribe, FilesThatWereRemovedBetweenTheLoadAndTheFirstWriteAreWrittenAgain) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  MemoryFolder folder;
  {
    SavingShard first(pool, folder, /*slots=*/8);
    first.Write(0, kScribedKeys, kValueBytes);
    first.Close();
  }
  {
    SavingShard second(pool, folder, /*slots=*/8);
    folder.files.clear();
    second.Close();
  }
  EXPECT_EQ(SavingShard(pool, folder).disk.Status().records_loaded, kScribedKeys);
}

}  // namespace
}  // namespace gimbal
