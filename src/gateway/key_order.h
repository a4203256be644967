#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "base/slot.h"
#include "gateway/relayed_request.h"

namespace gimbal::gateway {

// Keeps one connection's requests on each slot in their order. The library gives requests that are
// in flight together no order, so a request may be sent only when it has no blockers, which is when
// the previous request on each of its slots has ended; or in one Run with that. Requests on
// different slots do not wait.
class KeyOrder {
 public:
  // Call it for each slot of the connection's newest request.
  void Add(RelayedRequest& request, Slot slot) {
    RelayedRequest* previous = std::exchange(latest_[slot], &request);
    if (previous == &request) return;
    request.slots.push_back(slot);
    if (previous == nullptr) return;
    previous->followers.push_back(&request);
    ++request.blockers;
  }

  // Calls `unblocked` with each request that was waiting only for this one.
  template <typename Unblocked>
  void Remove(RelayedRequest& request, Unblocked unblocked) {
    for (const uint64_t slot : request.slots) {
      const auto latest = latest_.find(slot);
      if (latest->second == &request) latest_.erase(latest);
    }
    for (RelayedRequest* follower : request.followers) {
      if (--follower->blockers == 0) unblocked(*follower);
    }
    request.slots.clear();
    request.followers.clear();
  }

  size_t MemoryBytes() const { return latest_.capacity() * 2 * sizeof(uint64_t); }
  void ReleaseSpareMemory() { latest_.rehash(0); }

 private:
  absl::flat_hash_map<uint64_t, RelayedRequest*> latest_;
};

}  // namespace gimbal::gateway
