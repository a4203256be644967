#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/slot.h"
#include "client/net/remote.h"
#include "client/resp_reader.h"

namespace gimbal::client {

struct RouteMember {
  Remote* shard;
  // The shard's Preferred(), as it was when the map was loaded.
  Remote* remote;
  bool complete;  // It can answer a read without asking another server.

  Remote* RemoteFor(const Request& request) const { return request.in_order ? shard : remote; }
};

// A client's view of the cluster: who holds each slot, the owner first.
class SlotRoutes {
 public:
  using Route = std::vector<RouteMember>;

  // Each returns false, and changes nothing, if the reply is not a map. So does the second for an
  // older map or another cluster's, unless the client `may_start_afresh`.
  bool LoadClusterSlots(const RespValue& reply, Remotes& remotes);
  bool LoadGimbalMap(const RespValue& reply, Remotes& remotes, bool may_start_afresh = false);

  // Empty if nobody is known to hold the slot.
  std::span<RouteMember> Of(Slot slot) { return routes_[route_of_slot_[slot]]; }
  // A version that the slot's log is known to have reached, or 0.
  uint64_t ReachedBy(Slot slot) const;
  // For a remote that has redirected a request. Until the next map, reads prefer the others.
  void Doubt(const Request& request, const Remote& remote);
  void SetOwner(Slot slot, Remote& owner);

  bool loaded() const { return routes_.size() > 1; }
  // The version of Gimbal's map that the routes are an exact copy of, if they are.
  std::optional<int64_t> exact_version() const {
    return is_exact_ ? std::optional(version_) : std::nullopt;
  }
  // Whether some member was filling when the map was loaded.
  bool filling() const { return filling_; }
  // And whether some tablet was changing hands.
  bool changing() const { return changing_; }

 private:
  struct Entry {
    SlotRange slots;
    Route route;
    uint64_t reached = 0;
  };

  // `listed` has the shards that may be asked for the next map. If it is empty, the members are.
  bool Replace(std::vector<Entry> entries, std::vector<Remote*> listed, Remotes& remotes);

  std::vector<Route> routes_{1};   // The first is empty.
  std::vector<uint64_t> reached_;  // By route; the later ones may have none.
  std::array<uint16_t, kSlotCount> route_of_slot_{};
  int64_t version_ = 0;
  bool is_exact_ = false;
  bool filling_ = false;
  bool changing_ = false;
};

}  // namespace gimbal::client
