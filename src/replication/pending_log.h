#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/log_messages.h"
#include "record/record.h"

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
  // The number of the newest record in each bucket. The count of buckets is a power of two.
  std::vector<uint64_t> newest_ = std::vector<uint64_t>(kBucketsMin);
};

// A member's entries that it does not know to be committed. They stay outside the store, since
// they may yet be abandoned.
class PendingLog {
 public:
  void Push(Entry entry);
  Entry PopFront();

  // Returns the key's latest pending record. The view is valid until the log changes.
  std::optional<Record> Find(Slot slot, const Key& key) const;

  const std::deque<Entry>& entries() const { return entries_; }
  bool empty() const { return entries_.empty(); }
  size_t bytes() const { return bytes_; }

 private:
  std::deque<Entry> entries_;
  // Indexes the first `indexed_` entries. Find() adds the rest, since most logs are never searched.
  mutable PendingIndex index_;
  mutable size_t indexed_ = 0;
  size_t bytes_ = 0;
};

}  // namespace gimbal
