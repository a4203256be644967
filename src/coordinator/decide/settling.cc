#include "coordinator/decide/settling.h"

#include <algorithm>

#include "base/marks.h"
#include "coordinator/decide/cut.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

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

bool ReportsComplete(const Context& context, NodeId member, const Tablet& tablet) {
  const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
  return status != nullptr && status->slots_incomplete == 0;
}

// Its voids can shrink only once every member's disk has it, which one that works soon will.
bool AwaitsARecoverysDisk(const Context& context, const Tablet& tablet) {
  return tablet.IsRecovering() && std::ranges::any_of(tablet.members, [&](NodeId member) {
           const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
           const DiskStatus* disk = DiskOf(context, member);
           return status != nullptr && status->on_disk == OnDisk::kSoon && disk != nullptr &&
                  !disk->trouble.starts_with(kDiskIsSlow);
         });
}

// Whether settling would drop the tablet from a disk that works, while a member's may be mended.
bool HasAWorkingDiskOnADonor(const Context& context, const Tablet& tablet) {
  return std::ranges::any_of(tablet.donors, [&](NodeId donor) {
    const DiskStatus* disk = DiskOf(context, donor);
    return !Includes(tablet.members, donor) && disk != nullptr &&
           !disk->trouble.starts_with(kDiskIsFailing);
  });
}

bool AnyMemberHasADisk(const Context& context, const Tablet& tablet) {
  return std::ranges::any_of(tablet.members,
                             [&](NodeId member) { return DiskOf(context, member) != nullptr; });
}

// A complete member that was given no disk counts, if another has saved the tablet.
bool IsSavedTwice(const Context& context, const Tablet& tablet) {
  const auto counts = [&](NodeId member) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    if (status == nullptr || status->slots_incomplete > 0) return false;
    return status->on_disk == OnDisk::kYes ||
           context.reports.Latest(member)->disk.state == DiskState::kNone;
  };
  return AnyMemberReports(context, tablet, OnDisk::kYes) &&
         std::ranges::count_if(tablet.members, counts) >=
             (Planted("coordinator.takes_one_disk_for_two") ? 1 : 2);
}

// Otherwise a loss of power could find the slots on no disk at all, or on a single one.
bool AwaitsADisk(const Context& context, const Tablet& tablet) {
  if (tablet.donors.empty() || IsSavedTwice(context, tablet) ||
      Planted("coordinator.settles_before_saved"))
    return false;
  const auto any = [&](OnDisk state) { return AnyMemberReports(context, tablet, state); };
  return (any(OnDisk::kSoon) && !any(OnDisk::kYes)) ||
         (AnyMemberHasADisk(context, tablet) && HasAWorkingDiskOnADonor(context, tablet));
}

// Donors free their copies on the strength of this, so a member that may be dead does not count.
bool MaySettle(const Context& context, const Tablet& tablet) {
  if (FindStrandedDonor(context, tablet)) return false;
  if (Planted("coordinator.settles_before_complete")) return true;
  if (AwaitsADisk(context, tablet) || AwaitsARecoverysDisk(context, tablet)) return false;
  return std::ranges::all_of(tablet.members, [&](NodeId member) {
    return ReportsComplete(context, member, tablet) && context.map().IsLive(member.server) &&
           context.reports.Hears(member.server);
  });
}

// Until then a member's disk may have its copy only as it was before the recovery.
bool IsOnEveryDisk(const Context& context, const Tablet& tablet) {
  return std::ranges::all_of(tablet.members, [&](NodeId member) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    return (status != nullptr && status->on_disk == OnDisk::kYes) ||
           DiskOf(context, member) == nullptr || Planted("loss.voids_shrink_before_saved");
  });
}

Tablet Settled(const Context& context, const Tablet& tablet) {
  const bool may_shrink = IsOnEveryDisk(context, tablet);
  const Tablet settled{.slots = tablet.slots,
                       .epoch = tablet.epoch,
                       .members = tablet.members,
                       .started = true,
                       .settled = tablet.epoch,
                       .voids = may_shrink ? Shrunk(tablet.voids, tablet.slots) : tablet.voids,
                       .third_machine_is_full = tablet.third_machine_is_full,
                       .role = tablet.role,
                       .log_members = tablet.log_members};
  // Servers learn that an epoch with a log member has settled only from the next.
  if (!tablet.log_members.empty() && !tablet.donors.empty() && tablet.next_members.empty() &&
      HasEpochsLeft(tablet)) {
    return CarryOn(settled, tablet.slots);
  }
  if (tablet.next_members.empty() || !HasEpochsLeft(tablet)) return settled;
  Tablet next = tablet.IsQueued() ? settled : Propose(settled, tablet.slots, tablet.next_members);
  next.operation = tablet.operation;
  next.cause = tablet.cause;
  if (tablet.IsQueued()) {
    next.next_members = tablet.next_members;
    next.turn = tablet.turn;
    next.bytes_expected = tablet.bytes_expected;
  }
  return next;
}

// Tablets that are under repair, and those of them that do not serve yet.
struct Repairs {
  explicit Repairs(const Draft& draft) {
    for (const Tablet& tablet : draft.Unsettled()) {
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
  const Repairs before(context.draft);
  context.operations->Write({std::move(changed), Urgency::kVital});
  const Repairs after(context.draft);
  if (before.unstarted > 0 && after.unstarted == 0) {
    context.events.Add("repair", "every tablet under repair serves again; {} are filling",
                       after.unsettled);
  }
  if (before.unsettled > 0 && after.unsettled == 0) {
    context.events.Add("repair", "every repaired tablet has three complete copies again");
  }
}

}  // namespace

void RecordProgress(const Context& context, const std::set<Slot>& held_back) {
  std::vector<Tablet> changed;
  for (const Tablet& tablet : context.draft.Unsettled()) {
    const ReplicaStatus* owner = context.reports.StatusOf(tablet.Owner(), tablet);
    const bool started = tablet.started || (owner != nullptr && owner->started);
    if (!started) continue;

    const bool is_held = !tablet.IsQueued() && held_back.contains(tablet.slots.first);
    if (MaySettle(context, tablet) && !is_held) {
      changed.push_back(Settled(context, tablet));
      continue;
    }
    Tablet next = tablet;
    next.started = true;
    next.history.clear();
    if (tablet.IsRecovering()) next.recovery = RecoveryStage::kRepairing;
    for (const NodeId member : tablet.filling) {
      if (ReportsComplete(context, member, tablet)) next.filling = Without(next.filling, member);
    }
    next.saved_twice = tablet.saved_twice || IsSavedTwice(context, tablet);
    if (!tablet.started || next.filling != tablet.filling || next.saved_twice != tablet.saved_twice)
      changed.push_back(std::move(next));
  }
  if (!changed.empty()) Record(context, std::move(changed));
}

}  // namespace gimbal::coordination
