#include "coordinator/decide/settling.h"

#include <algorithm>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// A disk that lacks an epoch for this long has raised an alarm.
constexpr Duration kEpochIsSavedWithin = 2s;

// Null unless the shard is heard and has a disk.
const DiskStatus* DiskOf(const Context& context, NodeId node) {
  const Report* report = context.reports.Latest(node);
  if (report == nullptr || !context.reports.Hears(node.server)) return nullptr;
  return report->disk.state == DiskState::kNone ? nullptr : &report->disk;
}

bool AnyMemberReports(const Context& context, const Tablet& tablet, OnDisk state) {
  return std::ranges::any_of(tablet.members, [&](NodeId member) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    return status != nullptr && status->on_disk == state;
  });
}

// In a recovery the others free the copies that they loaded, and so drop them from their disks, on
// the strength of this. So there a copy counts once it is saved. A slow or failing disk may never
// do that, so it is not waited for if another member's has the tablet.
bool ReportsComplete(const Context& context, NodeId member, const Tablet& tablet) {
  const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
  if (status == nullptr || status->slots_incomplete > 0) return false;
  if (!tablet.recovery || status->on_disk == OnDisk::kYes) return true;
  const bool is_saved = AnyMemberReports(context, tablet, OnDisk::kYes);
  if (status->on_disk == OnDisk::kNo) {
    const Report* report = context.reports.Latest(member);
    return is_saved || (report != nullptr && report->disk.state == DiskState::kNone) ||
           Planted("recover.excuses_every_failing_disk");
  }
  const DiskStatus* disk = DiskOf(context, member);
  const bool is_excused = disk != nullptr && disk->trouble.starts_with(kDiskIsSlow) &&
                          (is_saved || Planted("recover.excuses_every_slow_disk"));
  return is_excused || Planted("recover.counts_unsaved_copies");
}

// Whether settling would drop the tablet from a disk that works, while a member's may be mended.
bool HasABetterDiskOnADonor(const Context& context, const Tablet& tablet) {
  const auto has_disk = [&](NodeId member) { return DiskOf(context, member) != nullptr; };
  const auto is_better = [&](NodeId donor) {
    const DiskStatus* disk = DiskOf(context, donor);
    return !Includes(tablet.members, donor) && disk != nullptr &&
           !disk->trouble.starts_with(kDiskIsFailing);
  };
  return std::ranges::any_of(tablet.members, has_disk) &&
         std::ranges::any_of(tablet.donors, is_better);
}

// Otherwise a loss of power could find the slots on no disk at all.
bool AwaitsADisk(const Context& context, const Tablet& tablet) {
  const auto any = [&](OnDisk state) { return AnyMemberReports(context, tablet, state); };
  return !tablet.donors.empty() && !any(OnDisk::kYes) &&
         (any(OnDisk::kSoon) || HasABetterDiskOnADonor(context, tablet)) &&
         !Planted("coordinator.settles_before_saved");
}

// A merge takes the highest epoch of its parts, so the others may skip any number. A recovery
// judges a disk by how far it is behind the settled epoch, and would take a sound one for old.
// A move or repair that overtakes the merge takes the same step. Disks that are all in trouble are
// not waited for, since those do grow old. A recovery waits for the disks in its own way.
bool WouldOutdateSoundDisks(const Context& context, const Tablet& tablet) {
  const uint32_t step = static_cast<uint32_t>(tablet.epoch) - static_cast<uint32_t>(tablet.settled);
  return step > kEpochsUnsavedMax / 2 && !tablet.recovery &&
         context.draft.TimeServed(tablet) < kEpochIsSavedWithin &&
         AnyMemberReports(context, tablet, OnDisk::kYes) &&
         !Planted("coordinator.settles_a_merge_before_saved");
}

// Donors free their copies on the strength of this, so a member that may be dead does not count.
bool MaySettle(const Context& context, const Tablet& tablet) {
  if (Planted("coordinator.settles_before_complete")) return true;
  if (AwaitsADisk(context, tablet) || WouldOutdateSoundDisks(context, tablet)) return false;
  return std::ranges::all_of(tablet.members, [&](NodeId member) {
    return ReportsComplete(context, member, tablet) && context.map().IsLive(member.server) &&
           context.reports.Hears(member.server);
  });
}

Tablet Settled(const Tablet& tablet) {
  const Tablet settled{.slots = tablet.slots,
                       .epoch = tablet.epoch,
                       .members = tablet.members,
                       .started = true,
                       .settled = tablet.epoch};
  if (tablet.next_members.empty() || !HasEpochsLeft(tablet)) return settled;
  Tablet next = Propose(settled, tablet.slots, tablet.next_members);
  next.move = tablet.move;
  return next;
}

// Tablets that are under repair, and those of them that do not serve yet.
struct Repairs {
  explicit Repairs(const ClusterMap& map) {
    for (const Tablet& tablet : map.tablets()) {
      if (!tablet.IsUnderRepair()) continue;
      ++unsettled;
      unstarted += tablet.started ? 0 : 1;
    }
  }

  size_t unsettled = 0;
  size_t unstarted = 0;
};

// A line for each stage of a failover, however many tablets it touched.
void Record(const Context& context, std::vector<Tablet> changed) {
  const Repairs before(context.map());
  context.draft.PutTablets(std::move(changed));
  const Repairs after(context.map());
  if (before.unstarted > 0 && after.unstarted == 0) {
    context.events.Add("repair", "every tablet under repair serves again; {} are filling",
                       after.unsettled);
  }
  if (before.unsettled > 0 && after.unsettled == 0) {
    context.events.Add("repair", "every repaired tablet has three complete copies again");
  }
}

}  // namespace

void RecordProgress(const Context& context, Moves& moves, const std::set<Slot>& held_back) {
  std::vector<Tablet> changed;
  for (const Tablet& tablet : context.map().tablets()) {
    if (tablet.IsSettled()) continue;
    const ReplicaStatus* owner = context.reports.StatusOf(tablet.Owner(), tablet);
    const bool started = tablet.started || (owner != nullptr && owner->started);
    if (!started) continue;

    if (MaySettle(context, tablet) && !held_back.contains(tablet.slots.first)) {
      moves.CloseEpoch(tablet);
      changed.push_back(Settled(tablet));
      continue;
    }
    Tablet next = tablet;
    next.started = true;
    next.history.clear();
    for (const NodeId member : tablet.filling) {
      if (ReportsComplete(context, member, tablet)) next.filling = Without(next.filling, member);
    }
    if (!tablet.started || next.filling != tablet.filling) changed.push_back(std::move(next));
  }
  if (!changed.empty()) Record(context, std::move(changed));
}

}  // namespace gimbal::coordination
