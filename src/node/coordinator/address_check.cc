#include "node/coordinator/address_check.h"

#include <algorithm>
#include <utility>

namespace gimbal {
namespace {

constexpr Duration kLookInterval = 50ms;
// It leaves time to repeat a lost packet, and ends before the balancer turns to a new server.
constexpr Duration kAttemptMax = 1500ms;
// Each takes a descriptor, or a thread that looks the name up.
constexpr size_t kAttemptsMax = 32;

bool IsConnected(const Socket& socket) {
  Address peer{.size = sizeof peer.storage};
  return getpeername(socket.fd(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) == 0;
}

}  // namespace

void AddressCheck::Advance(Coordinator& coordinator, Instant now) {
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  const ClusterMap& map = coordinator.map();
  if (!coordinator.leader().is_self) return dials_.clear();
  std::erase_if(dials_, [&](const auto& entry) { return !map.IsLive(entry.first); });

  size_t attempts = std::ranges::count_if(
      dials_, [](const auto& entry) { return entry.second.began_at.has_value(); });
  for (const auto& [id, server] : map.servers()) {
    if (server.state == ServerState::kDown) continue;
    Dial& dial = dials_[id];
    if (dial.reached || (!dial.began_at && ++attempts > kAttemptsMax)) continue;
    if (const std::optional<bool> reached = Try(server, dial, now)) {
      dial = {.reached = *reached};
      coordinator.OnDialled(id, *reached);
    }
  }
}

std::optional<bool> AddressCheck::Try(const ServerInfo& server, Dial& dial, Instant now) {
  dial.began_at = dial.began_at.value_or(now);
  if (dial.socket && IsConnected(*dial.socket)) return true;
  if (now - *dial.began_at >= kAttemptMax) return false;
  if (dial.socket) return std::nullopt;
  if (const std::optional<Address> address = resolver_.Find({server.host, server.PeerPort(0)})) {
    if (auto socket = Socket::Connect(*address); socket.ok()) dial.socket = *std::move(socket);
  }
  return std::nullopt;
}

}  // namespace gimbal
