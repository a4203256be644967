#include "tablet/copy.h"

#include <algorithm>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {

void Copy::Extend(Version new_since) {
  since = std::min(since, new_since);
  if (!IsComplete()) return;
  records->KeepTombstones(false);
  if (watcher != nullptr) watcher->OnCompleted(*this);
}

void Copy::Apply(const Entry& entry, TabletEvents& events) {
  CHECK(records->MergeRun(entry.records));
  if (watcher != nullptr) watcher->OnApplied(*this, entry);
  events.OnCommitted(entry.slot, entry.version);
}

bool Copy::CatchUp(Version commit, TabletEvents& events) {
  if (commit <= through) return true;
  if (lacks_tail && !Planted("disk.passes_for_up_to_date")) return false;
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
