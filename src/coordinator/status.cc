#include "coordinator/status.h"

#include <algorithm>
#include <map>

#include "coordinator/decide/holders.h"
#include "coordinator/decide/memory_account.h"
#include "coordinator/decide/recovery_checks.h"
#include "coordinator/decide/survey.h"
#include "coordinator/decide/zone_risks.h"

namespace gimbal::coordination {
namespace {

// A handover that takes longer is not going well.
constexpr Duration kHandoverMax = 500ms;
// A tablet whose members are all silent for longer than a failover takes is not just delayed.
constexpr Duration kSilenceMax = 2s;
// A peer complains after five of its own ticks, and one that is heard has a tick in each kUnheard.
constexpr Duration kComplaintWithin = 5 * kUnheard;

// Requests a second, which is a few hundredths of a thread.
constexpr double kHotKeyRateMin = 1000;
constexpr size_t kHotKeysShownMax = 10;

// A loss is shown as soon as it is known; what is done about it, only when that is recorded.
bool IsLost(const Context& context, ServerId id) {
  const ServerVerdict verdict = context.detector.VerdictOn(id);
  return verdict == ServerVerdict::kMissing || verdict == ServerVerdict::kDownWithoutWitness ||
         !context.draft.map().IsLive(id);
}

bool IsPresent(const Context& context, NodeId member) {
  return context.IsRunning(member.server) && !IsLost(context, member.server);
}

// It has ended or fallen silent. That is told before any verdict, which can take 30 s: whoever asks
// may be about to stop another server on the strength of the answer.
bool IsSilent(const Context& context, ServerId id) {
  return context.reports.HasHungUp(id, Duration{}) || context.reports.Unheard(id) >= kUnheard;
}

// A member that only the coordinator cannot hear is alive all the same: the others ping it, and
// would have complained. This is the age of their reports, if those say so.
std::optional<Duration> VouchedAgo(const Context& context, const Tablet& tablet, NodeId member) {
  if (!tablet.started || context.detector.IsAccused(member.server) ||
      context.reports.HasHungUp(member.server, Duration{})) {
    return std::nullopt;
  }
  // Only the two ends of a link know of it, so all the others must be heard.
  Duration ago{};
  for (const NodeId other : tablet.members) {
    if (other == member) continue;
    if (!context.reports.Hears(other.server) ||
        context.reports.Find(other.server)->steady_since > context.clock.Now() - kUnheard) {
      return std::nullopt;
    }
    ago = std::max(ago, context.reports.Unheard(other.server));
  }
  return ago;
}

bool IsInDoubt(const Context& context, const Tablet& tablet, NodeId member) {
  return IsSilent(context, member.server) && !VouchedAgo(context, tablet, member);
}

// Since it was last known to run.
Duration Unseen(const Context& context, const Tablet& tablet, NodeId member) {
  const Duration unheard = context.reports.Unheard(member.server);
  if (unheard < kUnheard) return unheard;
  return std::min(unheard,
                  VouchedAgo(context, tablet, member).value_or(unheard) + kComplaintWithin);
}

// With fewer, a tablet that has lost a member cannot get another, and so cannot serve.
bool HasEnoughServers(const Context& context) {
  size_t present = 0;
  for (const auto& [id, server] : context.map().servers()) {
    if (IsPresent(context, {id}) && ++present == kCopies) return true;
  }
  return false;
}

TabletState StateOf(const Context& context, const Tablet& tablet) {
  const size_t missing = std::ranges::count_if(
      tablet.members, [&](NodeId member) { return !IsPresent(context, member); });
  const bool all_are_gone = std::ranges::all_of(tablet.members, [&](NodeId member) {
    return !IsPresent(context, member) || context.reports.Unheard(member.server) >= kSilenceMax;
  });
  if (all_are_gone || context.IsUnavailable(tablet) ||
      (missing > 0 && !HasEnoughServers(context))) {
    return TabletState::kUnavailable;
  }
  const bool one_is_in_doubt = std::ranges::any_of(
      tablet.members, [&](NodeId member) { return IsInDoubt(context, tablet, member); });
  if (missing > 0 || one_is_in_doubt || context.detector.AnyBroken(tablet.members)) {
    return TabletState::kRepairing;
  }
  if (tablet.IsMoving()) return TabletState::kMoving;
  if (tablet.IsSettled()) return TabletState::kOk;
  // A split, a merge or a renewal, which changes no member.
  const bool same_members = tablet.filling.empty() && tablet.donors.empty();
  return same_members && tablet.settled != Epoch{} ? TabletState::kMoving : TabletState::kRepairing;
}

bool HasThreeCopies(const Context& context, const Tablet& tablet, TabletState state) {
  if (state != TabletState::kMoving) return state == TabletState::kOk;
  const bool serving = tablet.started || context.draft.Age(tablet) < kHandoverMax;
  return serving && tablet.members.size() - tablet.filling.size() >= kCopies;
}

uint32_t CopiesMissing(const Context& context, const Tablet& tablet) {
  const auto runs = [&](NodeId node) {
    return IsPresent(context, node) && !IsInDoubt(context, tablet, node);
  };
  const size_t complete = std::ranges::count_if(tablet.members, [&](NodeId member) {
    return runs(member) && !Includes(tablet.filling, member);
  });
  const size_t missing = kCopies - std::min(complete, kCopies);
  if (!tablet.IsMoving()) {
    // A stand-in and its absentee have one copy between them.
    const size_t absentees = std::ranges::count_if(tablet.absentees, runs);
    const size_t stand_ins = std::ranges::count_if(tablet.stand_ins, runs);
    return missing - std::min({missing, absentees, stand_ins});
  }
  // A move's donors make up for its fillers. But the target of an earlier move may be among them,
  // and the map does not say which are complete, so the loss of any counts.
  const size_t needed = kCopies - std::min(tablet.members.size() - tablet.filling.size(), kCopies);
  const size_t donors = std::min(needed, tablet.donors.size());
  const size_t lost = tablet.donors.size() - std::ranges::count_if(tablet.donors, runs);
  return missing - std::min(missing, donors - std::min(donors, lost));
}

double Progress(const Context& context, const Tablet& tablet) {
  double slots_left = 0;
  for (const NodeId member : tablet.filling) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    if (status == nullptr) return 0;
    slots_left = std::max<double>(slots_left, status->slots_incomplete);
  }
  return 1 - slots_left / static_cast<double>(tablet.slots.Size());
}

ServerDisk DescribeDisk(const Reports::Server& server) {
  ServerDisk all{.closed = true, .stopped_cleanly = true};
  for (const Reports::Shard& shard : server.shards) {
    const DiskStatus& disk = shard.report.disk;
    all.present |= disk.state != DiskState::kNone;
    all.closed &= disk.state == DiskState::kClosed;
    all.stopped_cleanly &= !disk.heir_of.empty();
    all.bytes += disk.bytes;
    all.records_loaded += disk.records_loaded;
    all.saved_at = std::max(all.saved_at, disk.saved_at);
    if (!disk.trouble.empty() && std::ranges::count(all.alarms, disk.trouble) == 0) {
      all.alarms.push_back(disk.trouble);
    }
    all.alarms.insert(all.alarms.end(), disk.complaints.begin(), disk.complaints.end());
  }
  return all;
}

ServerStatus DescribeServer(const Context& context, const ServerInfo& info) {
  ServerStatus status{.info = info};
  if (IsLost(context, info.id)) status.info.state = ServerState::kDown;
  const Reports::Server* heard = context.reports.Find(info.id);
  if (heard != nullptr) status.disk = DescribeDisk(*heard);
  status.disk.stopping = info.state == ServerState::kStopping;
  // Only once that is recorded may the operator stop the coordinators.
  if (status.disk.stopping) status.disk.closed = info.has_saved;
  if (heard == nullptr || status.info.state == ServerState::kDown) return status;
  status.silent = IsSilent(context, info.id);
  const Fitness fitness = context.FitnessOf(info.id);
  status.unreachable = !fitness.is_reachable;
  for (const ServerId peer : context.detector.CutOffFrom(info.id)) {
    if (context.map().IsLive(peer)) status.cut_off_from.push_back(context.Server(peer).name);
  }
  std::ranges::sort(status.cut_off_from);
  status.lacks_rebuilt_map =
      heard->map_version > 0 && heard->cluster == context.map().former_cluster();
  status.limping = fitness.pace == Pace::kLimping;
  status.memory_used = heard->memory_used;
  status.coordinators_reached = heard->shards.front().report.coordinators_reached;
  for (const Reports::Shard& shard : heard->shards) {
    status.records += shard.report.records;
    // A shard that has heard no peer says 0.
    if (shard.report.clock_ahead != 0) status.clock_ahead = shard.report.clock_ahead;
  }
  return status;
}

TabletStatus DescribeTablet(const Context& context, const Tablet& tablet) {
  const Usage usage = context.load.Of(tablet.slots);
  TabletStatus status{
      .slots = tablet.slots,
      .epoch = tablet.epoch,
      .owner = context.Server(tablet.Owner().server).name,
      .backups = context.Names(Nodes(tablet.members.begin() + 1, tablet.members.end())),
      .filling = context.Names(tablet.filling),
      .stand_ins = context.Names(tablet.stand_ins),
      .donors = context.Names(tablet.donors),
      .absentees = context.Names(tablet.absentees),
      .state = StateOf(context, tablet),
      .queued = tablet.IsQueued(),
      .started = tablet.started,
      .copies_missing = CopiesMissing(context, tablet),
      .progress = Progress(context, tablet),
      .traffic = usage.traffic,
      .records = usage.records,
      .key_value_bytes = usage.key_value_bytes};
  if (tablet.cause != Cause::kNone) status.operation = tablet.operation;
  for (const NodeId filler : context.Live(tablet.filling)) {
    if (context.reports.LacksMemory(filler, tablet)) {
      status.lacking_memory.push_back(context.Server(filler.server).name);
    }
  }
  if (status.state != TabletState::kUnavailable) return status;
  status.all_on_disks = CheckDisksSuffice(context, tablet, MeasuredCutsOf(context, tablet)).ok();
  for (const Holder& holder : HoldersOf(context, tablet.slots)) {
    status.disks.push_back(
        {context.Server(holder.node.server).name, holder.holding, holder.saved_at});
  }
  return status;
}

std::vector<HotKeyStatus> DescribeHotKeys(const Context& context) {
  std::map<std::pair<Slot, std::string>, Traffic> sums;
  for (const ShardsHotKey& key : context.latencies.HotKeys(Latencies::kKeptFor)) {
    Traffic& sum = sums[{key.slot, key.name}];
    sum.reads += key.traffic.reads;
    sum.writes += key.traffic.writes;
  }
  std::vector<HotKeyStatus> keys;
  for (const auto& [key, traffic] : sums) {
    const Tablet* tablet = context.map().FindTablet(key.first);
    if (tablet == nullptr || traffic.reads + traffic.writes < kHotKeyRateMin) continue;
    keys.push_back({key.second, key.first, context.Server(tablet->Owner().server).name, traffic,
                    context.latencies.IsSaturated(tablet->Owner())});
  }
  std::ranges::stable_sort(keys, std::greater(), [](const HotKeyStatus& key) {
    return key.traffic.reads + key.traffic.writes;
  });
  keys.resize(std::min(keys.size(), kHotKeysShownMax));
  return keys;
}

// A server that has been told to stop is draining, but is expected back.
bool KnowsThreeMachines(const Context& context) {
  Nodes leavers;
  for (const auto& [id, server] : context.map().servers()) {
    if (context.IsLeaving(id)) leavers.push_back({id});
  }
  return context.map().KnowsThreeMachines(leavers);
}

std::vector<std::string> DescribeObstacles(const Context& context) {
  const ClusterMap& map = context.map();
  std::vector<std::string> obstacles;
  const size_t exposed = std::ranges::count_if(map.tablets(), [&](const Tablet& tablet) {
    return map.CountMachines(tablet.members) < kCopies && !tablet.third_machine_is_full;
  });
  if (exposed > 0 && KnowsThreeMachines(context)) {
    obstacles.push_back(
        fmt::format("{} tablets acknowledge writes on fewer than three machines, since the others "
                    "are down or cut off",
                    exposed));
  }
  for (const auto& [id, server] : map.servers()) {
    if (server.has_no_heir) {
      obstacles.push_back(
          server.name +
          " has been told to stop, but no server on a third machine can take its "
          "copies; add one, or stop it by a second signal, which counts as a crash");
    }
    if (server.state == ServerState::kDown || !context.reports.LatelyGotNoData(id)) continue;
    obstacles.push_back(
        server.name +
        " has lately got none of the data that it was to copy; check its links and their MTU");
  }
  return obstacles;
}

}  // namespace

