#pragma once

#include <array>
#include <cstddef>

#include "replication/slots/slot_table.h"
#include "store/slot_store.h"

namespace gimbal {

// Brings into the cache what a group of keys is about to need. Getting from a slot to a record
// takes six cache misses, each of which waits for the last. A group takes each step together, and
// so waits about as long as one key would. Prefetching is only a hint, so any key may be added.
class Prefetcher {
 public:
  Prefetcher(const SlotTable& slots, SlotStore::Purpose purpose)
      : slots_(slots), purpose_(purpose) {}

  bool IsFull() const { return size_ == kKeysMax; }
  size_t size() const { return size_; }
  // The prefetcher must not be full.
  void Add(Slot slot, const Key& key);

  // Fetches for the keys added since the last call.
  void Fetch() {
    FetchFrom(slots_);
    size_ = 0;
  }
  // Like Fetch(), but from another shard's table, and without forgetting the keys.
  void FetchFrom(const SlotTable& slots) const;

 private:
  // Enough keys to keep the memory system busy, and few enough that their lines fit in the L1
  // cache.
  static constexpr size_t kKeysMax = 32;

  struct Wanted {
    Slot slot = 0;
    uint32_t hash = 0;
  };

  const SlotTable& slots_;
  SlotStore::Purpose purpose_;
  std::array<Wanted, kKeysMax> wanted_;
  size_t size_ = 0;
};

}  // namespace gimbal
