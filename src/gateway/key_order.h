#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string_view>
#include <utility>

#include "base/keyed_hash.h"
#include "gateway/relayed_request.h"

namespace gimbal::gateway {

// Keeps one connection's requests on each key in their order. The library gives requests that are
// in flight together no order, so a request may be sent only when it has no blockers: when the
// previous request on each of its keys has ended. Requests on different keys do not wait.
//
// Keys are known by a keyed hash. A collision only makes a request wait without need.
class KeyOrder {
 public:
  // Call it for each key of the connection's newest request.
  void Add(RelayedRequest& request, std::string_view key) {
    const uint64_t hash = KeyedHash{}(key);
    RelayedRequest* previous = std::exchange(latest_[hash], &request);
    if (previous == &request) return;
    request.keys.push_back(hash);
    if (previous == nullptr) return;
    previous->followers.push_back(&request);
    ++request.blockers;
  }

  // Calls `unblocked` with each request that was waiting only for this one.
  template <typename Unblocked>
  void Remove(RelayedRequest& request, Unblocked unblocked) {
    for (const uint64_t hash : request.keys) {
      const auto latest = latest_.find(hash);
      if (latest->second == &request) latest_.erase(latest);
    }
    for (RelayedRequest* follower : request.followers) {
      if (--follower->blockers == 0) unblocked(*follower);
    }
    request.keys.clear();
    request.followers.clear();
  }

  size_t MemoryBytes() const { return latest_.capacity() * 2 * sizeof(uint64_t); }
  void ReleaseSpareMemory() { latest_.rehash(0); }

 private:
  absl::flat_hash_map<uint64_t, RelayedRequest*> latest_;
};

}  // namespace gimbal::gateway
