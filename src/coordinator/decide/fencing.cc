#include "coordinator/decide/fencing.h"

#include <algorithm>
#include <limits>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

// It covers clocks whose rates differ by 5%.
constexpr Duration kFenceWait = kMembershipLease + kMembershipLease / 20;

}  // namespace

MapVersion Fencing::OldestMapHeard() const {
  MapVersion oldest = std::numeric_limits<MapVersion>::max();
  for (const auto& [id, server] : context_.reports.servers()) {
    if (!context_.map().IsLive(id) || !context_.reports.Hears(id)) continue;
    for (const Reports::Shard& shard : server.shards) {
      // One that has no map, or has stopped, vouches for nobody.
      if (shard.report.map_version == 0 || shard.report.disk.state == DiskState::kClosed) continue;
      oldest = std::min(oldest, shard.report.map_version);
    }
  }
  return oldest;
}

void Fencing::Review() {
  const ClusterMap& map = context_.map();
  std::erase_if(fences_, [&](const auto& entry) {
    return map.FindServer(entry.first) == nullptr || map.IsLive(entry.first);
  });
  std::optional<MapVersion> oldest;
  for (const auto& [id, server] : map.servers()) {
    if (server.state != ServerState::kDown) continue;
    Fence& fence = fences_.try_emplace(id, Fence{context_.draft.version()}).first->second;
    if (fence.known_at) continue;
    if (!oldest) oldest = OldestMapHeard();
    const bool hears_any = *oldest != std::numeric_limits<MapVersion>::max();
    if (hears_any && *oldest >= fence.version) fence.known_at = context_.clock.Now();
  }
}

bool Fencing::HasStopped(NodeId node) const {
  const auto fence = fences_.find(node.server);
  return fence != fences_.end() && fence->second.known_at &&
         context_.clock.Now() - *fence->second.known_at >= kFenceWait;
}

absl::Status Fencing::Check(const Tablet& tablet) const {
  // A live member is sealed by the next epoch, and no epoch serves without all of its members.
  const auto may_serve = [&](const Nodes& members) {
    return context_.Live(members).empty() &&
           std::ranges::none_of(members, [&](NodeId node) { return HasStopped(node); });
  };
  const auto earlier = std::ranges::find_if(tablet.history, may_serve, &Membership::members);
  const Nodes& members = earlier == tablet.history.end() ? tablet.members : earlier->members;
  if (!may_serve(members) || Planted("loss.awaits_no_lease")) return absl::OkStatus();
  Mark("coordinator.awaited_a_lease");
  return absl::UnavailableError(fmt::format("{} may still be serving {}, for a few more seconds",
                                            context_.List(members), Describe(tablet.slots)));
}

}  // namespace gimbal::coordination
