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

bool IsConnected(const Socket& socket) {
  Address peer{.size = sizeof peer.storage};
  return getpeername(socket.fd(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) == 0;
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
    if (const std::optional<bool> reached = Try(*map.FindServer(id), dials_[id], now)) {
      dials_[id] = {.reached = *reached, .last_ended_at = now};
      on_dialled(id, *reached);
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
