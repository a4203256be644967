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

bool Tablet::HasGivenUp(const Membership& earlier) const {
  if (!recovery) return false;
  const auto is_given_up = [&](NodeId member) { return Includes(recovery->given_up, member); };
  return earlier.epoch < recovery->epoch && std::ranges::all_of(earlier.members, is_given_up);
}

void MapUpdate::Add(const Tablet& tablet) {
  tablets.push_back(tablet);
  if (tablet.recovery) recoveries.push_back({tablet.slots, *tablet.recovery});
}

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
  return tablet.move == MoveId{} || std::ranges::any_of(tablet.members, is_down) ||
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
      (tablet.move != MoveId{} || complete.size() + tablet.donors.size() <= kCopies)) {
    complete.insert(complete.end(), tablet.donors.begin(), tablet.donors.end());
  }
  return CountMachines(tablet.members) >= kCopies && CountMachines(complete) >= kCopies;
}

bool ClusterMap::SharesAMachine(const Tablet& tablet) const {
  if (CountMachines(tablet.members) < kCopies) return true;
  if (tablet.filling.empty()) return false;
  Nodes holders = NotFilling(tablet);
  if (holders.size() < kCopies && tablet.move != MoveId{}) {
    for (const NodeId donor : tablet.donors) {
      if (!Includes(holders, donor)) holders.push_back(donor);
    }
  }
  return holders.size() >= kCopies && CountMachines(holders) < kCopies;
}

Recovery ClusterMap::RecoveryFor(const Tablet& proposal) const {
  Recovery recovery{
      .epoch = proposal.epoch, .decider = proposal.Owner(), .sources = proposal.members};
  for (const NodeId donor : proposal.donors) {
    if (Includes(proposal.members, donor)) continue;
    (IsLive(donor.server) ? recovery.sources : recovery.given_up).push_back(donor);
  }
  return recovery;
}

void ClusterMap::AttachRecoveries(const MapUpdate& update) {
  const auto in_map = [&](SlotRange slots) -> Tablet* {
    const Tablet* found = FindTablet(slots.first);
    return found != nullptr && found->slots == slots ? &tablets_[found - tablets_.data()] : nullptr;
  };
  for (const auto& [slots, recovery] : update.recoveries) {
    if (Tablet* tablet = in_map(slots)) tablet->recovery = recovery;
  }
  // A coordinator of format 3 records none, so each of its epochs counts as a new acceptance.
  for (const Tablet& changed : update.tablets) {
    Tablet* tablet = changed.accept_loss ? in_map(changed.slots) : nullptr;
    if (tablet != nullptr && !tablet->recovery) tablet->recovery = RecoveryFor(*tablet);
  }
}

bool ClusterMap::Apply(const MapUpdate& update) {
  const bool snapshot = update.from == 0;
  if (update.to <= version_ || update.from > version_) return false;
  const bool is_rebuilt = snapshot && tablets_.empty() && update.former_cluster == cluster_;
  if (version_ != 0 && update.cluster != cluster_ && !is_rebuilt) return false;
  if (AnyContains(update.skipped, version_)) return false;

  const auto keeps_its_slots = [&](const Tablet& tablet) {
    const Tablet* old = FindTablet(tablet.slots.first);
    return old != nullptr && old->slots == tablet.slots;
  };
  if (std::ranges::all_of(update.tablets, keeps_its_slots)) {
    // Most updates; this way their cost does not grow with the map.
    for (const Tablet& tablet : update.tablets) {
      tablets_[FindTablet(tablet.slots.first) - tablets_.data()] = tablet;
    }
  } else {
    const auto laid = Overlay(snapshot ? std::span<const Tablet>() : tablets_, update.tablets);
    if (!CoverEverySlotOnce(laid)) return false;
    std::vector<Tablet> tablets;
    tablets.reserve(laid.size());
    for (const Tablet* tablet : laid) tablets.push_back(*tablet);
    tablets_ = std::move(tablets);
    last_slots_.clear();
    for (const Tablet& tablet : tablets_) last_slots_.push_back(tablet.slots.last);
  }
  if (snapshot) {
    servers_.clear();
    skipped_.clear();
    former_cluster_ = update.former_cluster;
  }
  for (const SkippedVersions& range : update.skipped) {
    if (skipped_.empty() || skipped_.back().before < range.before) skipped_.push_back(range);
    if (skipped_.size() > kSkipsKeptMax) skipped_.erase(skipped_.begin());
  }
  for (const ServerInfo& server : update.servers) servers_[server.id] = server;
  for (const ServerId id : update.servers_removed) servers_.erase(id);
  AttachRecoveries(update);
  cluster_ = update.cluster;
  version_ = update.to;
  balancer_on_ = update.balancer_on;
  return true;
}

MapUpdate ClusterMap::Snapshot() const {
  MapUpdate snapshot{.cluster = cluster_, .to = version_};
  snapshot.tablets.reserve(tablets_.size());
  for (const Tablet& tablet : tablets_) snapshot.Add(tablet);
  snapshot.balancer_on = balancer_on_;
  snapshot.skipped = skipped_;
  snapshot.former_cluster = former_cluster_;
  for (const auto& [id, server] : servers_) snapshot.servers.push_back(server);
  return snapshot;
}

}  // namespace gimbal
