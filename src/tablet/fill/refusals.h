#pragma once

#include <span>
#include <vector>

#include "tablet/slots/copy.h"
#include "wire/cluster_map.h"
#include "wire/pull_messages.h"

namespace gimbal {

// The copies of a recovery that has no log to go on with begin at the very end of an epoch. Their
// writes rest on what that recovery chose, so there is no gap just below them.
inline bool IsStartOfARecovery(Version since) { return since == EndOf(EpochOf(since)); }

// How near some copies come to a point that none of them reaches.
struct Offer {
  // The furthest of their commit points.
  Version furthest{};
  // Where a donor's newest sealed log ends. Of several donors, the shortest of the newest epoch.
  Version log_end{};
  // The furthest that pending entries go which were loaded from disk after a crash.
  Version crashed_log{};
};

// That of one donor's copies.
Offer OfferOf(std::span<const CopySpan> spans, Version since);

// What the donors that have refused a slot have of it. From that, the decider of a recovery chooses
// what the slot holds. See "After a loss" in docs/protocol.md.
class Refusals {
 public:
  // `spans` may be of any slots.
  void Add(const SlotPart& refusal, std::span<const CopySpan> spans);

  // The point below `since` from which the decider takes the older writes.
  Version WhereToGoOnFrom(const Tablet& lineage, Version since) const;
  // Whether to go on from `next` may put other writes under those in the copy than they came after.
  bool MayTear(const Tablet& lineage, const Copy& copy, Version next) const;
  // Whether the copy has come down to the start of another's recovery, which had not chosen yet.
  bool IsUnchosen(const Tablet& lineage, const Copy& copy) const;
  // Whether an earlier recovery chose a point and took writes, and a copy that it did not have will
  // now pass for all that came before those.
  bool PassesOverAChoice() const;

 private:
  Version NewestWholeState(const Tablet& lineage, Version since, Version newest) const;
  // Follows the copies back from a point, until there is none that goes on.
  Version FollowBack(Version point) const;
  // What the copies that begin at that point need of older ones.
  Version RestsOn(Version point) const;
  bool HasAnyBefore(Version point) const;
  // For a copy that is at the start of an earlier recovery: the point that this chose, 0 if it had
  // not chosen yet, or that start itself if nobody can tell.
  Version EarlierChoice(const Tablet& lineage, const Copy& copy) const;

  Offer offer_;
  // For each donor.
  std::vector<std::vector<CopySpan>> spans_;
  // One of format 3 has copies, and does not describe them.
  bool lacks_spans_ = false;
};

}  // namespace gimbal
