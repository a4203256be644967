#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <vector>

#include "shard/request.h"

namespace gimbal {

// The order among each connection's requests that one shard holds. Two of them run in the order
// sent if they may share a key, or if they are for one slot and either of them writes. Any others
// pass each other, so a pipeline's misses are pulled together.
class HeldOrder {
 public:
  bool HasAnyOf(const ReturnAddress& connection) const { return held_.contains(&connection); }

  // Requests must be added in the order sent. It does nothing for one that is there already, or
  // that keeps no order.
  void Add(Request& request);
  // Returns whether an earlier request must run first. That one then becomes its leader.
  bool MustFollow(Request& request);
  // Calls `release` with each request that it led.
  void Remove(Request& request, absl::FunctionRef<void(Request&)> release);
  // The next requests for its slot, as long as `take` accepts them. None unless it is the first
  // that is held for that slot. It looks only at the first few hundred of the connection.
  std::vector<Request*> NextInSlot(const Request& first,
                                   absl::FunctionRef<bool(const Request&)> take) const;

 private:
  // No list is empty.
  absl::node_hash_map<const ReturnAddress*, std::list<Request*>> held_;
};

}  // namespace gimbal
