#pragma once

#include <absl/functional/function_ref.h>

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
  using OnOld = absl::FunctionRef<void(SlotRange slots, Version through)>;
  // Tells `on_old` whenever OldThrough() may have changed.
  void Advance(Instant now, const Replicas& replicas, OnOld on_old);

  // This shard has known for 72 s or more that the slot's log reaches up to here.
  Version OldThrough(Slot slot) const;

 private:
  struct CommitPoint {
    SlotRange slots;
    Version commit;
  };

  // One for each of the latest intervals, the oldest first. Each is in the order of the slots.
  std::deque<std::vector<CommitPoint>> notes_;
  Instant next_note_at_ = Instant::min();
};

}  // namespace gimbal
