#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "base/slot.h"
#include "shard/request.h"

namespace gimbal {

// Requests by their `wait`. Every write and every miss comes here, and every member asks about
// every entry that it applies, so this is a hash table, is kept small, and allocates nothing else.
class WaitTable {
 public:
  void Add(Request& request);
  void Remove(Request& request);

  // The one that has waited longest for this, or null.
  Request* First(const Wait& wait) const;
  // In order of arrival. Unless none is near those slots, it looks at every wait.
  std::vector<Request*> In(SlotRange slots) const;

 private:
  static constexpr size_t kSlotsPerGroup = 64;

  // Those with the same wait form a ring.
  absl::flat_hash_map<Wait, Request*> first_;
  // Each slot that fills is asked about, while a failover may hold thousands of requests elsewhere.
  std::array<uint32_t, kSlotCount / kSlotsPerGroup> waits_in_group_{};
};

}  // namespace gimbal
