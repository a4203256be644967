#include "tablet/slots/absent_keys.h"

#include <gtest/gtest.h>

#include <string>

#include "base/bytes.h"

namespace gimbal {
namespace {

// Otherwise a read of very many keys could never end on a slow server.
TEST(AbsentKeysTest, KeysAgeOnlyWhileNoMoreAreAdded) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  Store store(pool);
  AbsentKeys keys(store);
  Instant now{1h};
  for (int second = 0; second < 10; ++second) {
    keys.Tick(now += 1s);
    keys.Add(1, {std::to_string(second)}, kMiB);
  }
  EXPECT_TRUE(keys.Contains(1, {"0"}));
  for (int second = 0; second < 10; ++second) keys.Tick(now += 1s);
  EXPECT_FALSE(keys.Contains(1, {"9"}));
}

TEST(AbsentKeysTest, SlotsDoNotDisplaceEachOthersKeysOfTheSameName) {
  MemoryPool pool(64 * kMiB, MemoryPool::Backing::kHeap);
  Store store(pool);
  AbsentKeys keys(store);
  const Key floor{"floor", KeySpace::kOnce};
  for (const uint64_t copy : {2, 1, 3}) keys.Add(copy, floor, kMiB);
  for (const uint64_t copy : {1, 2, 3, 4}) EXPECT_EQ(keys.Contains(copy, floor), copy < 4);
}

}  // namespace
}  // namespace gimbal
