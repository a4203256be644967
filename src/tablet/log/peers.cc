#include "tablet/log/peers.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr int kUnansweredPingsMax = kSuspicion / kPingInterval;

constexpr size_t kProbedServers = 3;

// A list of more tablets than this is not sent again until it has been answered, or a later ping
// has. Pings overtake all other messages, so a peer that is slow to read would get nothing else.
constexpr size_t kShortListMax = 256;

// Ticks come a little early or late; a ping should not slip by a whole one.
constexpr Duration kPingSlack = 5ms;

// A millisecond in a minute.
constexpr Duration kLeastRisesByPing = 1us;
// A ping waits about this long for the turn of a shard that is busy, with nothing else amiss.
constexpr Duration kQueueingOfATurn = 500us;
constexpr int kQueuesInATick = 2;
// A write waits for three of them at most.
constexpr Duration kCongestionTickMax = 20ms;

}  // namespace

Duration Peers::CongestionTick() const {
  return std::clamp((queueing_.usual() - kQueueingOfATurn) * kQueuesInATick, 0ns,
                    kCongestionTickMax);
}

Duration Peers::SharedQueueing(Instant now) const {
  Duration least = peers_.empty() ? Duration{} : kSuspicion;
  for (const auto& [node, peer] : peers_) {
    if (peer.answered_ping_at > now - kSuspicion) least = std::min(least, peer.queueing);
  }
  return least;
}

void Peers::Need(const Nodes& nodes) {
  for (const NodeId node : nodes) {
    if (node != context_.self) peers_[node].needed = true;
  }
}

void Peers::Refresh() {
  for (auto& [node, peer] : peers_) peer.needed = false;
  for (const NodeId member : replicas_.Members()) Need({member});
  for (const Tablet& tablet : context_.map.tablets()) {
    // Its requests wait on the donors, so the coordinator must learn if it cannot reach them.
    if (tablet.Owner() == context_.self && tablet.filling.size() == tablet.members.size()) {
      Need(tablet.donors);
    }
    if (!Includes(tablet.members, context_.self)) continue;
    // The coordinator must learn of a broken link before it recalls a member that has returned.
    for (const NodeId absentee : tablet.absentees) {
      const ServerInfo* server = context_.map.FindServer(absentee.server);
      if (server != nullptr && server->state == ServerState::kUp) Need({absentee});
    }
    if (tablet.started) continue;
    Need(tablet.members);
    if (tablet.Owner() != context_.self) continue;
    for (const Membership& earlier : tablet.history) Need(earlier.members);
  }
  std::erase_if(peers_, [&](const auto& at) {
    const auto& [node, peer] = at;
    return !peer.needed && !(peer.silent && context_.map.IsLive(node.server));
  });
  ChooseProbed();
  std::vector<ServerId> voters;
  for (const auto& [node, peer] : peers_) voters.push_back(node.server);
  for (const auto& [node, pinged_at] : probed_at_) voters.push_back(node.server);
  std::ranges::sort(voters);
  context_.time.SetPeers(voters);
}

void Peers::ChooseProbed() {
  const auto before = std::exchange(probed_at_, {});
  if (!replicas_.All().empty() || context_.map.tablets().empty()) return;
  const auto& servers = context_.map.servers();
  auto next = servers.upper_bound(context_.self.server);
  for (size_t i = 0; i < servers.size() && probed_at_.size() < kProbedServers; ++i, ++next) {
    if (next == servers.end()) next = servers.begin();
    const auto& [id, server] = *next;
    if (id == context_.self.server || server.state == ServerState::kDown) continue;
    const NodeId node{id, static_cast<uint16_t>(context_.self.shard % server.shards)};
    probed_at_[node] = before.contains(node) ? before.at(node) : Instant::min();
  }
}

void Peers::PingSoon(const Nodes& nodes) {
  Need(nodes);
  for (const NodeId node : nodes) {
    if (node != context_.self) peers_[node].ping_soon = any_ping_soon_ = true;
  }
}

