#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/time.h"
#include "store/store.h"

namespace gimbal {

// A cache of the keys that donors have said are absent. Clients can name any number of those, so
// they are kept out of the copies, where they would hold memory until the fill ends.
//
// An entry counts only for the copy that it was added for, while that is incomplete and has nothing
// of the key. The cache has two generations. It drops the older when the newer is full, or when no
// key has been added for as long as a request may be held. So a read of very many keys keeps what
// it has pulled, however slowly the rest come, unless a generation's worth of others follow.
class AbsentKeys {
 public:
  explicit AbsentKeys(Store& store) : store_(store) {}

  // `copy` is a Copy::id. A generation is full once it takes `generation_bytes`.
  void Add(uint64_t copy, const Key& key, size_t generation_bytes);
  bool Contains(uint64_t copy, const Key& key) const;

  void Clear();

  void Tick(Instant now);

 private:
  void DropOlder();

  Store& store_;
  // Each key is a tombstone whose version is the copy's id. Null while empty.
  std::unique_ptr<SlotStore> newer_;
  std::unique_ptr<SlotStore> older_;
  Instant ticked_at_;
  Instant changed_at_;
};

}  // namespace gimbal
