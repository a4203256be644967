#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "store/record/record.h"
#include "wire/log_messages.h"

namespace gimbal {

// Finds the latest record of a key among entries that leave in the order in which they came.
//
// Records are numbered as they come, and those of one bucket are chained from the newest back. A
// chain simply ends at a number that has left, so removing a record touches none. The buckets
// shrink with the log, to stay in the cache.
class PendingIndex {
 public:
  // The entry must stay where it is until it is removed.
  void Add(const Entry& entry);
  void RemoveOldest(const Entry& entry);

  std::optional<Record> Find(Slot slot, const Key& key) const;

 private:
  static constexpr size_t kBucketsMin = 32;

  struct Link {
    const Entry* entry = nullptr;
    uint32_t offset = 0;
    uint32_t hash = 0;
    uint64_t older = 0;
  };

  size_t BucketOf(uint32_t hash) const { return hash & (newest_.size() - 1); }
  void Rechain();

  std::deque<Link> links_;
  uint64_t first_number_ = 1;
  // A power of two of them.
  std::vector<uint64_t> newest_ = std::vector<uint64_t>(kBucketsMin);
};

}  // namespace gimbal
