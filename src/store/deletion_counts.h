#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "record/record.h"

namespace gimbal {

// Counts deletions by the hash of the key, so that WATCH can tell whether an absent key has existed
// in the meantime. A complete copy keeps no tombstones to show that. Keys share counts, so a count
// may change without cause, but a deletion by this shard always changes it.
class DeletionCounts {
 public:
  uint32_t Of(const Key& key) {
    counts_.resize(kCounts);
    return counts_[HashOf(key) % kCounts];
  }

  // Costs nothing until the first count has been asked for.
  void Add(const Key& key) {
    if (!counts_.empty()) ++counts_[HashOf(key) % kCounts];
  }

 private:
  // At 100,000 deletions a second, one in 650 watches that last a millisecond fails without cause.
  static constexpr size_t kCounts = 65536;

  std::vector<uint32_t> counts_;
};

}  // namespace gimbal
