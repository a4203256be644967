#include "tablet/slots/copy.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {

Version Copy::Reach() const {
  if (!lacks_tail) return EndOf(installed);
  // The pending entries on a disk have no holes, and include all that the epoch inherited.
  return pending.empty() ? through : std::max(StartOf(installed), pending.back().version);
}

Version Copy::LogEnd() const {
  if (lacks_tail) return EndOf(installed);
  // Entries that the epoch inherited commit at its start.
  return std::max(
      {StartOf(installed), through, pending.empty() ? through : pending.back().version});
}

Version Copy::SinceForALaterRecovery() const {
  return MayLackKeys() ? std::max(since, began) : since;
}

void Copy::RememberDeletions() {
  if (!IsComplete() || horizon != Version{} || through == Version{}) return;
  horizon = through;
  records->KeepTombstones(true);
}

void Copy::ForgetDeletions() {
  if (std::exchange(horizon, Version{}) != Version{}) records->KeepTombstones(false);
}

void Copy::Extend(Version new_since) {
  if (new_since < since) is_young = false;
  since = std::min(since, new_since);
  if (!IsComplete()) return;
  records->KeepTombstones(false);
  if (watcher != nullptr) watcher->OnCompleted(*this, /*by_pulling=*/true);
}

void Copy::RestOn(Version chosen) {
  rests_on = chosen;
  if (watcher != nullptr) watcher->OnRestsOn(*this);
}

void Copy::Apply(const Entry& entry, TabletEvents& events) {
  CHECK(records->Apply(entry.records));
  last_write = std::max(last_write, entry.version);
  if (horizon != Version{} && records->AreTombstonesABurden()) {
    Mark("copy.gave_up_its_horizon");
    if (Planted("copy.horizon_outlives_its_tombstones")) {
      records->KeepTombstones(false);
    } else {
      ForgetDeletions();
    }
  }
  if (watcher != nullptr) watcher->OnApplied(*this, entry);
  events.OnCommitted(entry.slot, entry.version);
}

bool Copy::CatchUp(Version commit, TabletEvents& events) {
  if (commit <= through) return true;
  if (lacks_tail && commit > Reach() && !Planted("disk.passes_for_up_to_date")) return false;
  // Every log installed in an epoch that served, or after it, agrees up to its commit points.
  if (installed < EpochOf(commit) && !Planted("copy.applies_abandoned_entries")) {
    Mark("copy.missed_an_epoch");
    return false;
  }
  const auto end = std::ranges::upper_bound(pending, commit, {}, &Entry::version);
  for (auto entry = pending.begin(); entry != end; ++entry) Apply(*entry, events);
  pending.erase(pending.begin(), end);
  through = commit;
  NoteAdvance();
  return true;
}

}  // namespace gimbal
