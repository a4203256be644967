#include "coordinator/decide/recovery.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/keyed_hash.h"
#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {
namespace {

// Far more than a map can have counted, after its last writes to any disk.
constexpr uint32_t kEpochsSkipped = 1000;
constexpr size_t kRebuiltTabletsPerServer = 4;

// The last epoch that is known to have started.
Membership LastStarted(const Tablet& tablet) {
  return tablet.history.empty() ? Membership{tablet.slots, tablet.epoch, tablet.members}
                                : tablet.history.back();
}

Nodes DonorsNotGivenUp(const Tablet& tablet) {
  return NotIn(tablet.recovery ? tablet.recovery->given_up : Nodes(), tablet.donors);
}

// Unlike HoldAll(), it allows no disk to lag.
bool HoldAllSince(std::vector<Holder> holders, SlotRange slots, Epoch epoch) {
  std::erase_if(holders, [&](const Holder& holder) { return holder.holding.epoch < epoch; });
  return HoldAll(holders, slots, epoch);
}

// Those whose disks may have the newest state. The donors are among them until some disk has the
// whole of the last epoch that is known to have started.
Nodes LastHolders(const Tablet& tablet, const std::vector<Holder>& holders) {
  Nodes last = tablet.members;
  for (const Membership& earlier : tablet.history) {
    last.insert(last.end(), earlier.members.begin(), earlier.members.end());
  }
  if (HoldAllSince(holders, tablet.slots, LastStarted(tablet).epoch) ||
      Planted("recover.awaits_no_donors")) {
    return last;
  }
  const Nodes donors = DonorsNotGivenUp(tablet);
  last.insert(last.end(), donors.begin(), donors.end());
  return last;
}

// A server that has restarted has another id, so only its name tells that it is the same.
bool IsNamesakeOfAny(const Context& context, NodeId node, const Nodes& nodes) {
  return std::ranges::any_of(nodes, [&](NodeId other) {
    return context.Server(other.server).name == context.Server(node.server).name;
  });
}

// A member's disk may lag behind the map. But an epoch settles without a server only when another
// disk has the slots, so the disk of one that was replaced is known to be old.
bool IsOfAReplacedServer(const Context& context, const Tablet& tablet, const Holder& holder) {
  return holder.holding.epoch < tablet.settled &&
         !IsNamesakeOfAny(context, holder.node, tablet.members) &&
         !IsNamesakeOfAny(context, holder.node, tablet.donors) &&
         !Planted("recover.trusts_a_replaced_server");
}

// The slots that an interrupted recovery has finished are no longer listed as loaded. Members
// report only how many they have.
size_t CountRecovered(const Context& context, const Tablet& tablet) {
  if (!tablet.recovery || Planted("recover.cannot_resume")) return 0;
  size_t most = 0;
  for (const NodeId member : context.Live(tablet.members)) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    if (status != nullptr) most = std::max(most, tablet.slots.Size() - status->slots_incomplete);
  }
  return most;
}

// The server is away, or is back without its files.
bool BringsNothing(const Context& context, NodeId node) {
  const ServerId now = context.FindByName(context.Server(node.server).name)->id;
  if (!context.reports.Hears(now)) return true;
  const Reports::Server* server = context.reports.Find(now);
  return now != node.server && server != nullptr &&
         std::ranges::none_of(server->shards, [&](const Reports::Shard& shard) {
           return shard.report.disk.cluster == context.map().cluster();
         });
}

bool StillRuns(const Context& context, NodeId node) {
  return context.map().IsLive(node.server) && context.reports.Hears(node.server);
}

// A disk may lack an epoch that began just before the cut. But if no disk has the last one that
// started, and one of its members is away or back without its files, it may have served for hours:
// the disks that are here may have hung. A member that has kept running still has its writes.
bool HasAnEpochVanished(const Context& context, const Tablet& tablet,
                        const std::vector<Holder>& holders) {
  const Membership started = LastStarted(tablet);
  const auto brings_nothing = [&](NodeId member) { return BringsNothing(context, member); };
  const auto still_runs = [&](NodeId member) { return StillRuns(context, member); };
  return started.epoch > tablet.settled && !tablet.HasGivenUp(started) &&
         std::ranges::any_of(started.members, brings_nothing) &&
         std::ranges::none_of(started.members, still_runs) &&
         std::ranges::none_of(
             holders, [&](const Holder& one) { return one.holding.epoch >= started.epoch; }) &&
         !Planted("recover.forgets_a_started_epoch");
}