void Peers::OnStandstill() {
  context_.time.ForgetReadings();
  for (auto& [node, peer] : peers_) peer.ping_soon = any_ping_soon_ = true;
}

void Peers::SendPing(NodeId to, Peer& peer, Instant now) {
  Ping ping{.sent_at = now, .map_version = context_.map.version(), .silent = SilentServers()};
  ping.feed_demand = context_.feed_demand;
  // A promise is a round trip old when it comes, and a long list is renewed once in each.
  ping.term = std::min(kPromiseMin + 2 * peer.round_trip, kPromise);
  peer.list_withheld = peer.answered_ping_at < peer.long_list_sent_at;
  if (!peer.list_withheld) {
    ping.tablets = replicas_.SharedWith(to);
    if (ping.tablets.size() > kShortListMax) peer.long_list_sent_at = now;
  }
  context_.outbox.Send(to, ping);
  peer.ping_soon = false;
}

void Peers::OnPing(NodeId from, const Ping& ping) {
  const Instant now = context_.clock.Now();
  Pong pong{ping.sent_at, context_.map.version(), context_.OwnRoom()};
  pong.wall = context_.clock.WallNow();
  pong.term = ping.term;
  pong.feed_demand = context_.feed_demand;
  if (const auto found = peers_.find(from); found != peers_.end()) {
    found->second.accuses = ping.silent;
    found->second.accused_at = now;
  }
  const bool is_silent = IsSilent(from);
  pong.promised.reserve(ping.tablets.size());
  for (const TabletRef& tablet : ping.tablets) {
    Replica* replica = replicas_.Find(tablet);
    if (replica == nullptr || !Includes(replica->members(), from)) {
      if (Planted("promise.given_when_sealed")) pong.promised.push_back(tablet);
      continue;
    }
    // It is unlikely to hear this answer either, and its successor would wait the promise out.
    if (is_silent) continue;
    replica->promises().Give(from, now, ping.term);
    pong.promised.push_back(tablet);
    // It has just been installed, perhaps after this shard first asked.
    if (!replica->promises().EverHeldFrom(from)) PingSoon({from});
  }
  context_.outbox.Send(from, pong);
}

void Peers::OnPong(NodeId from, const Pong& pong) {
  const auto found = peers_.find(from);
  const Instant now = context_.clock.Now();
  if (pong.ping_sent_at > now || (found == peers_.end() && !probed_at_.contains(from))) return;
  const Duration round_trip = now - std::max(pong.ping_sent_at, now - kSuspicion);
  link_counts_[from.server].Add({.pings = 1, .ping_us = static_cast<uint64_t>(round_trip / 1us)});
  const bool knew_the_time = context_.time.IsKnown();
  const bool awaits_a_second_answer = context_.time.Note(from.server, pong.wall, pong.ping_sent_at);
  if (!knew_the_time && context_.time.IsKnown()) context_.events.OnChanged(kAllSlots);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  // Its first answer was slow, and requests may be waiting for a second.
  if (awaits_a_second_answer && !context_.time.IsKnown()) peer.ping_soon = any_ping_soon_ = true;
  peer.answered_ping_at = std::max(peer.answered_ping_at, pong.ping_sent_at);
  peer.room = pong.room;
  peer.round_trip = std::max(round_trip, peer.round_trip * 7 / 8);
  peer.least_round_trip = std::min(round_trip, peer.least_round_trip + kLeastRisesByPing);
  peer.queueing = round_trip - peer.least_round_trip;
  queueing_.Note(peer.queueing);
  if (peer.list_withheld && peer.answered_ping_at >= peer.long_list_sent_at) {
    peer.ping_soon = any_ping_soon_ = true;
  }
  // An answer that is too late to renew a promise does not show that the link works again.
  if (peer.silent && now - pong.ping_sent_at >= kPromise &&
      !Planted("peer.late_answer_ends_silence")) {
    Mark("peer.answered_too_late");
  } else {
    peer.unanswered = 0;
    if (std::exchange(peer.silent, false)) {
      context_.events.OnChanged(kAllSlots);
      context_.events.OnNews();
    }
  }
  for (const TabletRef& tablet : pong.promised) {
    Replica* replica = replicas_.Find(tablet);
    if (replica == nullptr) continue;
    const bool were_awaited = replica->promises().AreAwaited(now);
    replica->promises().Take(from, Planted("promise.counted_from_answer") ? now : pong.ping_sent_at,
                             pong.term);
    if (were_awaited) context_.events.OnChanged(tablet.slots);
    if (replica->IsOwner()) static_cast<Owner*>(replica)->OnRoom(from, pong.room);
  }
  if (!peer.needed && !peer.silent) peers_.erase(found);
}

