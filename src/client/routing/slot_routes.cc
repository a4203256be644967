#include "client/routing/slot_routes.h"

#include <algorithm>
#include <utility>

namespace gimbal::client {

// Stock clients leave the replicas alone.
bool SlotRoutes::LoadClusterSlots(const RespValue& reply, Remotes& remotes) {
  std::vector<Entry> entries;
  for (const auto& [slots, nodes] : ReadClusterSlots(reply)) {
    Remote* owner = remotes.Find(nodes.front());
    if (owner == nullptr) return false;
    entries.push_back({slots, {{owner, owner, true}}});
  }
  return Replace(std::move(entries), {}, remotes);
}

// [version, [[first, last, epoch, [[host, port, filling], ...], reached], ...],
//  [[host, first port, shards], ...], cluster]. Older servers leave out the last one or two.
// A server that was told the version that it has replies only [version].
bool SlotRoutes::LoadGimbalMap(const RespValue& reply, Remotes& remotes, bool may_start_afresh) {
  if (reply.elements.size() == 1) return reply.elements[0].integer == exact_version();
  if (reply.elements.size() < 2) return false;
  const int64_t version = reply.elements[0].integer;
  const int64_t cluster = reply.elements.size() > 3 ? reply.elements[3].integer : remotes.cluster();
  const bool is_foreign = remotes.cluster() != 0 && cluster != remotes.cluster();
  if ((is_foreign || version < version_) && !may_start_afresh) return false;
  std::vector<Remote*> listed;
  if (reply.elements.size() > 2) {
    for (const RespValue& server : reply.elements[2].elements) {
      if (server.elements.size() < 3 ||
          !remotes.AddServer(ReadAddress(server), server.elements[2].integer, listed)) {
        return false;
      }
    }
  }
  std::vector<Entry> entries;
  bool filling = false;
  bool changing = false;
  for (const RespValue& tablet : reply.elements[1].elements) {
    const auto& fields = tablet.elements;
    const std::optional<SlotRange> slots = ReadSlots(tablet);
    if (!slots || fields.size() < 4) return false;
    Entry& entry = entries.emplace_back(Entry{*slots});
    if (fields.size() > 4) {
      entry.reached = static_cast<uint64_t>(fields[4].integer);
      changing |= entry.reached == 0;
    }
    for (const RespValue& member : fields[3].elements) {
      Remote* shard = member.elements.size() < 3 ? nullptr : remotes.Find(ReadAddress(member));
      if (shard == nullptr) return false;
      entry.route.push_back({shard, &shard->Preferred(), member.elements[2].integer == 0});
      filling |= !entry.route.back().complete;
    }
  }
  if (entries.empty() || entries.size() > kSlotCount) return false;
  // First, since the connections that are opened demand it.
  remotes.SetCluster(cluster);
  Replace(std::move(entries), std::move(listed), remotes);
  version_ = version;
  is_exact_ = true;
  filling_ = filling;
  changing_ = changing;
  return true;
}

bool SlotRoutes::Replace(std::vector<Entry> entries, std::vector<Remote*> listed,
                         Remotes& remotes) {
  if (entries.empty() || entries.size() > kSlotCount) return false;
  routes_.resize(1);
  reached_ = {0};
  route_of_slot_.fill(0);
  const bool lists_members = listed.empty();
  for (Entry& entry : entries) {
    for (const RouteMember& member : entry.route) {
      member.remote->Open();
      if (lists_members) listed.push_back(member.shard);
    }
    std::fill(route_of_slot_.begin() + entry.slots.first,
              route_of_slot_.begin() + entry.slots.last + 1, static_cast<uint16_t>(routes_.size()));
    routes_.push_back(std::move(entry.route));
    reached_.push_back(entry.reached);
  }
  remotes.current().all = std::move(listed);
  return true;
}

uint64_t SlotRoutes::ReachedBy(Slot slot) const {
  return route_of_slot_[slot] < reached_.size() ? reached_[route_of_slot_[slot]] : 0;
}

void SlotRoutes::Doubt(const Request& request, const Remote& remote) {
  is_exact_ = false;
  for (RouteMember& member : Of(request.slot)) {
    member.complete &= member.RemoteFor(request) != &remote;
  }
}

void SlotRoutes::SetOwner(Slot slot, Remote& owner) {
  auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
    return candidate.size() == 1 && candidate[0].remote == &owner;
  });
  if (route == routes_.end()) route = routes_.insert(route, {{&owner, &owner, true}});
  route_of_slot_[slot] = static_cast<uint16_t>(route - routes_.begin());
}

}  // namespace gimbal::client
