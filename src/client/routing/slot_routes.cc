#include "client/routing/slot_routes.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace gimbal::client {
namespace {

// Servers learn a new map within moments of each other. If they keep giving an older one, the
// cluster was made anew and counts from the start.
constexpr int kOlderMapsIgnoredMax = 8;

}  // namespace

// Stock clients leave the replicas alone.
bool SlotRoutes::LoadClusterSlots(const RespValue& reply, Remotes& remotes) {
  std::vector<Entry> entries;
  for (const auto& [slots, nodes] : ReadClusterSlots(reply)) {
    Remote* owner = remotes.Find(nodes.front());
    if (owner == nullptr) return false;
    owner->Open();
    entries.push_back({slots, {{owner, owner}}});
  }
  if (entries.empty() || entries.size() > kSlotCount) return false;
  Replace(std::move(entries));
  return true;
}

// [version, [tablet, ...], [[host, first port, shards], ...]]. Older servers leave out the last
// list.
bool SlotRoutes::LoadGimbalMap(const RespValue& reply, Remotes& remotes) {
  if (reply.elements.size() < 2) return false;
  const int64_t version = reply.elements[0].integer;
  if (reply.elements.size() > 2) {
    for (const RespValue& server : reply.elements[2].elements) {
      if (server.elements.size() < 3 ||
          !remotes.AddServer(ReadAddress(server), server.elements[2].integer)) {
        return false;
      }
    }
  }
  std::vector<Entry> changed;
  size_t slots = 0;
  for (const RespValue& tablet : reply.elements[1].elements) {
    std::optional<Entry> entry = ReadTablet(tablet, remotes);
    if (!entry || (!changed.empty() && entry->slots.first <= changed.back().slots.last))
      return false;
    slots += entry->slots.Size();
    changed.push_back(*std::move(entry));
  }
  const bool is_whole = slots == kSlotCount;
  if (!is_whole && !loaded()) return false;
  if (version < version_ && (!is_whole || ++older_in_a_row_ <= kOlderMapsIgnoredMax)) return false;
  version_ = version;
  older_in_a_row_ = 0;
  if (is_whole) loaded_whole_at_ = Reactor::Now();
  if (changed.empty() && !has_doubts_) return true;
  Overlay(std::move(changed));
  Refresh();
  return true;
}

// [first, last, epoch, [[host, port, filling], ...], reached]
std::optional<SlotRoutes::Entry> SlotRoutes::ReadTablet(const RespValue& tablet, Remotes& remotes) {
  const auto& fields = tablet.elements;
  const std::optional<SlotRange> slots = ReadSlots(tablet);
  if (!slots || fields.size() < 4) return std::nullopt;
  Entry entry{*slots};
  if (fields.size() > 4) {
    entry.reached = static_cast<uint64_t>(fields[4].integer);
    entry.changing = entry.reached == 0;
  }
  entry.route.reserve(fields[3].elements.size());
  for (const RespValue& member : fields[3].elements) {
    Remote* shard = member.elements.size() < 3 ? nullptr : remotes.Find(ReadAddress(member));
    if (shard == nullptr) return std::nullopt;
    entry.route.push_back({.shard = shard, .filling = member.elements[2].integer != 0});
  }
  return entry;
}

void SlotRoutes::Replace(std::vector<Entry> entries) {
  entries_.resize(1);
  entry_of_slot_.fill(0);
  for (Entry& entry : entries) {
    std::fill_n(entry_of_slot_.begin() + entry.slots.first, entry.slots.Size(),
                static_cast<uint16_t>(entries_.size()));
    entries_.push_back(std::move(entry));
  }
}

void SlotRoutes::Overlay(std::vector<Entry> changed) {
  std::vector<Entry> merged;
  merged.reserve(entries_.size() + changed.size());
  auto next = changed.begin();
  for (Entry& old : std::span(entries_).subspan(1)) {
    while (next != changed.end() && next->slots.last < old.slots.first) {
      merged.push_back(std::move(*next++));
    }
    if (next == changed.end() || !next->slots.Overlaps(old.slots)) merged.push_back(std::move(old));
  }
  std::move(next, changed.end(), std::back_inserter(merged));
  Replace(std::move(merged));
}

void SlotRoutes::Refresh() {
  has_doubts_ = filling_ = changing_ = false;
  for (Entry& entry : entries_) {
    changing_ |= entry.changing;
    for (RouteMember& member : entry.route) {
      Remote& preferred = member.shard->Preferred();
      if (std::exchange(member.remote, &preferred) != &preferred) preferred.Open();
      member.complete = !member.filling;
      filling_ |= member.filling;
    }
  }
}

void SlotRoutes::Doubt(const Request& request, const Remote& remote) {
  has_doubts_ = true;
  for (RouteMember& member : Of(request.slot)) {
    member.complete &= member.RemoteFor(request) != &remote;
  }
}

void SlotRoutes::SetOwner(Slot slot, Remote& owner) {
  auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.route.size() == 1 && candidate.route[0].remote == &owner;
  });
  if (entry == entries_.end()) entry = entries_.insert(entry, {.route = {{&owner, &owner}}});
  entry_of_slot_[slot] = static_cast<uint16_t>(entry - entries_.begin());
}

}  // namespace gimbal::client
