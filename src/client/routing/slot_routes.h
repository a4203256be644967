#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/slot.h"
#include "client/link/remote.h"
#include "client/resp_reader.h"

namespace gimbal::client {

struct RouteMember {
  Remote* remote = nullptr;
  bool is_filling = false;
  // It has redirected a request since the map was last loaded.
  bool is_doubted = false;

  // Whether it should be able to answer a read without asking another server.
  bool IsComplete() const { return !is_filling && !is_doubted; }
};

// A client's view of the cluster: who holds each slot, the owner first.
class SlotRoutes {
 public:
  // `zone` is the client's, or empty.
  SlotRoutes(Remotes& remotes, std::string zone) : remotes_(remotes), zone_(std::move(zone)) {}

  // Each returns false, and changes no route, if the reply is not a map. So does the second for
  // changes to a map that the client lacks, and for an older map or another cluster's, unless the
  // client `may_start_afresh`.
  bool LoadClusterSlots(const RespValue& reply);
  bool LoadGimbalMap(const RespValue& reply, bool may_start_afresh = false);

  // Empty if nobody is known to hold the slot.
  std::span<const RouteMember> Of(Slot slot) const { return routes_[route_of_slot_[slot]].members; }
  // The slot's one complete member that is nearer than its others, or null.
  Remote* NearestOf(Slot slot) const { return nearest_[route_of_slot_[slot]]; }
  WritePlace PlaceOf(Slot slot) const;
  // For a remote that has redirected a request. Until the next map, reads prefer the others.
  void Doubt(Slot slot, const Remote& remote);
  void SetOwner(Slot slot, Remote& owner) { Put({{slot, slot}, {{&owner}}}); }

  bool loaded() const { return routes_.size() > 1; }
  // Of Gimbal's map; 0 before the first.
  int64_t version() const { return version_; }
  // Whether some member is filling, and whether some tablet is changing hands.
  bool filling() const { return filling_ > 0; }
  bool changing() const { return changing_ > 0; }
  bool all_know_tracks() const { return remotes_.all_know_tracks(); }
  bool expects_names() const { return remotes_.expects_names(); }

 private:
  struct Route {
    SlotRange slots;
    std::vector<RouteMember> members;
    // A version that its log is known to have reached, or 0.
    uint64_t reached = 0;
    uint32_t epoch = 0;
    // How many of its slots no later route has taken. With none, it is free.
    uint16_t slots_left = 0;
    bool is_filling = false;
    bool is_changing = false;
  };

  std::optional<std::vector<Remote*>> ReadServers(const RespValue& servers);
  std::optional<Route> ReadTablet(const RespValue& tablet);
  void Clear();
  void Put(Route route);
  void ForgetDoubts();
  void FindNearest(size_t route);

  Remotes& remotes_;
  const std::string zone_;
  std::vector<Route> routes_{1};  // The first is empty.
  // For each of those. It is apart, so that most reads need few cache lines.
  std::vector<Remote*> nearest_{nullptr};
  std::vector<uint16_t> free_routes_;
  std::vector<uint16_t> doubted_routes_;
  std::array<uint16_t, kSlotCount> route_of_slot_{};
  int64_t version_ = 0;
  // Counts of routes.
  size_t filling_ = 0;
  size_t changing_ = 0;
};

}  // namespace gimbal::client
