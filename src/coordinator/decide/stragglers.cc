#include "coordinator/decide/stragglers.h"

#include <algorithm>

namespace gimbal::coordination {
namespace {

// The tablet serves meanwhile, so there is time to be sure.
constexpr Duration kStuckFor = 2s;
// Of its budget. A server stops pulling a little short of all of it.
constexpr double kNearlyFull = 0.9;

}  // namespace

std::vector<Straggler> Stragglers::Find() {
  const Watched before = std::exchange(watched_, {});
  std::vector<Straggler> found;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (tablet.IsSettled() || !context_.IsSound(tablet)) continue;
    const auto full = std::ranges::find_if(
        tablet.filling, [&](NodeId member) { return IsOutOfMemory(tablet, member, before); });
    if (full != tablet.filling.end()) {
      found.push_back({tablet, *full, Straggler::Cause::kOutOfMemory});
    } else if (const std::optional<NodeId> unheard = FindUnheard(tablet)) {
      found.push_back({tablet, *unheard, Straggler::Cause::kUnheard});
    }
  }
  return found;
}

// Only when nothing else is awaited, and another member has been heard all along: the coordinator
// may be the one that is just coming back.
std::optional<NodeId> Stragglers::FindUnheard(const Tablet& tablet) const {
  const Reports& reports = context_.reports;
  std::optional<NodeId> unheard;
  bool in_touch = false;
  for (const NodeId member : tablet.members) {
    if (reports.Unheard(member.server) >= kStuckFor) {
      unheard = member;
    } else if (!reports.Hears(member.server) || Includes(tablet.filling, member)) {
      return std::nullopt;
    } else if (context_.clock.Now() - reports.Find(member.server)->steady_since >= kStuckFor) {
      in_touch = true;
    }
  }
  return in_touch ? unheard : std::nullopt;
}

bool Stragglers::IsOutOfMemory(const Tablet& tablet, NodeId member, const Watched& before) {
  const ReplicaStatus* status = context_.reports.StatusOf(member, tablet);
  if (status == nullptr) return false;
  const Reports::Server& server = *context_.reports.Find(member.server);
  if (server.memory_used < kNearlyFull * server.info.memory_budget) return false;

  const std::pair key(status->tablet, member);
  Progress progress{status->slots_incomplete, context_.clock.Now()};
  const auto old = before.find(key);
  if (old != before.end() && old->second.slots_incomplete == progress.slots_incomplete) {
    progress = old->second;
  }
  watched_[key] = progress;
  return context_.clock.Now() - progress.at >= kStuckFor;
}

}  // namespace gimbal::coordination
