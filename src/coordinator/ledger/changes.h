#pragma once

#include <set>

#include "wire/cluster_map.h"

namespace gimbal::coordination {

// Which parts of the map some updates have touched, so that one update can stand for them all.
class Changes {
 public:
  void Add(const MapUpdate& update);
  bool empty() const { return !any_; }

  // `map` is the result of those updates.
  MapUpdate ToUpdate(const ClusterMap& map, MapVersion from, MapVersion to) const;

 private:
  bool any_ = false;
  std::set<ServerId> servers_;
  std::set<SlotRange> ranges_;
  std::set<ClientAddress> addresses_;
};

}  // namespace gimbal::coordination
