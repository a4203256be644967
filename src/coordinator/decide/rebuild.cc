#include "coordinator/decide/rebuild.h"

#include <algorithm>
#include <set>

#include "base/keyed_hash.h"
#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

// Far more than a map can have counted, after its last writes to any disk.
constexpr uint32_t kEpochsSkipped = 1000;
constexpr size_t kRebuiltTabletsPerServer = 4;

// One that no slot has reached. Each tablet counts its own, so `newest_on_disks` is no measure for
// a slot whose last disks are gone. Then a share of all that are left is given up.
Epoch EpochBeyondTheLostMap(Epoch newest_on_disks, bool may_lack_disks) {
  const auto newest = static_cast<uint32_t>(std::min(newest_on_disks, kEpochMax));
  const uint32_t share = (static_cast<uint32_t>(kEpochMax) - newest) / 8;
  return Epoch{newest + std::max(kEpochsSkipped, may_lack_disks ? share : 0)};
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

bool AreOfOneCluster(const Context& context, const std::vector<Holder>& holders) {
  std::set<uint64_t> clusters;
  for (const Holder& holder : holders) {
    clusters.insert(context.reports.Latest(holder.node)->disk.cluster);
  }
  return clusters.size() == 1;
}

MapVersion NewestMapOnDisks(const Context& context, uint64_t cluster) {
  MapVersion newest = 0;
  for (const auto& [id, server] : context.reports.servers()) {
    for (const Reports::Shard& shard : server.shards) {
      const DiskStatus& disk = shard.report.disk;
      if (disk.cluster == cluster) newest = std::max(newest, disk.map_version);
    }
  }
  return newest;
}

// As if `ghost` had had every slot in the epoch `lost`.
absl::StatusOr<std::vector<Tablet>> RebuildTablets(const Context& context,
                                                   const std::set<Slot>& ends, NodeId ghost,
                                                   Epoch lost) {
  const Placement placement(context);
  std::vector<Tablet> tablets;
  for (const Slot last : ends) {
    const SlotRange slots{static_cast<Slot>(tablets.empty() ? 0 : tablets.back().slots.last + 1),
                          last};
    Tablet tablet{.slots = slots,
                  .epoch = Next(lost),
                  .history = {{slots, lost, {ghost}}},
                  .donors = {ghost}};
    const std::vector<Holder> holders = HoldersOf(context, slots);
    AddAsDonors(holders, tablet);
    const auto members = placement.Complete(tablet, slots, WithHolders(context, {}, holders),
                                            Placement::Need::kVital);
    if (!members) return absl::UnavailableError("the servers do not all reach each other yet");
    tablet.members = OwnedBy((*members)[tablets.size() % kCopies], *members);
    tablet.filling = tablet.members;
    tablets.push_back(std::move(tablet));
  }
  return tablets;
}

}  // namespace

absl::Status RebuildMap(const Context& context, const RecoveryRequest& request) {
  const std::vector<Holder> all = HoldersOf(context, kAllSlots);
  if (!AreOfOneCluster(context, all) || context.Willing().size() < kCopies ||
      !(request.accept_loss || HoldAll(all, kAllSlots))) {
    return Refusal(
        "etcd has no map, and the disks of the servers that are up do not make up one whole "
        "cluster{}",
        AreOfOneCluster(context, all) && !request.accept_loss
            ? ". Start the others, or go on without them by `gimbal accept-loss`"
            : "");
  }
  if (request.IsTrialOfALoss()) {
    return absl::NotFoundError(
        "etcd has no map, so the loss is known only once one is made from the disks. The command "
        "does that without --dry-run");
  }
  const Epoch lost = EpochBeyondTheLostMap(all.front().holding.epoch, request.accept_loss);
  if (lost >= kEpochMax) return Refusal("the epochs are used up");

  // Stands for the forgotten members, so that no owner takes the slots for new and empty.
  ServerInfo ghost = context.Server(all.front().node.server);
  // Clients may see this id, so it must not give the cluster's number away.
  ghost.id = ServerId{HashWith(StretchSecret(context.map().cluster()), "ghost") | 1};
  ghost.state = ServerState::kDown;
  auto tablets = RebuildTablets(context, RebuiltTabletEnds(context, all), {ghost.id}, lost);
  if (!tablets.ok() || request.dry_run) return tablets.status();

  Mark("coordinator.rebuilt_the_map");
  // So the files stay the cluster's own, and its keys keep their order.
  const uint64_t cluster = context.reports.Latest(all.front().node)->disk.cluster;
  if (!Planted("rebuild.keeps_the_drawn_number")) {
    context.draft.ContinueCluster(cluster, NewestMapOnDisks(context, cluster));
  }
  context.draft.PutServer(ghost);
  context.operations->Write({*std::move(tablets)});
  context.draft.SetBalancer(true);
  context.events.Add("loss", "the map is made anew from the servers' disks");
  return absl::OkStatus();
}

}  // namespace gimbal::coordination
