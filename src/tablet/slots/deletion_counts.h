#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "store/record/record.h"

namespace gimbal {

// A complete copy keeps no tombstones, so it cannot tell whether an absent key has been there in
// the meantime. These counts can: keys share them by hash, so one may change for nothing, but a
// deletion by this shard always changes it.
class DeletionCounts {
 public:
  uint32_t Of(const Key& key) {
    counts_.resize(kCounts);
    return counts_[HashOf(key) % kCounts];
  }

  // Free until someone has asked.
  void Add(const Key& key) {
    if (!counts_.empty()) ++counts_[HashOf(key) % kCounts];
  }

 private:
  // At 100,000 deletions a second, one in 650 watches of a millisecond ends for nothing.
  static constexpr size_t kCounts = 65536;

  std::vector<uint32_t> counts_;
};

}  // namespace gimbal
