#include "tablet/fill/gaps.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Long enough to tell the donors several times, since a message may be lost.
constexpr Duration kTellingTime = 1s;
constexpr size_t kSlotsToldAtOnce = 256;

// The copies of a recovery that has no log to go on with begin at the very end of an epoch. Nothing
// in them rests on a write that this recovery gave up, so a gap just below them is harmless.
bool IsStartOfARecovery(Version since) { return since == EndOf(EpochOf(since)); }

// A rebuilt map has no history whose logs a handover could choose from, and yet an acknowledged
// write may be only a pending entry on the backups' disks. It is in the log of every member, so the
// shortest has it; and no copy of that epoch can be taken to that point without having it.
//
// After a crash a log may lack its end, so of those the longest counts, as far as no whole log ends
// before it. Entries of an earlier epoch than the newest were inherited by that, or abandoned.
Version WhereToGoOnFrom(const Tablet& lineage, const SlotTask& task) {
  const bool is_rebuilt = lineage.settled == Epoch{};
  const bool has_a_tail = task.shortest_log != EndOf(EpochOf(task.shortest_log));
  if (is_rebuilt && has_a_tail && !Planted("rebuild.drops_pending_entries"))
    return std::max(task.best_offer, task.shortest_log);
  if (EpochOf(task.longest_crashed_log) != EpochOf(task.shortest_log) &&
      !Planted("loss.revives_abandoned_entries")) {
    return task.best_offer;
  }
  return std::max(task.best_offer, std::min(task.longest_crashed_log, task.shortest_log));
}

}  // namespace

void Gaps::OnGap(Fill& fill, const Tablet& lineage, const SlotTask& task) {
  const Version next = WhereToGoOnFrom(lineage, task);
  const Version since = slots_[task.slot].copy->since;
  const std::optional<Survey> survey = Survey::In(task.cursor);
  if (!survey) {
    if (IsStartOfARecovery(since) && next < since && !Planted("loss.joins_copies_across_a_gap")) {
      return OnSurveyed(fill, task.slot, {.newest = next, .top = next}, next);
    }
    // The writes above this gap have been served, so they stay. The disk must learn that the gap is
    // closed, by a new image, or the next recovery would give them up.
    SkipTo(fill, task.slot, next);
    const Copy& copy = *slots_[task.slot].copy;
    if (next < since && !copy.IsComplete() && copy.watcher != nullptr &&
        !Planted("loss.leaves_a_skipped_gap_on_disk")) {
      copy.watcher->OnCompleted(copy, /*by_pulling=*/false);
    }
    return;
  }
  // A source is about to be complete.
  if (next >= survey->reached) return OnSurveyed(fill, task.slot, *survey, survey->reached);
  // There is no older copy, and so no whole state to go back to.
  if (next == Version{} && task.shortest_log == Version{}) {
    return SkipTo(fill, task.slot, survey->newest);
  }
  Mark("fill.gave_up_the_writes_above_a_gap");
  OnSurveyed(fill, task.slot, {.newest = survey->newest, .top = next}, next);
}

void Gaps::OnSurveyed(Fill& fill, Slot slot, Survey survey, Version since) {
  const Tablet* lineage = fills_.Lineage(fill);
  if (lineage == nullptr || !lineage->IsDecider(context_.self) || !lineage->accept_loss) {
    return fill.ready.push_back({slot});
  }
  if (since == Version{} || IsStartOfARecovery(since)) return SkipTo(fill, slot, survey.top);
  survey.reached = since;
  fill.ready.push_back({.slot = slot, .cursor = survey.AsCursor()});
}

void Gaps::SkipTo(Fill& fill, Slot slot, Version since) {
  Mark("fill.accepted_a_gap");
  fills_.Extend(fill, slot, since);
  // A slot serves, by priority pulls, as soon as its gap is skipped; so do that for all first.
  if (fill.ready.empty() || fill.ready.front().slot != slot) return;
  fill.ready.push_back(std::move(fill.ready.front()));
  fill.ready.pop_front();
}

// Any pull takes a donor's copy to its `since`. Nobody waits for the answers to these.
void Gaps::TellDonorsWhereCopiesBegin(const Fill& fill, Instant now) {
  if (!slots_.HasADisk() || fill.slots_incomplete == 0 || now - fill.began_at > kTellingTime ||
      Planted("fill.leaves_donors_short_of_the_seal")) {
    return;
  }
  const Tablet* lineage = fills_.Lineage(fill);
  if (lineage == nullptr || lineage->recovery || lineage->donors.empty()) return;
  KeyPull pull;
  for (const Slot slot : fill.tablet.slots.Each()) {
    const Copy& copy = *slots_[slot].copy;
    if (!copy.IsComplete()) pull.asks.push_back({slot, KeySpace::kUser, "", copy.since});
    if (pull.asks.size() < kSlotsToldAtOnce && slot != fill.tablet.slots.last) continue;
    for (const NodeId donor : lineage->donors) {
      if (!pull.asks.empty() && context_.map.IsLive(donor.server))
        context_.outbox.Send(donor, pull);
    }
    pull.asks.clear();
  }
}

}  // namespace gimbal
