#include "io/peer/mesh.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace gimbal {
namespace {

// Keeps a stream of messages for a dead peer from becoming a stream of connection attempts.
constexpr Duration kRedialGap = 10ms;
constexpr Duration kCheckInterval = 25ms;
// A coordinator may be far away. But a patient dial is also slow to notice that a cut has healed,
// so most are not.
constexpr int kOverdueDialsBeforePatience = 3;

// Of connections that have yet to prove the secret. Each can hold 200 KB in a TLS handshake. Every
// shard of the cluster may dial a coordinator at once, but only a few dozen dial one shard.
constexpr size_t kUnprovenAtServerMax = 128;
constexpr size_t kUnprovenAtCoordinatorMax = 4096;

// Strangers must leave a coordinator the descriptors for its servers and for etcd.
size_t UnprovenMax(NodeId self) {
  return self.IsCoordinator() ? std::min(kUnprovenAtCoordinatorMax, DescriptorLimit() / 4)
                              : kUnprovenAtServerMax;
}

}  // namespace

Mesh::Mesh(EventLoop& loop, NodeId self, std::optional<Socket> listener, Node& node,
           PeerSecurity security, Lane lane)
    : loop_(loop),
      self_(self),
      lane_(lane),
      security_(std::move(security)),
      unproven_max_(UnprovenMax(self)),
      node_(node) {
  if (!listener) return;
  acceptor_.emplace(loop, *std::move(listener), [this](Socket socket) {
    AddLink(std::move(socket), std::nullopt);
    LimitUnproven();
  });
}

void Mesh::Adopt(Stream stream, Instant accepted_at) {
  PeerLink::Owner& owner = *this;
  links_.push_back(
      std::make_unique<PeerLink>(loop_, std::move(stream), accepted_at, owner, security_));
  LimitUnproven();
}

// The oldest goes, so that a crowd of strangers cannot keep a peer out.
void Mesh::LimitUnproven() {
  if (links_.size() <= unproven_max_) return;
  const auto is_unproven = [](const auto& link) { return !link->introduced() && !link->closed(); };
  if (std::cmp_less_equal(std::ranges::count_if(links_, is_unproven), unproven_max_)) return;
  (*std::ranges::find_if(links_, is_unproven))->Close();
}

void Mesh::Send(NodeId to, const Message& message) {
  if (to == self_) {
    EncodeMessage(message, own_.emplace_back());
  } else if (PeerLink* link = LinkTo(to)) {
    link->Send(message);
  }
}

void Mesh::TakeLinkCounts(LinkCountsByServer& counts, Duration congested_tick) {
  for (const auto& [peer, route] : routes_) {
    if (route.in_use == nullptr || peer.IsCoordinator()) continue;
    const LinkCounts link = route.in_use->TakeCounts(congested_tick);
    if (link.segments > 0) counts[peer.server].Add(link);
  }
}

Instant Mesh::LogMovedAt() const {
  Instant latest = Instant::min();
  for (const auto& link : links_) latest = std::max(latest, link->log_moved_at());
  return latest;
}

LinkBudget::Outputs Mesh::LookAtOutputs(uint64_t look) {
  LinkBudget::Outputs outputs;
  for (const auto& [peer, route] : routes_) {
    if (route.in_use != nullptr && !peer.IsCoordinator()) route.in_use->LookAtOutput(look, outputs);
  }
  return outputs;
}

uint16_t Mesh::CountCoordinators() const {
  return std::ranges::count_if(routes_, [](const auto& entry) {
    const auto& [peer, route] = entry;
    return peer.IsCoordinator() && route.in_use != nullptr && route.in_use->peer_format() != 0;
  });
}

PeerLink* Mesh::LinkTo(NodeId peer) {
  Route& route = routes_[peer];
  if (route.in_use != nullptr || loop_.Now() < route.next_dial) return route.in_use;
  const std::optional<Address> address = node_.Locate(peer);
  if (!address) return nullptr;
  route.next_dial = loop_.Now() + kRedialGap;
  auto socket = Socket::Connect(*address);
  if (!socket.ok()) {
    if (!peer.IsCoordinator()) node_.OnDialFailed(*address);
    return nullptr;
  }
  route.address = std::make_unique<Address>(*address);
  route.dialled = &AddLink(*std::move(socket), Hello{.from = self_, .to = peer, .lane = lane_});
  if (peer.IsCoordinator() && overdue_dials_[peer] >= kOverdueDialsBeforePatience) {
    overdue_dials_[peer] = 0;
    route.dialled->BePatient();
  }
  return route.in_use = route.dialled;
}

PeerLink& Mesh::AddLink(Socket socket, const std::optional<Hello>& hello) {
  PeerLink::Owner& owner = *this;
  return *links_.emplace_back(
      std::make_unique<PeerLink>(loop_, std::move(socket), owner, security_, hello));
}

