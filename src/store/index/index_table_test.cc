#include "store/index/index_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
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

}  // namespace
}  // namespace gimbal
