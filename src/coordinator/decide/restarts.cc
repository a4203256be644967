#include "coordinator/decide/restarts.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

using Heirs = std::map<NodeId, NodeId>;

// Far more than a map can have counted, after its last writes to any disk.
constexpr uint32_t kEpochsSkipped = 1000;
constexpr size_t kRebuiltTabletsPerServer = 4;

std::string WhyCannotSave(const Context& context, ServerId id) {
  if (!context.reports.Hears(id)) return "is not heard";
  for (const Reports::Shard& shard : context.reports.Find(id)->shards) {
    if (shard.report.disk.state == DiskState::kNone) return "has no --data-dir";
    if (!shard.report.disk.trouble.empty()) return "says that " + shard.report.disk.trouble;
  }
  return "";
}

Heirs FindHeirs(const Context& context) {
  Heirs heirs;
  for (const auto& [id, server] : context.reports.servers()) {
    for (uint16_t shard = 0; shard < server.shards.size(); ++shard) {
      for (const ServerId earlier : server.shards[shard].report.disk.heir_of) {
        const ServerInfo* known = context.map().FindServer(earlier);
        if (known != nullptr && known->state == ServerState::kDown && context.map().IsLive(id)) {
          heirs[{earlier, shard}] = {id, shard};
        }
      }
    }
  }
  return heirs;
}

bool Substitute(const Heirs& heirs, Nodes& nodes) {
  bool any = false;
  for (NodeId& node : nodes) {
    const auto heir = heirs.find(node);
    if (heir == heirs.end() || NodeOn(nodes, heir->second.server)) continue;
    node = heir->second;
    any = true;
  }
  return any;
}

// Members that are all filling have yet to find out whether their donors have the slots.
bool IsServed(const Context& context, const Tablet& tablet) {
  const bool any_complete =
      tablet.filling.size() < tablet.members.size() || Planted("disk.frees_what_a_recovery_needs");
  return any_complete && context.IsSound(tablet) && !context.IsUnavailable(tablet) &&
         std::ranges::all_of(tablet.members,
                             [&](NodeId member) { return context.reports.Hears(member.server); });
}

absl::Status CheckDisksSuffice(const Context& context, const Tablet& tablet) {
  Nodes last_holders = tablet.members;
  for (const Membership& earlier : tablet.history) {
    last_holders.insert(last_holders.end(), earlier.members.begin(), earlier.members.end());
  }
  for (const std::string& name : context.Names(last_holders)) {
    if (context.reports.Hears(context.FindByName(name)->id)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "{} is not back, and its disk may have the newest state of {}. Start it, or go on without "
        "it by `gimbal accept-loss`",
        name, Describe(tablet.slots)));
  }
  if (HoldAll(HoldersOf(context, tablet.slots), tablet.slots, tablet.settled)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the disks have only old or partial copies of {}, or none. Bring better ones, or take what "
      "there is by `gimbal accept-loss`",
      Describe(tablet.slots)));
}

// Where the holders change, so that each copy can stay where it is; and often enough to share out.
std::set<Slot> RebuiltTabletEnds(const Context& context, const std::vector<Holder>& holders) {
  std::set<Slot> ends;
  const size_t parts =
      std::min(context.Willing().size() * kRebuiltTabletsPerServer, kTabletsMax / 2);
  for (size_t i = 0; i < parts; ++i) ends.insert(PartOf(kAllSlots, i, parts).last);
  for (const Holder& holder : holders) {
    if (ends.size() < kTabletsMax / 2) ends.insert(holder.holding.slots.last);
  }
  return ends;
}