// A proposal may have served without the coordinator's hearing of it. Most of those that a power
// cut leaves never did, so it counts only if none of its members can tell.
bool MayAProposalHaveVanished(const Context& context, const Tablet& tablet,
                              const std::vector<Holder>& holders) {
  const auto brings_nothing = [&](NodeId member) { return BringsNothing(context, member); };
  const auto has_vanished = [&](const Membership& proposal) {
    return proposal.epoch > LastStarted(tablet).epoch && !tablet.HasGivenUp(proposal) &&
           std::ranges::all_of(proposal.members, brings_nothing) &&
           !HoldAllSince(holders, tablet.slots, proposal.epoch);
  };
  return (has_vanished({tablet.slots, tablet.epoch, tablet.members}) ||
          std::ranges::any_of(tablet.history, has_vanished)) &&
         !Planted("recover.forgets_a_proposal");
}

// The slots were sent on again before they were complete, and no disk has an epoch in between. The
// map no longer says who its members were. If one of them had a sound disk here, that would have
// the epoch's writes, perhaps in a copy that was carried on. So it takes three that have nothing.
bool MayAMiddleEpochHaveVanished(const Context& context, const Tablet& tablet,
                                 const std::vector<Holder>& holders) {
  std::set<Epoch> on_disks;
  std::set<std::string_view> with_copies;
  for (const Holder& holder : holders) {
    on_disks.insert(holder.holding.epoch);
    // A disk that had hung may still have a copy from long before.
    if (holder.holding.epoch < tablet.settled) continue;
    with_copies.insert(context.Server(holder.node.server).name);
  }
  const auto before = [](Epoch epoch) { return Epoch{static_cast<uint32_t>(epoch) - 1}; };
  Epoch missing = before(LastStarted(tablet).epoch);
  while (on_disks.contains(missing)) missing = before(missing);
  // An operator has already weighed the epochs before a recovery, of which most never started.
  if (missing <= tablet.settled || (tablet.recovery && missing < tablet.recovery->epoch) ||
      HoldAllSince(holders, tablet.slots, missing)) {
    return false;
  }

  std::set<std::string_view> without_copies;
  bool is_any_missed = false;
  for (const Nodes& nodes : {tablet.members, DonorsNotGivenUp(tablet)}) {
    for (const NodeId node : nodes) {
      const std::string& name = context.Server(node.server).name;
      if (StillRuns(context, node) || with_copies.contains(name)) continue;
      without_copies.insert(name);
      is_any_missed |= BringsNothing(context, node);
    }
  }
  return is_any_missed && without_copies.size() >= kCopies &&
         !Planted("recover.forgets_a_middle_epoch");
}

absl::Status CheckDisksSuffice(const Context& context, const Tablet& tablet) {
  for (const NodeId node : LastHolders(tablet, BelievedHoldersOf(context, tablet))) {
    const std::string& name = context.Server(node.server).name;
    if (context.reports.Hears(context.FindByName(name)->id)) continue;
    return Refusal(
        "{} is not back, and its disk may have the newest state of {}. Start it, or go on without "
        "it by `gimbal accept-loss`",
        name, Describe(tablet.slots));
  }
  if (IsAllOnDisks(context, tablet)) return absl::OkStatus();
  return Refusal(
      "the disks have only old or partial copies of {}, or none. Bring better ones, or take what "
      "there is by `gimbal accept-loss`",
      Describe(tablet.slots));
}

// Nobody has all of it, and nobody may skip a gap any more. It is called unavailable only once
// every holder has refused some slot, which can take a busy member seconds.
bool IsInterrupted(const Context& context, const Tablet& tablet) {
  return tablet.recovery && context.map().CountCompleteCopies(tablet) == 0 &&
         (!tablet.accept_loss || !Includes(tablet.members, tablet.recovery->decider)) &&
         !Planted("recover.passes_over_the_interrupted");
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

bool AreOneWholeCluster(const Context& context, const std::vector<Holder>& holders) {
  std::set<uint64_t> clusters;
  for (const Holder& holder : holders) {
    clusters.insert(context.reports.Latest(holder.node)->disk.cluster);
  }
  return clusters.size() == 1 && HoldAll(holders, kAllSlots, Epoch{});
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

// As if `ghost` had had every slot in the epoch `lost`, and an operator had accepted its loss.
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
    BeginRecovery(context.map(), tablet);
    tablets.push_back(std::move(tablet));
  }
  return tablets;
}

