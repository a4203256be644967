#include "node/coordinator/address_check.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace gimbal {
namespace {

constexpr Duration kLookInterval = 50ms;
// It leaves time to repeat a lost packet.
constexpr Duration kAttemptMax = 1500ms;
// Each takes a descriptor, or a thread that looks the name up.
constexpr size_t kAttemptsMax = 32;
// Servers take no call from a coordinator, so it calls as a server that is in no map.
constexpr NodeId kCaller{ServerId{UINT64_MAX}};

}  // namespace

void AddressCheck::Advance(Coordinator& coordinator, Instant now) {
  Flush();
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
    const std::optional<bool> reached = Try(*map.FindServer(id), dials_[id], now);
    if (!reached) continue;
    dials_[id] = {.reached = *reached, .last_ended_at = now};
    on_dialled(id, *reached);
  }
  Flush();
}

std::optional<bool> AddressCheck::Try(const ServerInfo& server, Dial& dial, Instant now) {
  dial.began_at = dial.began_at.value_or(now);
  const bool is_open = dial.link != nullptr && !dial.link->closed();
  if (is_open && dial.link->peer_format() != 0) return true;
  if (now - *dial.began_at >= kAttemptMax) {
    if (dial.address) resolver_.PassOver(*dial.address);
    return false;
  }
  if (is_open || now < dial.redial_at) return std::nullopt;
  dial.address = resolver_.Find({server.host, server.PeerPort(0)});
  if (!dial.address) return std::nullopt;
  dial.redial_at = now + kAttemptMax / 3;
  if (auto socket = Socket::Connect(*dial.address); socket.ok()) {
    PeerLink::Owner& owner = *this;
    dial.link = std::make_unique<PeerLink>(loop_, *std::move(socket), owner, security_,
                                           Hello{.from = kCaller, .to = {server.id}});
  }
  return std::nullopt;
}

void AddressCheck::Flush() {
  if (!std::exchange(has_output_, false)) return;
  for (const auto& [id, dial] : dials_) {
    if (dial.link != nullptr) dial.link->Flush();
  }
}

}  // namespace gimbal
