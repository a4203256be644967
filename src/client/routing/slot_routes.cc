#include "client/routing/slot_routes.h"

#include <algorithm>

namespace gimbal::client {

// Stock clients leave the replicas alone.
bool SlotRoutes::LoadClusterSlots(const RespValue& reply) {
  std::vector<Route> routes;
  std::vector<Remote*> owners;
  for (const auto& [slots, nodes] : ReadClusterSlots(reply)) {
    owners.push_back(remotes_.Find(nodes.front()));
    if (owners.back() == nullptr) return false;
    routes.push_back({slots, {{owners.back()}}});
  }
  if (routes.empty() || routes.size() > kSlotCount) return false;
  Clear();
  for (Route& route : routes) Put(std::move(route));
  remotes_.SetCurrent(std::move(owners));
  return true;
}

// [version, tablets, servers, cluster] is a whole map. With a fifth element it has only what has
// changed since that version, and no servers if none has. [version] alone says that nothing has.
// A sixth has the versions on both sides of each gap in the map's history.
bool SlotRoutes::LoadGimbalMap(const RespValue& reply, bool may_start_afresh) {
  const std::vector<RespValue>& parts = reply.elements;
  if (parts.size() == 1 && loaded() && parts[0].integer == version_) {
    ForgetDoubts();
    return true;
  }
  if (parts.size() < 4 || parts[1].elements.size() > kSlotCount) return false;
  const bool is_whole = parts.size() == 4 || parts[4].integer == 0;
  bool is_foreign = remotes_.cluster() != 0 && parts[3].integer != remotes_.cluster();
  const auto gaps = parts.size() > 5 ? std::span(parts[5].elements) : std::span<const RespValue>();
  for (size_t i = 1; i < gaps.size(); i += 2) {
    is_foreign |= gaps[i - 1].integer < version_ && version_ < gaps[i].integer;
  }
  if ((is_foreign || parts[0].integer < version_) && !(may_start_afresh && is_whole)) return false;
  if (is_whole ? parts[1].elements.empty() : !loaded() || parts[4].integer > version_) return false;

  std::optional<std::vector<Remote*>> servers = ReadServers(parts[2]);
  if (!servers) return false;
  std::vector<Route> routes;
  for (const RespValue& tablet : parts[1].elements) {
    std::optional<Route> route = ReadTablet(tablet);
    if (!route) return false;
    routes.push_back(*std::move(route));
  }
  MapRun maps{remotes_.settings().maps.first, parts[0].integer};
  if (is_foreign || maps.last < version_) maps.first = 0;
  if (!gaps.empty()) maps.first = gaps.back().integer;
  // First, since the connections that are opened demand it.
  remotes_.SetCluster(parts[3].integer, maps, is_foreign);
  ForgetDoubts();
  if (is_whole) Clear();
  for (Route& route : routes) Put(std::move(route));
  if (!servers->empty()) {
    remotes_.SetCurrent(*std::move(servers));
    // A server may have changed its zone.
    for (size_t route = 0; route < routes_.size(); ++route) FindNearest(route);
  }
  version_ = parts[0].integer;
  return true;
}

// [[host, first port, ports, zone], ...]
std::optional<std::vector<Remote*>> SlotRoutes::ReadServers(const RespValue& servers) {
  std::vector<Remote*> listed;
  for (const RespValue& server : servers.elements) {
    const std::vector<RespValue>& fields = server.elements;
    if (fields.size() < 3) return std::nullopt;
    const std::string_view zone = fields.size() > 3 ? fields[3].text : std::string_view();
    const bool is_near = !zone.empty() && zone == zone_;
    listed.push_back(remotes_.AddServer(ReadAddress(server), fields[2].integer, zone, is_near));
    if (listed.back() == nullptr) return std::nullopt;
  }
  return listed;
}

// [first, last, epoch, [[host, port, filling], ...], reached]
std::optional<SlotRoutes::Route> SlotRoutes::ReadTablet(const RespValue& tablet) {
  const std::vector<RespValue>& fields = tablet.elements;
  const std::optional<SlotRange> slots = ReadSlots(tablet);
  if (!slots || fields.size() < 5) return std::nullopt;
  Route route{.slots = *slots,
              .reached = static_cast<uint64_t>(fields[4].integer),
              .epoch = static_cast<uint32_t>(fields[2].integer),
              .is_changing = fields[4].integer == 0};
  route.members.reserve(fields[3].elements.size());
  for (const RespValue& member : fields[3].elements) {
    const std::optional<HostAndPort> address = ReadAddress(member);
    Remote* remote = member.elements.size() < 3 ? nullptr : remotes_.Find(address);
    if (remote == nullptr) return std::nullopt;
    route.members.push_back({remote, member.elements[2].integer != 0});
    route.is_filling |= route.members.back().is_filling;
  }
  return route;
}

void SlotRoutes::Clear() {
  routes_.resize(1);
  free_routes_.clear();
  doubted_routes_.clear();
  route_of_slot_.fill(0);
  filling_ = changing_ = 0;
}

void SlotRoutes::Put(Route route) {
  for (const RouteMember& member : route.members) member.remote->Open();
  const auto slots = std::span(route_of_slot_).subspan(route.slots.first, route.slots.Size());
  for (const uint16_t index : slots) {
    if (index == 0 || --routes_[index].slots_left > 0) continue;
    filling_ -= routes_[index].is_filling;
    changing_ -= routes_[index].is_changing;
    free_routes_.push_back(index);
  }
  if (free_routes_.empty()) {
    free_routes_.push_back(static_cast<uint16_t>(routes_.size()));
    routes_.emplace_back();
  }
  std::ranges::fill(slots, free_routes_.back());
  route.slots_left = static_cast<uint16_t>(slots.size());
  filling_ += route.is_filling;
  changing_ += route.is_changing;
  routes_[free_routes_.back()] = std::move(route);
  FindNearest(free_routes_.back());
  free_routes_.pop_back();
}

void SlotRoutes::FindNearest(size_t route) {
  Remote* nearest = nullptr;
  int best = 0;
  for (const RouteMember& member : routes_[route].members) {
    const Remote& remote = *member.remote;
    const int nearness = member.IsComplete() ? 2 * remote.is_home() + remote.is_near() : 0;
    if (nearness >= best) nearest = nearness > best ? member.remote : nullptr;
    best = std::max(best, nearness);
  }
  nearest_.resize(routes_.size());
  nearest_[route] = nearest;
}

WritePlace SlotRoutes::PlaceOf(Slot slot) const {
  if (route_of_slot_[slot] == 0) return {slot, slot, slot};
  const Route& route = routes_[route_of_slot_[slot]];
  return {slot, route.slots.first, route.slots.last, route.epoch, route.reached};
}

void SlotRoutes::Doubt(Slot slot, const Remote& remote) {
  for (RouteMember& member : routes_[route_of_slot_[slot]].members) {
    if (member.remote == &remote && !std::exchange(member.is_doubted, true)) {
      doubted_routes_.push_back(route_of_slot_[slot]);
      FindNearest(route_of_slot_[slot]);
    }
  }
}

void SlotRoutes::ForgetDoubts() {
  for (const uint16_t index : std::exchange(doubted_routes_, {})) {
    for (RouteMember& member : routes_[index].members) member.is_doubted = false;
    FindNearest(index);
  }
}

}  // namespace gimbal::client