absl::StatusOr<std::vector<SlotRange>> RebuildMap(const Context& context) {
  const std::vector<Holder> all = HoldersOf(context, kAllSlots);
  if (!AreOneWholeCluster(context, all) || context.Willing().size() < kCopies) {
    return Refusal(
        "etcd has no map, and the disks of the servers that are up do not make up one whole "
        "cluster");
  }
  const Epoch lost{static_cast<uint32_t>(all.front().holding.epoch) + kEpochsSkipped};
  if (lost >= kEpochMax) return Refusal("the epochs are used up");

  // Stands for the forgotten members, so that no owner takes the slots for new and empty.
  ServerInfo ghost = context.Server(all.front().node.server);
  // Clients may see this id, so it must not give the cluster's number away.
  ghost.id = ServerId{HashWith(StretchSecret(context.map().cluster()), "ghost") | 1};
  ghost.state = ServerState::kDown;
  auto tablets = RebuildTablets(context, RebuiltTabletEnds(context, all), {ghost.id}, lost);
  if (!tablets.ok()) return tablets.status();

  Mark("coordinator.rebuilt_the_map");
  // So the files stay the cluster's own, and its keys keep their order.
  const uint64_t cluster = context.reports.Latest(all.front().node)->disk.cluster;
  if (!Planted("rebuild.keeps_the_drawn_number")) {
    context.draft.ContinueCluster(cluster, NewestMapOnDisks(context, cluster));
  }
  context.draft.PutServer(ghost);
  context.draft.PutTablets(*std::move(tablets));
  context.draft.SetBalancer(true);
  context.events.Add("loss", "the map is made anew from the servers' disks");
  return std::vector{kAllSlots};
}

}  // namespace

bool IsAllOnDisks(const Context& context, const Tablet& tablet) {
  std::vector<Holder> holders = BelievedHoldersOf(context, tablet);
  std::erase_if(holders,
                [&](const Holder& one) { return IsOfAReplacedServer(context, tablet, one); });
  return CountUnheld(holders, tablet.slots, tablet.settled) <= CountRecovered(context, tablet) &&
         !HasAnEpochVanished(context, tablet, holders) &&
         !MayAProposalHaveVanished(context, tablet, holders) &&
         !MayAMiddleEpochHaveVanished(context, tablet, holders);
}

bool NeedsAnAcceptance(const Context& context, const Tablet& tablet) {
  const auto is_given_up = [&](const Membership& earlier) { return tablet.HasGivenUp(earlier); };
  return context.IsUnavailable(tablet) ||
         (!tablet.accept_loss && std::ranges::any_of(tablet.history, is_given_up));
}

absl::StatusOr<std::vector<SlotRange>> RecoverFromDisks(const Context& context, Repair& repair) {
  if (context.map().tablets().empty()) return RebuildMap(context);
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown || context.reports.Hears(id)) continue;
    const bool is_missing = server.state != ServerState::kStopping &&
                            context.detector.VerdictOn(id) == ServerVerdict::kMissing &&
                            context.reports.Unheard(id) >= kMissingAreGivenUpAfter;
    return Refusal("{} is not back, nor known to be down yet{}", server.name,
                   is_missing ? ". If half of the servers or more stay away, go on without them by "
                                "`gimbal accept-loss`"
                              : "");
  }
  std::vector<Tablet> lost;
  for (const Tablet& tablet : context.map().tablets()) {
    const bool is_needed = NeedsAnAcceptance(context, tablet);
    if (!is_needed && !IsInterrupted(context, tablet)) continue;
    const absl::Status enough = CheckDisksSuffice(context, tablet);
    // One that is only interrupted may yet end by itself, so it must not hold up the others.
    if (!enough.ok() && is_needed) return enough;
    if (enough.ok() && HasEpochsLeft(tablet)) lost.push_back(tablet);
  }
  if (lost.empty()) return Refusal("none of {} is unavailable", Describe(kAllSlots));
  return repair.AcceptLossOf(lost);
}

}  // namespace gimbal::coordination
