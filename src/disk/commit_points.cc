#include "disk/commit_points.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// A block may end while a replica is applying a run of entries. It is 0 if there is no such point
// in the replica's epoch yet.
Version AppliedThrough(const Replica& replica) {
  if (replica.IsApplyingInherited() && !Planted("disk.notes_a_start_before_its_entries")) return {};
  if (replica.log().empty() || Planted("disk.notes_a_commit_before_its_entries")) {
    return replica.commit();
  }
  const Version next = replica.log().entries().front().version;
  return EpochOf(next) == replica.ref().epoch ? std::min(replica.commit(), Previous(next))
                                              : Version{};
}

}  // namespace

// A backup hears late of what has committed, and a member that was paused hears late of everything.
// So the time is that of the promises, at which the log had all that was acknowledged.
CommitPoints::Noted CommitPoints::Follow(const Replica& replica, Noted noted) const {
  noted.commit = AppliedThrough(replica);
  if (noted.commit >= noted.logged) noted.at = noted.logged_at;
  const std::optional<Instant> confirmed_at = replica.promises().ConfirmedAt();
  const std::optional<ClusterClock::Time> time = context_.time.Now();
  if (confirmed_at && time && noted.commit >= noted.logged) {
    const WallMs now =
        Planted("disk.dates_by_its_own_clock") ? context_.clock.WallNow() : time->earliest;
    noted.logged = replica.last();
    noted.logged_at = now - (context_.clock.Now() - *confirmed_at) / 1ms - 1;
    if (noted.commit >= noted.logged) noted.at = noted.logged_at;
  }
  if (Planted("disk.dates_a_commit_when_it_is_noted")) noted.at = context_.clock.WallNow();
  return noted;
}

std::optional<item::Committed> CommitPoints::TakeChanges() {
  item::Committed changes;
  const std::vector<Noted> earlier = std::exchange(noted_, {});
  noted_.reserve(earlier.size());
  auto before = earlier.begin();
  for (const Replica& replica : replicas_.All()) {
    const TabletRef& tablet = replica.ref();
    while (before != earlier.end() && before->tablet.slots.first < tablet.slots.first) ++before;
    const Noted last =
        before != earlier.end() && before->tablet == tablet ? *before : Noted{tablet};
    const Noted& now = noted_.emplace_back(Follow(replica, last));
    if (now.commit == last.commit || now.commit == Version{}) continue;
    changes.points.push_back({tablet.slots, now.commit});
    changes.whole_as_of.push_back(now.at);
  }
  if (changes.points.empty() || Planted("disk.notes_no_commit_points")) return std::nullopt;
  return changes;
}

WallMs CommitPoints::TimeOf(const Copy& copy) const {
  const auto noted = std::ranges::lower_bound(
      noted_, copy.slot, {}, [](const Noted& one) { return one.tablet.slots.last; });
  if (noted == noted_.end() || !noted->tablet.slots.Contains(copy.slot) ||
      noted->tablet.epoch != copy.installed) {
    return copy.as_of;
  }
  // Not the later of the two, or a time from a clock that was wrong would never go.
  return noted->at != 0 ? noted->at : copy.as_of;
}

}  // namespace gimbal
