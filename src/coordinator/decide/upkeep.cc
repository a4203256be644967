#include "coordinator/decide/upkeep.h"

#include <algorithm>

#include "base/marks.h"
#include "coordinator/decide/census.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/succession.h"
#include "wire/log_messages.h"

namespace gimbal::coordination {
namespace {

// Tablets that have just changed are the likeliest to change again.
constexpr Duration kRestBeforeMerge = 10s;
// Each merge pauses its slots for a few round trips.
constexpr size_t kMergesAtOnceMax = 4;

}  // namespace

void RenewEpochs(const Context& context) {
  std::vector<Tablet> renewed;
  for (const Tablet& tablet : context.map().tablets()) {
    const ReplicaStatus* status = context.reports.StatusOf(tablet.Owner(), tablet);
    if (status == nullptr || (!status->worn && status->wanted_epoch == Epoch{})) continue;
    // It cannot wait for the tablet to settle, since a capped move may last for days.
    const bool serves = context.IsSound(tablet) ||
                        (tablet.started && AroundAHub(context, tablet) == tablet.members);
    const Urgency urgency = status->worn ? Urgency::kVital : Urgency::kOptional;
    if (!serves || !MayChange(context, tablet, urgency)) continue;
    Mark("coordinator.renewed_epoch");
    Tablet& next = renewed.emplace_back(CarryOn(tablet, tablet.slots));
    if (status->wanted_epoch == Epoch{}) continue;
    next.epoch = std::max(next.epoch, std::min(status->wanted_epoch, kSkippedEpochMax));
    next.role = status->wanted_role;
    if (tablet.slots.first == 0 && next.role.IsStandby() != tablet.role.IsStandby()) {
      context.events.Add("operator", "the cluster {}",
                         next.role.IsStandby() ? "becomes a standby" : "is promoted");
    }
  }
  context.operations->Write(
      {.tablets = std::move(renewed), .urgency = Urgency::kVital, .sets_roles = true});
}

// A shard keeps two tablets, so that both of its backups can take over a part of its slots.
size_t MergedSlotsMax(const Context& context) {
  const std::vector<const ServerInfo*> servers = context.Willing();
  size_t shards = 0;
  for (const ServerInfo* server : servers) shards += server->shards;
  const auto half_a_share = [](size_t among) { return kSlotCount / std::max(kCopies, among) / 2; };
  return std::min(half_a_share(servers.size()), half_a_share(shards) + 1);
}

void MergeTablets(const Context& context) {
  const std::span<const Tablet> tablets = context.map().tablets();
  const size_t slots_max = MergedSlotsMax(context);
  const auto may_merge = [&](const Tablet& tablet) {
    return context.IsAtRest(tablet) && tablet.log_members.empty() &&
           context.draft.Age(tablet) >= kRestBeforeMerge;
  };

  std::vector<Tablet> merged;
  for (size_t first = 0, end = 1; end < tablets.size(); first = end++) {
    while (end < tablets.size() && end - first < kTabletsPerMergeMax &&
           IsSameTeam(tablets[end].members, tablets[first].members) &&
           tablets[end].role == tablets[first].role &&
           size_t{tablets[end].slots.last} - tablets[first].slots.first < slots_max &&
           may_merge(tablets[first]) && may_merge(tablets[end])) {
      ++end;
    }
    if (end - first == 1) continue;
    Mark("coordinator.merged");
    merged.push_back(ProposeMerge(tablets.subspan(first, end - first)));
    context.events.Add("balancer", "{} become one tablet: they are on the same shards",
                       Describe(merged.back().slots));
    if (merged.size() == kMergesAtOnceMax) break;
  }
  context.operations->Write({std::move(merged)});
}

}  // namespace gimbal::coordination
