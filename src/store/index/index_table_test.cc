#include "store/index/index_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "store/index/slot_index.h"

namespace gimbal {
namespace {

// A client can learn its keys' hashes from SCAN, and keep only those in a narrow range.
class CrowdedHashes : public testing::Test {
 protected:
  ~CrowdedHashes() override {
    while (index_.FreeSome()) {
    }
  }

  // A search or an insertion may have to pass every entry of a run without a gap.
  size_t LongestRun() const {
    size_t longest = 0;
    size_t run = 0;
    const IndexEntry* last = nullptr;
    index_.Scan(0, SIZE_MAX, [&](const IndexEntry& entry) {
      run = last != nullptr && &entry == last + 1 ? run + 1 : 1;
      longest = std::max(longest, run);
      last = &entry;
    });
    return longest;
  }

  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  Arena arena_{pool_};
  Footprint total_;
  Account account_{pool_, arena_, total_};
  SlotIndex index_{account_};
};

TEST_F(CrowdedHashes, MakeNoLongRunInAnyOrder) {
  std::mt19937_64 random(1);
  const auto none = [](Location) { return false; };
  const auto any = [](Location) { return true; };
  std::vector<uint32_t> hashes;
  for (uint32_t i = 0; i < 40'000; ++i) {
    const uint32_t rising = 5'000'000 + i;
    const uint32_t falling = 4'000'000 - i;
    const auto scattered = static_cast<uint32_t>(random() % 1'000'000);
    hashes.push_back(i < 10'000 ? scattered : i < 20'000 ? falling : rising);
    const BulkRun::Entry entry{hashes.back(), 0};
    const bool appended = i >= 30'000 && index_.Append({&entry, 1}, 0).empty();
    if (!appended) index_.FindOrInsert(hashes.back(), {}, none);
    if (i % 100 == 0) {
      ASSERT_LT(LongestRun(), 3 * IndexTable::kStepsMax) << i;
    }
  }
  std::ranges::shuffle(hashes, random);
  for (; !hashes.empty(); hashes.pop_back()) {
    IndexEntry* entry = index_.Find(hashes.back(), any);
    ASSERT_NE(entry, nullptr);
    index_.Erase(entry);
    if (hashes.size() % 100 == 0) {
      ASSERT_LT(LongestRun(), 3 * IndexTable::kStepsMax);
    }
  }
}

// A table is rebuilt whole, so its size shows in how many entries one insertion moves.
TEST_F(CrowdedHashes, MakeNoLargeTable) {
  std::vector<std::pair<uint32_t, const IndexEntry*>> watched;
  for (uint32_t hash = 5'000'000; hash < 5'020'000; ++hash) {
    index_.Insert(hash, {});
    if (hash % 1000 == 0) watched.emplace_back(hash, nullptr);
    size_t moved = 0;
    for (auto& [old_hash, place] : watched) {
      const IndexEntry* now = index_.Find(old_hash, [](Location) { return true; });
      moved += std::exchange(place, now) != now ? 1 : 0;
    }
    ASSERT_LE(moved, 5) << hash;
  }
}

// The crowds lie across the borders of tables, which split and join beneath them.
TEST_F(CrowdedHashes, AreAllFoundInOrderWhileTheIndexGrowsAndShrinks) {
  std::mt19937_64 random(1);
  const auto any = [](Location) { return true; };
  std::vector<uint32_t> hashes;
  const auto check = [&] {
    std::vector<uint32_t> scanned;
    for (std::optional<uint32_t> from = 0; from;) {
      from = index_.Scan(*from, 777, [&](const IndexEntry& one) { scanned.push_back(one.Hash()); });
    }
    std::ranges::sort(hashes);
    return scanned == hashes;
  };
  for (int round = 0; round < 12; ++round) {
    for (int crowd = 0; crowd < 4; ++crowd) {
      const uint32_t step = 1U << random() % 20;
      const auto first = static_cast<uint32_t>((random() << 28) - step * (random() % 6000));
      for (uint32_t i = 0; i < 6000; ++i) {
        const BulkRun::Entry entry{hashes.emplace_back(first + i * step), 0};
        if (crowd == 0 || !index_.Append({&entry, 1}, 0).empty()) index_.Insert(entry.hash, {});
      }
      ASSERT_TRUE(check()) << round;
    }
    if (round % 2 == 0) std::ranges::shuffle(hashes, random);
    for (const size_t kept = round % 3 * hashes.size() / 8; hashes.size() > kept;
         hashes.pop_back()) {
      IndexEntry* entry = index_.Find(hashes.back(), any);
      ASSERT_NE(entry, nullptr) << round;
      index_.Erase(entry);
    }
    ASSERT_TRUE(check()) << round;
  }
}

}  // namespace
}  // namespace gimbal
