#include "check/record/routes.h"

#include <netinet/in.h>

#include <algorithm>

#include "client/cluster_replies.h"

namespace gimbal::check {
namespace {

// Stale clients are up to ten seconds behind, longer than any failover takes.
constexpr Duration kKeepMapEvery = 1s;
constexpr size_t kOldMapsMax = 10;

std::vector<SlotHolders> ReadMembers(const RespValue& gimbal_map) {
  std::vector<SlotHolders> tablets;
  if (gimbal_map.elements.size() < 2) return {};
  for (const RespValue& tablet : gimbal_map.elements[1].elements) {
    const std::optional<SlotRange> slots = ReadSlots(tablet);
    if (!slots || tablet.elements.size() < 4) return {};
    tablets.push_back({*slots});
    for (const RespValue& member : tablet.elements[3].elements) {
      if (const auto address = ReadAddress(member)) tablets.back().nodes.push_back(*address);
    }
  }
  return tablets;
}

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

Routes::Maps* Routes::Adopt(std::string_view reply) {
  for (Maps* maps : {&for_clients_, &of_members_}) {
    if (!maps->current.empty() && reply == maps->current_reply) return maps;
  }
  RespValue value;
  if (ReadResp(reply, value).status != RespRead::Status::kComplete) return nullptr;
  std::vector<SlotHolders> ranges = ReadClusterSlots(value);
  Maps& maps = ranges.empty() ? of_members_ : for_clients_;
  if (ranges.empty()) ranges = ReadMembers(value);
  Map map;
  for (const auto& [slots, nodes] : ranges) {
    for (const auto& [host, port] : nodes) {
      const Endpoint endpoint{std::string(host), port};
      if (seen_.insert(endpoint).second) known_.push_back(endpoint);
      map[slots.last].push_back(endpoint);
    }
  }
  if (map.empty()) return nullptr;
  maps.current = std::move(map);
  maps.current_reply = reply;
  return &maps;
}

// Answers that arrive meanwhile are timed as that much later, so this must take far less than the
// time between two maps, among a thousand servers too.
void Routes::Learn(std::string_view reply, Instant now) {
  Maps* maps = Adopt(reply);
  if (maps == nullptr) return;
  if (maps == &for_clients_) moved_.clear();
  if (!maps->old.empty() && now - maps->kept_at < kKeepMapEvery) return;
  maps->kept_at = now;
  maps->old.push_back(maps->current);
  if (maps->old.size() > kOldMapsMax) maps->old.pop_front();
}

void Routes::LearnMoved(Slot slot, std::string_view reply) {
  if (const auto owner = ReadRedirect(reply)) {
    moved_[slot] = {std::string(owner->host), owner->port};
  }
}

const Endpoint& Routes::Choose(Slot slot, bool any_member, bool stale) {
  if (const auto moved = moved_.find(slot); !stale && moved != moved_.end()) return moved->second;
  const bool asks_a_member = any_member && !of_members_.current.empty() && random_() % 4 != 0;
  const Maps& maps = asks_a_member ? of_members_ : for_clients_;
  const Map& map = stale ? maps.old[random_() % maps.old.size()] : maps.current;
  const auto range = map.lower_bound(slot);
  if (range == map.end()) return Anyone();
  return range->second[any_member ? random_() % range->second.size() : 0];
}

}  // namespace gimbal::check
