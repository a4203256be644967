#include "wire/cluster_map.h"

#include <iterator>
#include <set>

namespace gimbal {
namespace {

// Each takes 16 bytes of a snapshot. A rollback goes unnoticed only if this many terms have changed
// the map before any server that saw the forgotten maps is back.
constexpr size_t kSkipsKeptMax = 256;

bool AnyContains(const std::vector<SkippedVersions>& skipped, MapVersion version) {
  return std::ranges::any_of(skipped, [&](const auto& range) { return range.Contains(version); });
}

bool StartsEarlier(const Tablet* a, const Tablet* b) { return a->slots.first < b->slots.first; }

// The tablets that result from laying `changed` over `old`, in slot order.
std::vector<const Tablet*> Overlay(std::span<const Tablet> old, std::span<const Tablet> changed) {
  std::vector<const Tablet*> result;
  for (const Tablet& tablet : changed) result.push_back(&tablet);
  std::ranges::sort(result, StartsEarlier);

  size_t next = 0;
  for (const Tablet& tablet : old) {
    while (next < changed.size() && result[next]->slots.last < tablet.slots.first) ++next;
    const bool replaced = next < changed.size() && result[next]->slots.Overlaps(tablet.slots);
    if (!replaced) result.push_back(&tablet);
  }
  std::ranges::inplace_merge(result, result.begin() + std::ssize(changed), StartsEarlier);
  return result;
}

bool CoverEverySlotOnce(const std::vector<const Tablet*>& tablets) {
  size_t next = 0;
  for (const Tablet* tablet : tablets) {
    if (tablet->slots.first != next) return false;
    next += tablet->slots.Size();
  }
  return next == kSlotCount;
}

Nodes NotFilling(const Tablet& tablet) {
  Nodes complete;
  for (const NodeId member : tablet.members) {
    if (!Includes(tablet.filling, member)) complete.push_back(member);
  }
  return complete;
}

}  // namespace

const ServerInfo* ClusterMap::FindServer(ServerId id) const {
  const auto found = servers_.find(id);
  return found == servers_.end() ? nullptr : &found->second;
}

bool ClusterMap::IsLive(ServerId id) const {
  const ServerInfo* server = FindServer(id);
  return server != nullptr && server->state != ServerState::kDown;
}

const Tablet* ClusterMap::FindTablet(Slot slot) const {
  const auto found = Overlapping({slot, slot});
  return found.empty() ? nullptr : &found.front();
}

std::span<const Tablet> ClusterMap::Overlapping(SlotRange slots) const {
  const auto first = std::ranges::lower_bound(last_slots_, slots.first);
  if (first == last_slots_.end()) return {};
  auto last = first;
  while (*last < slots.last && last + 1 != last_slots_.end()) ++last;
  return std::span(tablets_).subspan(first - last_slots_.begin(), last - first + 1);
}

// The map does not say which donors are complete, so the loss of any counts.
size_t ClusterMap::CountCompleteCopies(const Tablet& tablet) const {
  return std::ranges::count_if(tablet.members, [&](NodeId member) {
    return IsLive(member.server) && !Includes(tablet.filling, member);
  });
}

bool ClusterMap::IsRestoring(const Tablet& tablet) const {
  const auto is_down = [&](NodeId node) { return !IsLive(node.server); };
  const bool needs_donors = tablet.members.size() < kCopies + tablet.filling.size();
  return !tablet.IsMoving() || std::ranges::any_of(tablet.members, is_down) ||
         (needs_donors && std::ranges::any_of(tablet.donors, is_down));
}

bool ClusterMap::DescendsFrom(MapVersion version) const {
  return version <= version_ && !AnyContains(skipped_, version);
}

size_t ClusterMap::CountMachines(const Nodes& nodes) const {
  absl::InlinedVector<std::string_view, 2 * kCopies> hosts;
  for (const NodeId node : nodes) {
    const ServerInfo* server = FindServer(node.server);
    if (server != nullptr && std::ranges::count(hosts, server->host) == 0) {
      hosts.push_back(server->host);
    }
  }
  return hosts.size();
}

bool ClusterMap::KnowsThreeMachines(const Nodes& expected_back) const {
  std::set<std::string_view> hosts;
  for (const auto& [id, server] : servers_) {
    if (server.state == ServerState::kDraining && !Includes(expected_back, {id})) continue;
    hosts.insert(server.host);
    if (hosts.size() == kCopies) return true;
  }
  return false;
}

bool ClusterMap::IsOnThreeMachines(const Tablet& tablet) const {
  Nodes complete = NotFilling(tablet);
  // A move that was sent on has more donors than it takes, and the map does not say which of them
  // are complete. All count, since a move is refused if only an incomplete one would add a machine.
  if (complete.size() < kCopies &&
      (tablet.IsMoving() || complete.size() + tablet.donors.size() <= kCopies)) {
    complete.insert(complete.end(), tablet.donors.begin(), tablet.donors.end());
  }
  return CountMachines(tablet.members) >= kCopies && CountMachines(complete) >= kCopies;
}

bool ClusterMap::SharesAMachine(const Tablet& tablet) const {
  if (CountMachines(tablet.members) < kCopies) return true;
  if (tablet.filling.empty()) return false;
  Nodes holders = NotFilling(tablet);
  if (holders.size() < kCopies && tablet.IsMoving()) {
    for (const NodeId donor : tablet.donors) {
      if (!Includes(holders, donor)) holders.push_back(donor);
    }
  }
  return holders.size() >= kCopies && CountMachines(holders) < kCopies;
}

std::vector<const Tablet*> ClusterMap::TabletsChangedAfter(MapVersion version) const {
  std::vector<const Tablet*> changed;
  for (size_t i = 0; i < tablets_.size(); ++i) {
    if (changed_at_[i] > version) changed.push_back(&tablets_[i]);
  }
  return changed;
}

bool ClusterMap::ApplyTablets(const MapUpdate& update) {
  const auto index_of = [&](const Tablet& tablet) {
    return FindTablet(tablet.slots.first) - tablets_.data();
  };
  const auto keeps_its_slots = [&](const Tablet& tablet) {
    const Tablet* old = FindTablet(tablet.slots.first);
    return old != nullptr && old->slots == tablet.slots;
  };
  if (std::ranges::all_of(update.tablets, keeps_its_slots)) {
    // Most updates; this way their cost does not grow with the map.
    for (const Tablet& tablet : update.tablets) tablets_[index_of(tablet)] = tablet;
  } else {
    const auto laid =
        Overlay(update.from == 0 ? std::span<const Tablet>() : tablets_, update.tablets);
    if (!CoverEverySlotOnce(laid)) return false;
    std::vector<Tablet> tablets;
    std::vector<MapVersion> changed_at;
    tablets.reserve(laid.size());
    for (const Tablet* tablet : laid) {
      tablets.push_back(*tablet);
      changed_at.push_back(tablets_.empty() ? 0 : changed_at_[index_of(*tablet)]);
    }
    tablets_ = std::move(tablets);
    changed_at_ = std::move(changed_at);
    last_slots_.clear();
    for (const Tablet& tablet : tablets_) last_slots_.push_back(tablet.slots.last);
  }
  for (const Tablet& tablet : update.tablets) changed_at_[index_of(tablet)] = update.to;
  return true;
}

void ClusterMap::NoteServersThatComeOrGo(const MapUpdate& update) {
  std::vector<ServerId> ids;
  std::ranges::copy_if(update.servers_removed, std::back_inserter(ids),
                       [&](ServerId id) { return IsLive(id); });
  // One that is live both before and after may have been down at a version in between.
  for (const ServerInfo& server : update.servers) ids.push_back(server.id);
  if (ids.empty() && update.from != 0) return;
  live_changed_at_ = update.to;
  std::ranges::sort(ids);
  const auto is_among_them = [&](NodeId node) {
    return std::ranges::binary_search(ids, node.server);
  };
  for (size_t i = 0; i < tablets_.size(); ++i) {
    if (changed_at_[i] != update.to && std::ranges::any_of(tablets_[i].members, is_among_them))
      changed_at_[i] = update.to;
  }
}

bool ClusterMap::Apply(const MapUpdate& update) {
  const bool snapshot = update.from == 0;
  if (update.to <= version_ || update.from > version_) return false;
  const bool is_rebuilt = snapshot && tablets_.empty() && update.former_cluster == cluster_;
  if (version_ != 0 && update.cluster != cluster_ && !is_rebuilt) return false;
  if (AnyContains(update.skipped, version_)) return false;

  if (!ApplyTablets(update)) return false;
  NoteServersThatComeOrGo(update);
  if (snapshot) {
    servers_.clear();
    coverage_.clear();
    skipped_.clear();
    former_cluster_ = update.former_cluster;
  }
  for (const SkippedVersions& range : update.skipped) {
    if (skipped_.empty() || skipped_.back().before < range.before) skipped_.push_back(range);
    if (skipped_.size() > kSkipsKeptMax) skipped_.erase(skipped_.begin());
  }
  for (const ServerInfo& server : update.servers) servers_[server.id] = server;
  for (const ServerId id : update.servers_removed) servers_.erase(id);
  for (const auto& [address, slots] : update.coverage) {
    coverage_[address] = slots;
    if (slots == BySweep<SlotSet>{}) coverage_.erase(address);
  }
  cluster_ = update.cluster;
  version_ = update.to;
  balancer_on_ = update.balancer_on;
  return true;
}

MapUpdate ClusterMap::Snapshot() const {
  MapUpdate snapshot{.cluster = cluster_, .to = version_};
  snapshot.tablets = tablets_;
  snapshot.balancer_on = balancer_on_;
  snapshot.skipped = skipped_;
  snapshot.former_cluster = former_cluster_;
  for (const auto& [id, server] : servers_) snapshot.servers.push_back(server);
  for (const auto& [address, slots] : coverage_) snapshot.coverage.push_back({address, slots});
  return snapshot;
}

}  // namespace gimbal
