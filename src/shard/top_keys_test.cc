#include "shard/top_keys.h"

#include <gtest/gtest.h>

#include <string>

#include "store/record/record.h"

namespace gimbal {
namespace {

void AddKey(TopKeys& top, const std::string& key, bool is_write = false) {
  top.Add(7, key, DigestOf(key), is_write);
}

TEST(TopKeys, FindsFrequentKeysAmongManyRareOnesAndThenBeginsAfresh) {
  TopKeys top;
  for (int i = 0; i < 10'000; ++i) {
    AddKey(top, std::to_string(i));
    if (i % 5 == 0) AddKey(top, "read");
    if (i % 10 == 0 && i >= 5000) AddKey(top, "counter", /*is_write=*/true);
  }
  const std::vector<KeyTraffic> keys = top.Take(2);
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0].key, "read");
  EXPECT_EQ(keys[0].reads, 2000);
  EXPECT_EQ(keys[1].key, "counter");
  EXPECT_EQ(keys[1].writes, 500);

  EXPECT_TRUE(top.Take(1).empty());
  AddKey(top, "read");
  EXPECT_EQ(top.Take(1).at(0).reads, 1);
}

TEST(TopKeys, TellsLongKeysWithOneBeginningApart) {
  TopKeys top;
  const std::string beginning(KeyTraffic::kKeyBytesMax, 'k');
  for (const char* end : {"", "a", "b"}) AddKey(top, beginning + end);
  const std::vector<KeyTraffic> keys = top.Take(1);
  ASSERT_EQ(keys.size(), 3);
  for (const KeyTraffic& key : keys) EXPECT_EQ(key.key, beginning);
  EXPECT_EQ(keys[0].digest, 0);
  EXPECT_NE(keys[1].digest, keys[2].digest);
}

}  // namespace
}  // namespace gimbal
