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

bool Routes::Adopt(std::string_view reply) {
  RespValue ranges;
  if (ReadResp(reply, ranges).status != RespRead::Status::kComplete) return false;
  Map map;
  for (const auto& [slots, nodes] : ReadClusterSlots(ranges)) {
    for (const auto& [host, port] : nodes) {
      const Endpoint endpoint{std::string(host), port};
      if (seen_.insert(endpoint).second) known_.push_back(endpoint);
      map[slots.last].push_back(endpoint);
    }
  }
  if (map.empty()) return false;
  current_ = std::move(map);
  current_reply_ = reply;
  return true;
}

// Answers that arrive meanwhile are timed as that much later, so this must take far less than the
// time between two maps, among a thousand servers too.
void Routes::Learn(std::string_view reply, Instant now) {
  const bool unchanged = HasMap() && reply == current_reply_;
  if (!unchanged && !Adopt(reply)) return;
  moved_.clear();
  if (!old_.empty() && now - kept_at_ < kKeepMapEvery) return;
  kept_at_ = now;
  old_.push_back(current_);
  if (old_.size() > kOldMapsMax) old_.pop_front();
}

void Routes::LearnMoved(Slot slot, std::string_view reply) {
  if (const auto owner = ReadRedirect(reply)) {
    moved_[slot] = {std::string(owner->host), owner->port};
  }
}

const Endpoint& Routes::Choose(Slot slot, bool any_member, bool stale) {
  if (const auto moved = moved_.find(slot); !stale && moved != moved_.end()) return moved->second;
  const Map& map = stale ? old_[random_() % old_.size()] : current_;
  const auto range = map.lower_bound(slot);
  if (range == map.end()) return Anyone();
  return range->second[any_member ? random_() % range->second.size() : 0];
}

}  // namespace gimbal::check