size_t CountSharingAMachine(const Context& context) {
  if (!KnowsThreeMachines(context)) return 0;
  return std::ranges::count_if(context.map().tablets(), [&](const Tablet& tablet) {
    return context.map().SharesAMachine(tablet);
  });
}

size_t CountUnavailable(const Context& context) {
  return std::ranges::count_if(context.map().tablets(), [&](const Tablet& tablet) {
    return StateOf(context, tablet) == TabletState::kUnavailable;
  });
}

ClusterStatus DescribeCluster(const Context& context) {
  const ClusterMap& map = context.map();
  // One that has just started has only the map's word for it, which a power cut leaves as it was.
  const bool hears_any = std::ranges::any_of(map.servers(), [&](const auto& entry) {
    return context.reports.Find(entry.first) != nullptr;
  });
  ClusterStatus status{.replicated = !map.tablets().empty() && hears_any,
                       .map_version = map.version(),
                       .balancer_on = map.balancer_on()};
  const MemoryAccount memory(context);
  status.repairable_crashes = memory.RepairableCrashes();
  status.zones = DescribeZones(context, memory);

  std::map<std::string, ServerStatus> servers;
  for (const auto& [id, info] : map.servers()) {
    if (info.state != ServerState::kDown || !servers.contains(info.name)) {
      servers[info.name] = DescribeServer(context, info);
    }
  }
  const bool knows_three_machines = KnowsThreeMachines(context);
  for (const Tablet& tablet : map.tablets()) {
    status.is_standby |= tablet.role.IsStandby();
    TabletStatus& shown = status.tablets.emplace_back(DescribeTablet(context, tablet));
    status.replicated = status.replicated && HasThreeCopies(context, tablet, shown.state);
    shown.shares_a_machine = knows_three_machines && map.SharesAMachine(tablet);

    for (const NodeId member : tablet.members) {
      status.unheard = std::max(status.unheard, Unseen(context, tablet, member));
    }

    ServerStatus& owner = servers[shown.owner];
    owner.slots_owned += tablet.slots.Size();
    owner.traffic.reads += shown.traffic.reads;
    owner.traffic.writes += shown.traffic.writes;
    for (const Nodes* holders : {&tablet.members, &tablet.donors}) {
      for (const std::string& name : context.Names(*holders)) ++servers[name].copies;
    }
  }
  status.healthy =
      status.replicated && std::ranges::none_of(status.tablets, &TabletStatus::shares_a_machine);
  status.obstacles = DescribeObstacles(context);
  status.hot_keys = DescribeHotKeys(context);
  for (auto& [name, server] : servers) status.servers.push_back(std::move(server));
  return status;
}

}  // namespace gimbal::coordination
