#include "node/coordinator/address_check.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace gimbal {
namespace {

constexpr Duration kLookInterval = 50ms;
// It leaves time to repeat a lost packet, and ends before the balancer turns to a new server.
constexpr Duration kAttemptMax = 1500ms;
// Each takes a descriptor, or a thread that looks the name up.
constexpr size_t kAttemptsMax = 32;

std::string BytesOf(const Address& address) {
  return {reinterpret_cast<const char*>(&address.storage), address.size};
}

// Empty unless it is connected.
std::string PeerOf(const Socket& socket) {
  Address peer{.size = sizeof peer.storage};
  if (getpeername(socket.fd(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) != 0) {
    return "";
  }
  return BytesOf(peer);
}

// Of servers whose dials lead to one place, only such a one is believed.
bool HasTablets(const ClusterMap& map, ServerId id) {
  return std::ranges::any_of(map.tablets(), [&](const Tablet& tablet) {
    return std::ranges::count(tablet.members, id, &NodeId::server) > 0;
  });
}

}  // namespace

void AddressCheck::Advance(Coordinator& coordinator, Instant now) {
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  if (!coordinator.leader().is_self) return dials_.clear();
  Look(coordinator.map(), now, std::bind_front(&Coordinator::OnDialled, &coordinator));
}

void AddressCheck::Look(const ClusterMap& map, Instant now,
                        absl::FunctionRef<void(ServerId, bool)> on_dialled) {
  std::erase_if(dials_, [&](const auto& entry) { return !map.IsLive(entry.first); });
  std::vector<ServerId> unreached;
  for (const auto& [id, server] : map.servers()) {
    if (server.state != ServerState::kDown && !dials_[id].reached) unreached.push_back(id);
  }
  // Those under way go on, and the other places are for those that have waited longest.
  std::ranges::stable_sort(unreached, {}, [&](ServerId id) {
    return std::pair(!dials_[id].began_at, dials_[id].last_ended_at);
  });
  unreached.resize(std::min(unreached.size(), kAttemptsMax));
  for (const ServerId id : unreached) {
    const ServerInfo& server = *map.FindServer(id);
    RedialRivalsThatMoved(map, server);
    const std::optional<bool> reached = Try(map, server, dials_[id], now);
    if (!reached) continue;
    dials_[id] = {.resolved_to = dials_[id].resolved_to,
                  .led_to = dials_[id].led_to,
                  .reached = *reached,
                  .last_ended_at = now};
    on_dialled(id, *reached);
    // The one that was dialled first may be the wrong one.
    for (const ServerId rival : RivalsOf(map, server)) {
      if (!dials_[rival].reached || HasTablets(map, rival)) continue;
      dials_[rival].reached = false;
      on_dialled(rival, false);
    }
  }
}

std::optional<bool> AddressCheck::Try(const ClusterMap& map, const ServerInfo& server, Dial& dial,
                                      Instant now) {
  dial.began_at = dial.began_at.value_or(now);
  const std::string peer = dial.socket ? PeerOf(*dial.socket) : "";
  const bool is_over = now - *dial.began_at >= kAttemptMax;
  // One that has tablets keeps its place while its name leads nowhere, or a rival would pass.
  if (!peer.empty() || (is_over && !HasTablets(map, server.id))) dial.led_to = peer;
  if (!peer.empty() && (RivalsOf(map, server).empty() || HasTablets(map, server.id))) return true;
  if (dial.socket && !is_over) return std::nullopt;
  const std::optional<Address> address = resolver_.Find({server.host, server.PeerPort(0)});
  if (is_over) {
    if (address && BytesOf(*address) == dial.resolved_to) resolver_.PassOver(*address);
    return false;
  }
  if (address) {
    dial.resolved_to = BytesOf(*address);
    if (auto socket = Socket::Connect(*address); socket.ok()) dial.socket = *std::move(socket);
  }
  return std::nullopt;
}

// A rival may have been dialled on a stale answer from the name server. One whose answer stands is
// not dialled again, since a failure during a cut would let the server pass in its place.
void AddressCheck::RedialRivalsThatMoved(const ClusterMap& map, const ServerInfo& server) {
  for (const ServerId id : RivalsOf(map, server)) {
    const ServerInfo& rival = *map.FindServer(id);
    const std::optional<Address> address = resolver_.Find({rival.host, rival.PeerPort(0)});
    if (address && BytesOf(*address) != dials_[id].resolved_to) dials_[id].reached = false;
  }
}

// The coordinator needs no dial to see that two servers have one name, or announce one address.
std::vector<ServerId> AddressCheck::RivalsOf(const ClusterMap& map,
                                             const ServerInfo& server) const {
  std::vector<ServerId> rivals;
  const std::string& place = dials_.at(server.id).led_to;
  for (const auto& [id, dial] : dials_) {
    if (place.empty() || dial.led_to != place) continue;
    const ServerInfo& other = *map.FindServer(id);
    if (other.name != server.name && other.host != server.host) rivals.push_back(id);
  }
  return rivals;
}

}  // namespace gimbal
