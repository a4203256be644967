#include "coordinator/decide/context.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {

const ServerInfo* Context::FindByName(std::string_view name) const {
  const ServerInfo* found = nullptr;
  for (const auto& [id, server] : map().servers()) {
    if (server.name != name) continue;
    if (server.state != ServerState::kDown) return &server;
    found = &server;
  }
  return found;
}

std::vector<std::string> Context::Names(const Nodes& nodes) const {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(Server(node.server).name);
  return names;
}

std::string Context::List(const Nodes& nodes) const {
  return fmt::format("{}", fmt::join(Names(nodes), ", "));
}

Nodes Context::Live(const Nodes& nodes) const {
  Nodes live;
  for (const NodeId node : nodes) {
    if (map().IsLive(node.server)) live.push_back(node);
  }
  return live;
}

bool Context::AllLive(const Nodes& nodes) const { return Live(nodes).size() == nodes.size(); }

bool Context::AnyLimps(const Nodes& nodes) const {
  return std::ranges::any_of(
      nodes, [&](NodeId node) { return FitnessOf(node.server).pace == Pace::kLimping; });
}

bool Context::IsRunning(ServerId id) const {
  return map().IsLive(id) && Server(id).state != ServerState::kStopping &&
         (reports.Hears(id) || !reports.HasHeardRival(Server(id)));
}

bool Context::IsLeaving(ServerId id) const {
  const Reports::Server* server = reports.Find(id);
  return server != nullptr && IsRunning(id) &&
         std::ranges::any_of(server->shards,
                             [](const Reports::Shard& shard) { return shard.report.leaving; });
}

bool Context::HasStopped(ServerId id) const {
  const Reports::Server* server = reports.Find(id);
  return server != nullptr && server->stopped_at &&
         !Planted("machines.stopped_servers_outvote_a_running_one");
}

bool Context::HasSaved(ServerId id) const {
  const auto is_closed = [](const Reports::Shard& shard) {
    return shard.report.disk.state == DiskState::kClosed;
  };
  const Reports::Server* server = reports.Find(id);
  return Server(id).has_saved ||
         (server != nullptr && std::ranges::all_of(server->shards, is_closed));
}

Fitness Context::FitnessOf(ServerId id) const {
  Fitness fitness = detector.FitnessOf(id);
  fitness.is_willing = fitness.is_willing && Server(id).state == ServerState::kUp;
  return fitness;
}

std::vector<const ServerInfo*> Context::Willing() const {
  std::vector<const ServerInfo*> willing;
  for (const auto& [id, server] : map().servers()) {
    if (IsWilling(id)) willing.push_back(&server);
  }
  return willing;
}

SomeTablets Context::Troubled() const {
  if (!detector.IsAnyBroken()) return draft.UnsettledOrShort();
  return {draft.map().tablets().begin(), draft.map().tablets().end()};
}

bool Context::IsStranded(const Tablet& tablet) const {
  if (Live(tablet.members).empty()) return true;
  return std::ranges::any_of(
      tablet.history, [&](const Membership& earlier) { return Live(earlier.members).empty(); });
}

bool Context::IsUnavailable(const Tablet& tablet) const {
  if (IsStranded(tablet)) return true;
  return !tablet.IsSettled() && std::ranges::any_of(Live(tablet.members), [&](NodeId member) {
    const ReplicaStatus* status = reports.StatusOf(member, tablet);
    return status != nullptr && status->slots_lost > 0;
  });
}

// Every write is on three servers, but a recovery may have found only one.
bool Context::MayBeLost(const Tablet& tablet) const {
  const Nodes holders = MembersAndDonors(tablet);
  const size_t down = holders.size() - Live(holders).size();
  return map().CountCompleteCopies(tablet) == 0 && down >= (tablet.IsRecovering() ? 1 : kCopies);
}

bool Context::IsSound(const Tablet& tablet) const {
  return tablet.started &&
         std::ranges::all_of(tablet.members,
                             [&](NodeId member) { return IsRunning(member.server); }) &&
         !detector.AnyBroken(tablet.members);
}

bool Context::IsCopying(const Tablet& tablet) const {
  return std::ranges::any_of(NotIn(tablet.stand_ins, tablet.filling),
                             [&](NodeId filler) { return !reports.LacksMemory(filler, tablet); });
}

bool Context::IsAtRest(const Tablet& tablet) const {
  return tablet.IsSettled() && !tablet.IsQueued() && HasEpochsToSpare(tablet) && IsSound(tablet) &&
         !detector.AnyBroken(AllInTheLog(tablet));
}

}  // namespace gimbal::coordination
