#include "command/feed/kept_writes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace gimbal::feed {
namespace {

// Each list must be an end of what it was given, wherever a reader begins.
TEST(KeptWrites, AreTheLatestOfEachListWithinTheLimit) {
  constexpr size_t kLimit = 200'000;
  constexpr KeptWrites::ListId kLists = 3;
  KeptWrites kept;
  std::map<Version, std::string> given[kLists];
  std::mt19937 random(1);
  for (uint64_t number = 2; number < 20'000; number += 2) {
    const auto list = static_cast<KeptWrites::ListId>(random() % 7 % kLists);
    const size_t size = random() % 300 == 0 ? 9000 : random() % 100;
    const std::string& text = given[list][Version{number}] = std::string(size, 'a' + number % 26);
    kept.Add(list, {Version{number}, {Version{}, Version{number + 1}}, {text, "old"}},
             [] { return kLimit; });
    ASSERT_LE(kept.MemoryBytes(), kLimit + 2000);
    if (number % 100 != 0) continue;

    const Version position{number - std::min<uint64_t>(number, random() % 600)};
    auto next = given[list].lower_bound(position);
    kept.Visit(list, position, [&](const KeptWrites::Write& write) {
      EXPECT_EQ(write.version, next->first);
      EXPECT_EQ(write.excerpt.records, next->second);
      EXPECT_EQ(write.excerpt.replaced, "old");
      return ++next != given[list].end();
    });
    ASSERT_EQ(next, given[list].end());
    if (const auto after = given[list].upper_bound(position); after != given[list].begin()) {
      ASSERT_EQ(kept.LastUpTo(list, position).value().version, std::prev(after)->first);
    }
  }
  EXPECT_FALSE(kept.LastUpTo(0, Version{10'000}).has_value());
  while (!kept.empty()) kept.DropOldestBlock();
  EXPECT_EQ(kept.MemoryBytes(), 0);
}

}  // namespace
}  // namespace gimbal::feed