absl::StatusOr<std::vector<SlotRange>> RebuildMap(const Context& context) {
  const std::vector<Holder> all = HoldersOf(context, kAllSlots);
  std::set<uint64_t> clusters;
  for (const Holder& holder : all) {
    clusters.insert(context.reports.Latest(holder.node)->disk.cluster);
  }
  if (clusters.size() != 1 || !HoldAll(all, kAllSlots, Epoch{}) ||
      context.Willing().size() < kCopies) {
    return absl::FailedPreconditionError(
        "etcd has no map, and the disks of the servers that are up do not make up one whole "
        "cluster");
  }
  const Epoch lost{static_cast<uint32_t>(all.front().holding.epoch) + kEpochsSkipped};
  if (lost >= kEpochMax) return absl::FailedPreconditionError("the epochs are used up");
  // Stands for the forgotten members, so that no owner takes the slots for new and empty.
  ServerInfo ghost = context.Server(all.front().node.server);
  ghost.id = ServerId{context.map().cluster()};
  ghost.state = ServerState::kDown;
  context.draft.PutServer(ghost);

  const Placement placement(context);
  std::vector<Tablet> tablets;
  for (const Slot last : RebuiltTabletEnds(context, all)) {
    const SlotRange slots{static_cast<Slot>(tablets.empty() ? 0 : tablets.back().slots.last + 1),
                          last};
    Tablet tablet{.slots = slots,
                  .epoch = Next(lost),
                  .history = {{slots, lost, {{ghost.id}}}},
                  .donors = {{ghost.id}},
                  .accept_loss = true};
    const std::vector<Holder> holders = HoldersOf(context, slots);
    AddAsDonors(holders, tablet);
    const auto members = placement.Complete(tablet, slots, WithHolders(context, {}, holders),
                                            Placement::Need::kVital);
    if (!members) return absl::UnavailableError("the servers do not all reach each other yet");
    tablet.members = tablet.filling = OwnedBy((*members)[tablets.size() % kCopies], *members);
    tablets.push_back(std::move(tablet));
  }
  Mark("coordinator.rebuilt_the_map");
  context.draft.PutTablets(std::move(tablets));
  context.draft.SetBalancer(true);
  context.events.Add("loss", "the map is made anew from the servers' disks");
  return std::vector{kAllSlots};
}

}  // namespace

absl::Status ShutDown(const Context& context, bool force) {
  std::vector<ServerInfo> running;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown || server.state == ServerState::kStopping) continue;
    if (const std::string why = WhyCannotSave(context, id); !why.empty() && !force) {
      return absl::FailedPreconditionError(fmt::format(
          "{} {}, so its data may not be saved; --force stops it anyway", server.name, why));
    }
    running.push_back(server);
  }
  for (ServerInfo& server : running) {
    server.state = ServerState::kStopping;
    context.draft.PutServer(server);
    context.events.Add("server", "{} is stopping: an operator asked", server.name);
  }
  return absl::OkStatus();
}

void SeatHeirs(const Context& context, Moves& moves) {
  const Heirs heirs = FindHeirs(context);
  if (heirs.empty()) return;
  std::vector<Tablet> changed;
  for (const Tablet& tablet : context.map().tablets()) {
    Tablet seated = tablet;
    bool needs_epoch = Substitute(heirs, seated.members);
    for (Membership& earlier : seated.history) needs_epoch |= Substitute(heirs, earlier.members);
    Substitute(heirs, seated.filling);
    Substitute(heirs, seated.absentees);
    const bool has_new_donor = Substitute(heirs, seated.donors);
    if (needs_epoch && HasEpochsLeft(tablet)) {
      Mark("coordinator.seated_an_heir");
      moves.Overtake(tablet, "a server was restarted");
      // Any more were copying first, for the move that ends here.
      const Nodes serving(seated.members.begin(), seated.members.begin() + kCopies);
      changed.push_back(Propose(seated, tablet.slots, serving));
    } else if (has_new_donor && !needs_epoch) {
      changed.push_back(std::move(seated));
    }
  }
  if (changed.empty()) return;
  context.events.Add("repair", "{} tablets take back servers that stopped cleanly", changed.size());
  context.draft.PutTablets(std::move(changed));
}

void ReleaseLoadedCopies(const Context& context) {
  const ClusterMap& map = context.map();
  if (map.tablets().empty()) return;
  for (const auto& [id, server] : context.reports.servers()) {
    if (!map.IsLive(id) || context.Server(id).may_free_loaded) continue;
    bool holds_any = false;
    bool all_served = true;
    for (const Reports::Shard& shard : server.shards) {
      for (const Holding& holding : shard.report.disk.holdings) {
        holds_any = true;
        for (const Tablet& tablet : map.Overlapping(holding.slots)) {
          all_served = all_served && IsServed(context, tablet);
        }
      }
    }
    if (!holds_any || !all_served) continue;
    ServerInfo released = context.Server(id);
    released.may_free_loaded = true;
    context.draft.PutServer(released);
  }
}

absl::StatusOr<std::vector<SlotRange>> RecoverFromDisks(const Context& context, Repair& repair) {
  if (context.map().tablets().empty()) return RebuildMap(context);
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown || context.reports.Hears(id)) continue;
    return absl::FailedPreconditionError(server.name + " is not back, nor known to be down yet");
  }
  for (const Tablet& tablet : context.map().tablets()) {
    if (!context.IsUnavailable(tablet)) continue;
    if (absl::Status enough = CheckDisksSuffice(context, tablet); !enough.ok()) return enough;
  }
  return repair.AcceptLoss(kAllSlots);
}

}  // namespace gimbal::coordination
