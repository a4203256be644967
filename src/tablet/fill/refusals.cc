#include "tablet/fill/refusals.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/marks.h"

namespace gimbal {
namespace {

Version NewerOrShorter(Version log_end, Version other) {
  return EpochOf(log_end) == EpochOf(other) && !Planted("rebuild.takes_the_longest_log")
             ? std::min(log_end, other)
             : std::max(log_end, other);
}

Offer Together(const Offer& one, const Offer& other) {
  return {std::max(one.furthest, other.furthest), NewerOrShorter(one.log_end, other.log_end),
          std::max(one.crashed_log, other.crashed_log)};
}

// A rebuilt map has no history whose logs a handover could choose from, and yet an acknowledged
// write may be only a pending entry on the backups' disks. It is in the log of every member, so the
// shortest has it; and no copy of that epoch can be taken to that point without having it.
//
// After a crash a log may lack its end, so of those the longest counts, as far as no whole log ends
// before it. Entries of an earlier epoch than the newest were inherited by that, or abandoned.
Version NewestPoint(const Tablet& lineage, const Offer& offer) {
  const bool is_rebuilt = lineage.settled == Epoch{};
  const bool has_a_tail = offer.log_end != EndOf(EpochOf(offer.log_end));
  if (is_rebuilt && has_a_tail && !Planted("rebuild.drops_pending_entries"))
    return std::max(offer.furthest, offer.log_end);
  if (EpochOf(offer.crashed_log) != EpochOf(offer.log_end) &&
      !Planted("loss.revives_abandoned_entries")) {
    return offer.furthest;
  }
  return std::max(offer.furthest, std::min(offer.crashed_log, offer.log_end));
}

bool IsAtAnEarlierRecovery(const Tablet& lineage, const Copy& copy) {
  return IsStartOfARecovery(copy.since) && Next(copy.since) < StartOf(lineage.recovery->epoch);
}

}  // namespace

Offer OfferOf(std::span<const CopySpan> spans, Version since) {
  Offer offer;
  for (const CopySpan& span : spans) {
    // Even a copy with no write counts. It shows a commit point, which pending entries may reach.
    if (span.through < since) offer.furthest = std::max(offer.furthest, span.through);
    if (span.since >= since) continue;
    offer.log_end = std::max(offer.log_end, span.log_end);
    if (span.has_crashed_log && span.reach < since) {
      offer.crashed_log = std::max(offer.crashed_log, span.reach);
    }
  }
  return offer;
}

void Refusals::Add(const SlotPart& refusal, std::span<const CopySpan> spans) {
  offer_ = Together(offer_, {refusal.version, refusal.commit, refusal.next.after});
  std::ranges::copy_if(spans, std::back_inserter(spans_.emplace_back()),
                       [&](const CopySpan& span) { return span.slot == refusal.slot; });
  lacks_spans_ |= spans_.back().empty() && refusal.version != Version{};
}

Version Refusals::WhereToGoOnFrom(const Tablet& lineage, Version since) const {
  const Version newest = NewestPoint(lineage, offer_);
  // Anywhere else the decider has writes that rest on the newest point, and may have served them.
  const bool may_go_back = IsStartOfARecovery(since) && newest < since && !lacks_spans_;
  if (!may_go_back || Planted("loss.joins_copies_across_a_gap")) return newest;
  const Version whole = NewestWholeState(lineage, since, newest);
  if (whole != newest) Mark("fill.gave_up_young_writes_above_a_gap");
  return whole;
}

// Writes above a gap may have been built on those in it, so they are given up. That is done only
// where it gives a whole state, and costs only the writes of copies that died young.
Version Refusals::NewestWholeState(const Tablet& lineage, Version since, Version newest) const {
  Version top = newest;
  for (Version point = FollowBack(top); point != Version{} && !IsStartOfARecovery(point);) {
    Offer offer;
    for (const auto& spans : spans_) offer = Together(offer, OfferOf(spans, point));
    const Version below = NewestPoint(lineage, offer);
    if (below >= point) return newest;
    if (below < RestsOn(point)) {
      const auto is_kept = [&](const CopySpan& span) {
        return point <= span.since && span.since < since && !span.died_young;
      };
      if (!HasAnyBefore(point) || std::ranges::any_of(std::views::join(spans_), is_kept)) {
        return newest;
      }
      top = below;
    }
    point = FollowBack(below);
  }
  return top;
}

Version Refusals::FollowBack(Version point) const {
  while (!IsStartOfARecovery(point)) {
    Version earliest = point;
    for (const CopySpan& span : std::views::join(spans_)) {
      if (span.reach >= point) earliest = std::min(earliest, span.since);
    }
    if (earliest == point) break;
    point = earliest;
  }
  return point;
}

Version Refusals::RestsOn(Version point) const {
  Version rests_on = point;
  for (const CopySpan& span : std::views::join(spans_)) {
    if (span.since == point) rests_on = std::min(rests_on, span.rests_on);
  }
  return rests_on;
}

bool Refusals::HasAnyBefore(Version point) const {
  return std::ranges::any_of(std::views::join(spans_),
                             [&](const CopySpan& span) { return span.since < point; });
}

// Only the copy of that recovery's decider says what it chose.
Version Refusals::EarlierChoice(const Tablet& lineage, const Copy& copy) const {
  const Version chosen = std::min(copy.RestsOn(), RestsOn(copy.since));
  if (chosen != Version{} || copy.rests_on == Version{}) return chosen;
  // The note of a choice is ahead of the writes that rest on it, so it may be missing only if the
  // decider's disk lacks writes that another has. This recovery's own copies show nothing of that.
  Version deciders{};
  Version furthest{};
  for (const CopySpan& span : std::views::join(spans_)) {
    const bool has_pulled_them =
        copy.began != copy.since && span.reach >= StartOf(lineage.recovery->epoch);
    if (span.since != copy.since || (has_pulled_them && span.rests_on != Version{})) continue;
    furthest = std::max(furthest, span.reach);
    if (span.rests_on == Version{}) deciders = std::max(deciders, span.reach);
  }
  return deciders < furthest && !Planted("loss.trusts_a_lagging_decider") ? copy.since : chosen;
}

bool Refusals::IsUnchosen(const Tablet& lineage, const Copy& copy) const {
  return IsAtAnEarlierRecovery(lineage, copy) && copy.rests_on != Version{} &&
         EarlierChoice(lineage, copy) == Version{};
}

// A copy that was stopped cleanly reaches the end of its epoch, where the next may have begun a
// recovery. Its donor will then refuse nothing, so this is the last chance to see the choice.
bool Refusals::PassesOverAChoice() const {
  auto spans = std::views::join(spans_);
  return std::ranges::any_of(spans, [&](const CopySpan& deciders) {
    const Version start = deciders.since;
    const auto has_a_write = [&](const CopySpan& span) {
      return span.since == start && span.reach > Next(start);
    };
    const auto was_not_chosen = [&](const CopySpan& span) {
      return span.through < start && span.reach == start && span.since != deciders.rests_on;
    };
    return IsStartOfARecovery(start) && deciders.rests_on != Version{} &&
           deciders.rests_on < start && std::ranges::any_of(spans, has_a_write) &&
           std::ranges::any_of(spans, was_not_chosen);
  });
}

bool Refusals::MayTear(const Tablet& lineage, const Copy& copy, Version next) const {
  if (Planted("loss.hides_a_gap")) return false;
  if (!IsStartOfARecovery(copy.since)) return next < std::min(copy.RestsOn(), RestsOn(copy.since));
  if (!IsAtAnEarlierRecovery(lineage, copy) || next >= copy.since) return false;
  const Version chosen = EarlierChoice(lineage, copy);
  if (chosen == Version{}) return next == Version{} && !HasAnyBefore(copy.since);
  // A later point is as wrong as an earlier one. It is on a disk that that recovery did not have.
  return next < chosen || (next > chosen && !Planted("loss.trusts_a_disk_that_was_given_up"));
}

}  // namespace gimbal
