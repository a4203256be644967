#include "check/record/routes.h"

#include <netinet/in.h>

#include <algorithm>

#include "client/cluster_replies.h"

namespace gimbal::check {
namespace {

// Stale clients are up to ten seconds behind, longer than any failover takes.
constexpr Duration kKeepMapEvery = 1s;
constexpr size_t kOldMapsMax = 10;

}  // namespace

std::optional<EndpointId> IdOf(const Endpoint& endpoint) {
  const absl::StatusOr<Address> address = Address::Resolve(endpoint);
  if (!address.ok()) return std::nullopt;
  const uint32_t host =
      address->storage.ss_family == AF_INET
          ? ntohl(reinterpret_cast<const sockaddr_in*>(address->get())->sin_addr.s_addr)
          : std::hash<std::string>{}(endpoint.host);
  return EndpointId{host} << 16 | endpoint.port;
}

void Routes::Learn(std::string_view reply, Instant now) {
  RespValue ranges;
  if (ReadResp(reply, ranges).status != RespRead::Status::kComplete) return;
  Map map;
  for (const auto& [slots, nodes] : ReadClusterSlots(ranges)) {
    for (const auto& [host, port] : nodes) {
      const Endpoint endpoint{std::string(host), port};
      if (std::ranges::count(known_, endpoint) == 0) known_.push_back(endpoint);
      map[slots.last].push_back(endpoint);
    }
  }
  if (map.empty()) return;
  current_ = std::move(map);
  moved_.clear();
  if (!old_.empty() && now - kept_at_ < kKeepMapEvery) return;
  kept_at_ = now;
  old_.push_back(current_);
  if (old_.size() > kOldMapsMax) old_.pop_front();
}

void Routes::LearnMoved(Slot slot, std::string_view reply) {
  if (const auto owner = ReadRedirect(reply))
    moved_[slot] = {std::string(owner->host), owner->port};
}

const Endpoint& Routes::Choose(Slot slot, bool any_member, bool stale) {
  if (const auto moved = moved_.find(slot); !stale && moved != moved_.end()) return moved->second;
  const Map& map = stale ? old_[random_() % old_.size()] : current_;
  const auto range = map.lower_bound(slot);
  if (range == map.end()) return Anyone();
  return range->second[any_member ? random_() % range->second.size() : 0];
}

}  // namespace gimbal::check
