#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "shard/request.h"

namespace gimbal {

// The requests that wait for an entry to commit, by that entry. Every write comes here, and every
// member asks about every entry that it applies, so this is a hash table and is kept small.
class CommitWaits {
 public:
  // Both go by the request's `wait`.
  void Add(Request& request);
  void Remove(const Request& request);

  // The one that has waited longest for this entry, or null.
  Request* First(Slot slot, Version version) const;
  // In order of arrival.
  std::vector<Request*> In(SlotRange slots) const;

 private:
  absl::flat_hash_map<std::pair<Slot, uint64_t>, std::list<Request*>> by_entry_;
};

}  // namespace gimbal
