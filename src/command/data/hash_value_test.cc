#include "command/data/hash_value.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace gimbal {
namespace {

TEST(HashValue, IndexesOnlyTheFieldsThatAreNamed) {
  std::string encoded;
  for (int i = 0; i < 10'000; ++i) HashValue::AppendField({std::to_string(i), "old"}, encoded);
  WorkMeter meter;
  HashValue hash(encoded, meter);
  constexpr std::array<std::string_view, 9> kNames{"0", "9999", "a", "b", "c", "d", "e", "f", "a"};
  hash.ExpectLookups(kNames, 1, meter);
  EXPECT_EQ(hash.IndexSize(), 8);

  EXPECT_EQ(hash.Find("9999"), "old");
  EXPECT_EQ(hash.Find("5"), "old");
  EXPECT_FALSE(hash.Set("0", "new"));
  EXPECT_TRUE(hash.Set("a", "first"));
  EXPECT_FALSE(hash.Set("a", "second"));
  EXPECT_EQ(hash.Find("a"), "second");
  EXPECT_EQ(hash.Find("b"), std::nullopt);
}

std::string ShortFields(size_t count) {
  std::string encoded;
  for (size_t i = 0; i < count; ++i) HashValue::AppendField({std::to_string(i), ""}, encoded);
  return encoded;
}

// A crowd's requests are each tried with a small budget first, while other input waits unread.
TEST(HashValue, ARunIsStoppedAsSoonAsItsBudgetIsSpent) {
  const std::string encoded = ShortFields(90'000);
  WorkMeter listing({.time = 200us});
  EXPECT_THROW(HashValue(encoded, listing), WorkMeter::Exhausted);
  EXPECT_LT(listing.used(), 201us);
  WorkMeter searching({.time = 200us});
  EXPECT_THROW(HashValue::FindIn(encoded, "absent", searching), WorkMeter::Exhausted);
  EXPECT_LT(searching.used(), 201us);
}

TEST(HashValue, FurtherNamesAreChargedButOneCommandOnTheLargestHashFits) {
  const auto work = [](size_t fields, size_t names) {
    const std::string encoded = ShortFields(fields);
    WorkMeter meter;
    HashValue(encoded, meter).ExpectLookups(std::vector<std::string_view>(names, "x"), 1, meter);
    return meter.used();
  };
  EXPECT_GT(work(90'000, 7), work(90'000, 1) * 3 / 2);
  // No more fit in a value. The rest of the limit is for the arguments and the write.
  EXPECT_LT(work(223'000, 1000), kRequestWorkMax - 6ms);
}

}  // namespace
}  // namespace gimbal