void Mesh::OnRefused(const PeerLink& link, std::string_view why) {
  const uint32_t format = link.peer_format();
  if (format != 0 && format < OwnFormat() && !WorksWithFormat(format)) {
    node_.OnOlderPeer(security_.secret.empty() ? std::nullopt
                                               : std::optional(link.claimed_server()));
  }
  if (loop_.Now() < next_warning_) return;
  next_warning_ = loop_.Now() + 10s;
  spdlog::error("refusing a peer: {}", why);
}

bool Mesh::IsForUs(const Hello& hello) const {
  const bool for_us = self_.IsCoordinator() ? hello.to.IsCoordinator() : hello.to == self_;
  return for_us && hello.lane == lane_ && !hello.from.IsCoordinator();
}

void Mesh::OnHello(PeerLink& link, const Hello& hello) {
  // The peer dials only when it has no link, so any that we have may be dead.
  Route& route = routes_[hello.from];
  if (route.accepted != nullptr && route.dialled_as == hello.to) route.accepted->Close();
  // Otherwise the shard has dialled two of this coordinator's addresses, and would only dial again.
  if (route.accepted != nullptr) duplicates_.emplace(route.accepted, hello.from);
  route.dialled_as = hello.to;
  route.in_use = route.accepted = &link;
}

void Mesh::OnMessage(PeerLink& link, const Message& message) {
  if (duplicates_.contains(&link)) return;
  // One side follows the other's choice, so that TCP's acknowledgements ride on replies.
  if (link.peer() < self_) routes_[link.peer()].in_use = &link;
  receiving_ = &link;
  node_.OnMessage(link.peer(), message);
  receiving_ = nullptr;
}

void Mesh::OnClosed(PeerLink& link) {
  any_closed_ = true;
  if (!link.introduced() || duplicates_.erase(&link) > 0) return;
  if (link.peer().IsCoordinator()) {
    int& overdue = overdue_dials_[link.peer()];
    overdue = link.IsOverdue(loop_.Now()) ? overdue + 1 : 0;
  }
  Route& route = routes_.at(link.peer());
  if (route.dialled == &link && link.peer_format() == 0 && !link.peer().IsCoordinator()) {
    node_.OnDialFailed(*route.address);
  }
  (route.dialled == &link ? route.dialled : route.accepted) = nullptr;
  route.in_use = route.dialled != nullptr ? route.dialled : route.accepted;
  if (route.in_use == nullptr && link.HasPeerClosed()) node_.OnHangUp(link.peer());
}

void Mesh::DeliverOwn() {
  for (const std::string& bytes : std::exchange(own_, {})) {
    const std::optional<Message> message = DecodeMessage(bytes);
    CHECK(message.has_value());
    node_.OnMessage(self_, *message);
  }
}

void Mesh::Flush(Ticks ticks) {
  if (unflushed_.empty()) return;
  const Instant now = loop_.Now();
  // A turn that comes a little early sends too, which spares the thread a wake-up.
  const Duration early = std::max(ticks.can_wait - ticks.can_wait / 6, ticks.soon);
  std::erase_if(unflushed_, [&](PeerLink* link) {
    const Urgency urgency = link->urgency();
    const Duration own = urgency == Urgency::kCanWait ? early
                         : urgency == Urgency::kSoon  ? ticks.soon
                                                      : 0ns;
    const Duration tick = std::max(own, ticks.congested - ticks.congested / 3);
    if (urgency != Urgency::kNow && now < link->flushed_at() + tick) return false;
    link->Flush();
    return true;
  });
}

bool Mesh::WatchPaces() {
  bool any = false;
  for (const auto& link : links_) any |= link->WatchPace();
  return any;
}

Instant Mesh::NextFlush(Ticks ticks) const {
  Instant next = Instant::max();
  for (const PeerLink* link : unflushed_) {
    const bool can_wait = link->urgency() == Urgency::kCanWait;
    if (link->urgency() == Urgency::kNow || (!can_wait && ticks.congested <= ticks.soon)) return {};
    const Duration tick = std::max(can_wait ? ticks.can_wait : 0ns, ticks.congested);
    next = std::min(next, link->flushed_at() + tick);
  }
  return next;
}

void Mesh::Tidy() {
  if (const Instant now = loop_.Now(); now >= next_check_) {
    next_check_ = now + kCheckInterval;
    for (const auto& link : links_) link->CheckProgress(now);
    // The shard then dials again, and that link is heard.
    for (const auto& [link, peer] : std::map(duplicates_)) {
      if (routes_[peer].accepted == nullptr) link->Close();
    }
    absl::erase_if(routes_, [now](const auto& entry) {
      return entry.second.in_use == nullptr && now >= entry.second.next_dial;
    });
  }
  if (!std::exchange(any_closed_, false)) return;
  const auto closed = [](const auto& link) { return link->closed(); };
  std::erase_if(unflushed_, closed);
  std::erase_if(links_, closed);
}

}  // namespace gimbal
