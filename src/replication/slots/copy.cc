#include "replication/slots/copy.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {

Version Copy::Commit() const {
  const auto* active = std::get_if<ActiveState>(&state);
  return active != nullptr ? std::max(through, *active->commit) : through;
}

Version Copy::Reach() const {
  return sealed().lacks_tail ? through
                             : Version{static_cast<uint64_t>(StartOf(Next(installed))) - 1};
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
  since = std::min(since, new_since);
  if (!IsComplete()) return;
  records->KeepTombstones(false);
  if (watcher != nullptr) watcher->OnCompleted(*this);
}

void Copy::Apply(const Entry& entry, TabletEvents& events) {
  CHECK(records->Apply(entry.records));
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
  if (sealed().lacks_tail && !Planted("disk.passes_for_up_to_date")) return false;
  // Every log installed in an epoch that served, or after it, agrees up to its commit points.
  if (installed < EpochOf(commit) && !Planted("copy.applies_abandoned_entries")) {
    Mark("copy.missed_an_epoch");
    return false;
  }
  std::vector<Entry>& pending = sealed().pending;
  const auto end = std::ranges::upper_bound(pending, commit, {}, &Entry::version);
  for (auto entry = pending.begin(); entry != end; ++entry) Apply(*entry, events);
  pending.erase(pending.begin(), end);
  through = commit;
  NoteAdvance();
  return true;
}

void Copy::CheckInvariants() const {
  CHECK(id != 0 && records != nullptr);
  records->CheckInvariants();
  CHECK(since <= Commit() && EpochOf(Commit()) <= installed);
  CHECK(horizon == Version{} || (IsComplete() && horizon <= Commit()));
  CHECK(older == nullptr || (older->IsSealed() && older->id < id));
  if (!IsSealed()) return;
  Version previous = through;
  for (const Entry& entry : sealed().pending) {
    CHECK(entry.slot == slot && std::exchange(previous, entry.version) < entry.version);
  }
}

}  // namespace gimbal
