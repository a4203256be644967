#include "coordinator/status.h"

#include <algorithm>
#include <map>

namespace gimbal::coordination {
namespace {

// A handover that takes longer is not going well.
constexpr Duration kHandoverMax = 500ms;

TabletState StateOf(const Context& context, const Roster& roster, const Tablet& tablet) {
  const size_t missing = std::ranges::count_if(tablet.members, [&](NodeId member) {
    return !context.map().IsLive(member.server) || roster.IsMissing(member.server);
  });
  if (missing == tablet.members.size() || context.IsUnavailable(tablet)) {
    return TabletState::kUnavailable;
  }
  if (missing > 0 || context.links.AnyBroken(tablet.members)) return TabletState::kRepairing;
  if (tablet.IsSettled()) return TabletState::kOk;
  if (tablet.move != MoveId{}) return TabletState::kMoving;
  // A split, a merge or a renewal, which changes no member.
  const bool same_members = tablet.filling.empty() && tablet.donors.empty();
  return same_members && tablet.settled != Epoch{} ? TabletState::kMoving : TabletState::kRepairing;
}

bool HasThreeCopies(const Context& context, const Tablet& tablet, TabletState state) {
  if (state != TabletState::kMoving) return state == TabletState::kOk;
  const bool serving = tablet.started || context.draft.Age(tablet) < kHandoverMax;
  return serving && tablet.members.size() - tablet.filling.size() >= kCopies;
}

ServerStatus DescribeServer(const Context& context, const Roster& roster, const ServerInfo& info) {
  ServerStatus status{.info = info};
  if (roster.IsMissing(info.id)) status.info.state = ServerState::kDown;
  const Reports::Server* heard = context.reports.Find(info.id);
  if (heard == nullptr || status.info.state == ServerState::kDown) return status;
  status.memory_used = heard->memory_used;
  for (const Reports::Shard& shard : heard->shards) status.records += shard.report.records;
  return status;
}

TabletStatus DescribeTablet(const Context& context, const Roster& roster, const Tablet& tablet) {
  const Usage usage = context.load.Of(tablet.slots);
  return {.slots = tablet.slots,
          .epoch = tablet.epoch,
          .owner = context.Server(tablet.Owner().server).name,
          .backups = context.Names(Nodes(tablet.members.begin() + 1, tablet.members.end())),
          .filling = context.Names(tablet.filling),
          .donors = context.Names(tablet.donors),
          .state = StateOf(context, roster, tablet),
          .started = tablet.started,
          .traffic = usage.traffic,
          .records = usage.records,
          .key_value_bytes = usage.key_value_bytes};
}

}  // namespace

ClusterStatus DescribeCluster(const Context& context, const Roster& roster) {
  const ClusterMap& map = context.map();
  ClusterStatus status{.healthy = !map.tablets().empty(),
                       .map_version = context.draft.version(),
                       .balancer_on = map.balancer_on()};

  std::map<std::string, ServerStatus> servers;
  for (const auto& [id, info] : map.servers()) {
    if (info.state != ServerState::kDown || !servers.contains(info.name)) {
      servers[info.name] = DescribeServer(context, roster, info);
    }
  }
  for (const Tablet& tablet : map.tablets()) {
    const TabletStatus& shown =
        status.tablets.emplace_back(DescribeTablet(context, roster, tablet));
    status.healthy = status.healthy && HasThreeCopies(context, tablet, shown.state);

    ServerStatus& owner = servers[shown.owner];
    owner.slots_owned += tablet.slots.Size();
    owner.traffic.reads += shown.traffic.reads;
    owner.traffic.writes += shown.traffic.writes;
    for (const Nodes* holders : {&tablet.members, &tablet.donors}) {
      for (const std::string& name : context.Names(*holders)) ++servers[name].copies;
    }
  }
  for (auto& [name, server] : servers) status.servers.push_back(std::move(server));
  return status;
}

}  // namespace gimbal::coordination
