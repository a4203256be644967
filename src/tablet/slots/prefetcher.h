#pragma once

#include <array>
#include <cstddef>

#include "store/slot_store.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// Brings into the cache what a group of keys is about to need. The way from a slot to a record is
// six cache misses, each waiting for the last; a group takes each step together, and so waits about
// as long as one key would. It is only a hint: any key will do, and nothing depends on it.
class Prefetcher {
 public:
  Prefetcher(const SlotTable& slots, SlotStore::Purpose purpose)
      : slots_(slots), purpose_(purpose) {}

  bool IsFull() const { return size_ == kKeysMax; }
  // It must not be full.
  void Add(Slot slot, const Key& key);

  // Fetches for the keys added since the last call.
  void Fetch();

 private:
  // Enough to keep the memory busy, and what they fetch fits in the nearest cache.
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
