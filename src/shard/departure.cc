#include "shard/departure.h"

#include <algorithm>

namespace gimbal {
namespace {

// Outlasts the loss of a coordinator.
constexpr Duration kAnswerWaitMax = 2s;
// Leaves time to close the disk within the 30 s that Kubernetes allows.
constexpr Duration kLeaveWaitMax = 15s;
// Meanwhile its clients are redirected, which costs them less than a broken connection.
constexpr Duration kLinger = 300ms;

bool IsUp(const ClusterMap& map, ServerId id) {
  const ServerInfo* server = map.FindServer(id);
  return server != nullptr && server->state == ServerState::kUp;
}

}  // namespace

std::string_view Departure::Outcome(const ClusterMap& map, Instant now) {
  if (!map.IsLive(self_) || map.tablets().empty()) return "it is a member of nothing";
  if (std::ranges::none_of(map.tablets(), [&](const Tablet& t) { return IsNeededBy(t, map); })) {
    if (!relieved_at_) relieved_at_ = now;
    return now - *relieved_at_ >= kLinger ? "its tablets are handed over" : "";
  }
  const size_t others = std::ranges::count_if(map.servers(), [&](const auto& entry) {
    return entry.first != self_ && IsUp(map, entry.first);
  });
  if (others < kCopies) return "too few other servers are up to take its tablets";
  if (IsUp(map, self_) && now - began_ >= kAnswerWaitMax) return "no coordinator answers";
  return now - began_ >= kLeaveWaitMax ? "its tablets were not all taken in time" : "";
}

bool Departure::IsNeededBy(const Tablet& tablet, const ClusterMap& map) const {
  const auto has_self = [this](const Nodes& nodes) {
    return std::ranges::count(nodes, self_, &NodeId::server) > 0;
  };
  if (has_self(tablet.members)) return true;
  if (!has_self(tablet.donors)) return false;
  // Unless it answers the seal, the new owner has to wait for its promises to run out. And its
  // going may count as one failure, but no more.
  const size_t copies_staying = std::ranges::count_if(tablet.members, [&](NodeId member) {
    return IsUp(map, member.server) && !Includes(tablet.filling, member);
  });
  return !tablet.started || copies_staying < kCopies - 1;
}

}  // namespace gimbal