void Peers::TellRoom(Owner& owner) const {
  for (const NodeId member : owner.members()) {
    const auto found = peers_.find(member);
    if (found == peers_.end()) continue;
    if (const std::optional<Room>& room = found->second.room) owner.OnRoom(member, *room);
  }
}

void Peers::TellAnswers(Owner& owner) const {
  for (const NodeId member : owner.members()) {
    const auto found = peers_.find(member);
    if (found != peers_.end()) owner.OnPong(member, found->second.answered_ping_at);
  }
}

void Peers::Flush() {
  if (!std::exchange(any_ping_soon_, false)) return;
  const Instant now = context_.clock.Now();
  for (auto& [node, peer] : peers_) {
    if (peer.ping_soon) SendPing(node, peer, now);
  }
}

void Peers::Tick(Instant now) {
  context_.time.Vote();
  for (auto& [node, peer] : peers_) {
    if (now - (kPingInterval - kPingSlack) < peer.pinged_at) continue;
    if (peer.unanswered < kUnansweredPingsMax) {
      ++peer.unanswered;
    } else if (!std::exchange(peer.silent, true)) {
      Mark("peer.fell_silent");
      context_.events.OnNews();
    }
    peer.pinged_at = now;
    SendPing(node, peer, now);
  }
  const size_t silent = std::ranges::count_if(peers_, [](auto& at) { return at.second.silent; });
  if (2 * silent <= peers_.size()) {
    cut_off_at_.reset();
  } else if (!cut_off_at_) {
    cut_off_at_ = now - kSuspicion;
  }
  for (auto& [node, pinged_at] : probed_at_) {
    if (now - (kPingInterval - kPingSlack) < pinged_at || peers_.contains(node)) continue;
    pinged_at = now;
    context_.outbox.Send(node, Ping{.sent_at = now, .map_version = context_.map.version()});
  }
}

void Peers::TakeLinkCounts(LinkCountsByServer& counts) {
  for (const auto& [server, link] : std::exchange(link_counts_, {})) counts[server].Add(link);
}

bool Peers::HasAnswered(NodeId node, Instant asked_since) const {
  const auto found = peers_.find(node);
  return node == context_.self ||
         (found != peers_.end() && found->second.answered_ping_at >= asked_since);
}

bool Peers::IsSilent(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.silent;
}

std::vector<ServerId> Peers::SilentServers() const {
  std::vector<ServerId> silent;
  for (const auto& [node, peer] : peers_) {
    // Another shard of this server may be a donor. The coordinator sees by itself if that stalls.
    if (node.server == context_.self.server) continue;
    if (peer.silent && (silent.empty() || silent.back() != node.server)) {
      silent.push_back(node.server);
    }
  }
  return silent;
}

std::vector<ServersApart> Peers::PeersApart() const {
  std::set<std::pair<ServerId, ServerId>> complaints;
  for (const auto& [node, peer] : peers_) {
    if (peer.accused_at < context_.clock.Now() - kSuspicion) continue;
    for (const ServerId accused : peer.accuses) complaints.emplace(node.server, accused);
  }
  std::vector<ServersApart> apart;
  for (const auto& [one, other] : complaints) {
    if (one < other && complaints.contains({other, one})) apart.push_back({one, other});
  }
  return apart;
}

}  // namespace gimbal
