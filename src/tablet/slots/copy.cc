#include "tablet/slots/copy.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {

Version Copy::Reach() const {
  return lacks_tail ? ReachAfterACrash() : std::min(EndOf(installed), ceiling);
}

Version Copy::ReachAfterACrash() const {
  // The pending entries on a disk have no holes, and include all that the epoch inherited.
  const Version end = pending.empty() ? through : pending.back().version;
  return std::min(std::max(StartOf(installed), end), ceiling);
}

void Copy::LimitTo(const Void& given_up, TabletEvents& events) {
  const Version cut = given_up.cut;
  if (cut >= ceiling || Planted("loss.trusts_void_copies")) return;
  const bool lacks_the_cut = given_up.is_pending && through < cut &&
                             !std::ranges::binary_search(pending, cut, {}, &Entry::version) &&
                             !Planted("loss.takes_a_pending_cut_for_committed");
  ceiling = lacks_the_cut ? Previous(cut) : cut;
  if (IsVoid()) Mark("copy.is_void");
  // A void that has shrunk does not say which entries were given up, so a salvage takes them all.
  const bool drops_first_writes =
      through == Version{} && !pending.empty() && Planted("salvage.omits_first_writes");
  if (ceiling == Version{} && !drops_first_writes) return;
  pending.erase(std::ranges::upper_bound(pending, ceiling, {}, &Entry::version), pending.end());
  CatchUp(ProvenCommit::OfLog(cut), events);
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
  if (watcher != nullptr) watcher->OnCompleted(*this, /*by_pulling=*/true);
}

void Copy::ShrinkToItsLastWrite() {
  shrunk_to = since = std::max(since, last_write);
  has_needless_tombstones = true;
}

void Copy::Thin(std::string_view keys, Version commit) {
  Mark("copy.was_thinned");
  for (std::string_view run = keys; const auto record = TakeRecord(run);) {
    // A fold will not find what its changes replace, and so cannot list a head that has gone.
    if (const auto old = records->Find(record->key))
      records->review_list().OnReplaced(*old, *record);
    records->Erase(record->key);
  }
  if (!Planted("copy.forgets_that_it_was_thinned")) {
    thinned_through = std::max(thinned_through, commit);
  }
  if (watcher != nullptr) watcher->OnThinned(*this, keys);
}

void Copy::Store(const Entry& entry) {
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
}

void Copy::Apply(const Entry& entry, TabletEvents& events) {
  events.OnApplying(*this, {&entry, 1}, entry.version);
  Store(entry);
  events.OnCommitted(entry.slot, entry.version,
                     ProvenCommit::OfEntry(entry.version, EpochOf(entry.version)));
}

void Copy::ApplyInherited(std::span<const Entry> entries, Epoch epoch, TabletEvents& events) {
  if (entries.empty()) return;
  Entry all{.slot = slot, .version = StartOf(epoch)};
  if (Planted("copy.last_write_is_no_commit_point")) all.version = entries.back().version;
  for (const Entry& entry : entries) all.records += entry.records;
  events.OnApplying(*this, entries, all.version);
  Store(all);
  for (const Entry& entry : entries) {
    events.OnCommitted(slot, entry.version, ProvenCommit::OfEntry(entry.version, epoch));
  }
}

bool Copy::CatchUp(ProvenCommit point, TabletEvents& events) {
  const Version commit = point.version();
  if (IsVoid()) return false;
  if (commit <= through) return true;
  if (commit > ceiling || (frozen && !Planted("loss.frozen_copies_go_on"))) return false;
  if (lacks_tail && commit > Reach() && !Planted("disk.passes_for_up_to_date")) return false;
  // It began at the cut, so it has nothing of what that gave up. Only a void copy can name such a
  // point, which it does while a map that was made anew lacks the voids.
  // A point before every epoch stands for a slot that was never written.
  const auto gave_it_up = [&](const Void& given_up) {
    return EpochOf(commit) != Epoch{} && commit < StartOf(given_up.epoch);
  };
  if (std::ranges::any_of(voids, gave_it_up)) return false;
  // Every log installed in an epoch that served, or after it, agrees up to its commit points.
  if (installed < EpochOf(commit) && !Planted("copy.applies_abandoned_entries")) {
    Mark("copy.missed_an_epoch");
    return false;
  }
  const auto end = std::ranges::upper_bound(pending, commit, {}, &Entry::version);
  const auto own = std::ranges::upper_bound(pending, StartOf(EpochOf(commit)), {}, &Entry::version);
  ApplyInherited({pending.begin(), own}, EpochOf(commit), events);
  for (auto entry = own; entry != end; ++entry) Apply(*entry, events);
  pending.erase(pending.begin(), end);
  through = commit;
  NoteAdvance();
  return true;
}

}  // namespace gimbal
