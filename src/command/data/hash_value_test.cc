#include "command/data/hash_value.h"

#include <gtest/gtest.h>

#include <array>

namespace gimbal {
namespace {

TEST(HashValue, IndexesOnlyTheFieldsThatAreNamed) {
  std::string encoded;
  for (int i = 0; i < 10'000; ++i) HashValue::AppendField({std::to_string(i), "old"}, encoded);
  HashValue hash(encoded);
  constexpr std::array<std::string_view, 9> kNames{"0", "9999", "a", "b", "c", "d", "e", "f", "a"};
  hash.ExpectLookups(kNames, 1);
  EXPECT_EQ(hash.IndexSize(), 8);

  EXPECT_EQ(hash.Find("9999"), "old");
  EXPECT_EQ(hash.Find("5"), "old");
  EXPECT_FALSE(hash.Set("0", "new"));
  EXPECT_TRUE(hash.Set("a", "first"));
  EXPECT_FALSE(hash.Set("a", "second"));
  EXPECT_EQ(hash.Find("a"), "second");
  EXPECT_EQ(hash.Find("b"), std::nullopt);
}

}  // namespace
}  // namespace gimbal
