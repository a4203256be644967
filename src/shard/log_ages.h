#pragma once

#include <deque>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "base/time.h"
#include "tablet/log/replicas.h"

namespace gimbal {

// Tells which entries of a shard's logs are so old that no repeat of their requests can still come.
// It asks no wall clock, since one that is wrong would have a repeat run as a new write. It counts
// only time in which the shard ran, since a repeat may wait in the socket of one that is paused.
class LogAges {
 public:
  void Advance(Instant now, const Replicas& replicas);

  // This shard has known for once::kAgeMin or more that the slot's log reaches up to here. It need
  // not have been a member since, or slots that keep moving would never forget an outcome.
  Version OldThrough(Slot slot) const { return old_through_[slot]; }

 private:
  struct CommitPoint {
    SlotRange slots;
    Version commit;
  };

  // One for each of the latest intervals, the oldest first.
  std::deque<std::vector<CommitPoint>> notes_;
  std::vector<Version> old_through_ = std::vector<Version>(kSlotCount);
  Instant next_note_at_ = Instant::min();
};

}  // namespace gimbal
