#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "base/wait_aof.h"

namespace gimbal {

// For WAITAOF: the writes of a connection that are not known to be on every disk, as a range for
// each tablet.
class WrittenSlots {
 public:
  struct Range {
    SlotRange slots;
    // The writes have versions after this. A disk that has only later ones does not have them.
    Version after{};
    // A recovery after this epoch may have lost them.
    Epoch epoch{};
    // A commit point of all these slots, at or after the writes. A client knows only its epoch.
    Version last{};
    // At a client: when the first of them was sent. A recovery before that has lost none.
    Instant sent_at;
    // At a client, if one of them is in doubt: until when an attempt of that may yet run.
    std::optional<Instant> in_doubt_until;
    size_t disks = 0;
    // Tells whether there has been another write.
    uint64_t serial = 0;
  };

  struct Write {
    Slot slot = 0;
    // Whose log `last` is in.
    SlotRange tablet;
    // These are as in a Range.
    Version after{};
    Version last{};
    Instant sent_at;
    std::optional<Instant> in_doubt_until;
    // If it may have been applied before the epoch of `last`.
    std::optional<Epoch> ordered_in;
  };

  void Add(const Write& write) {
    const auto found = std::ranges::lower_bound(ranges_, write.slot, {}, LastSlotOf);
    const Range range{{write.slot, write.slot},
                      write.after,
                      write.ordered_in.value_or(EpochOf(write.last)),
                      write.last,
                      write.sent_at,
                      write.in_doubt_until};
    if (found == ranges_.end() || !found->slots.Contains(write.slot) ||
        EpochOf(found->last) < EpochOf(write.last)) {
      return Gather(range, write.tablet);
    }
    Join(range, *found);
  }

  // In slot order.
  const std::vector<Range>& ranges() const { return ranges_; }
  // For a copy of one of those. Nothing changes if that has been written to since.
  void NoteDisks(const Range& range, size_t disks);
  size_t MemoryBytes() const { return ranges_.capacity() * sizeof(Range); }

 private:
  static Slot LastSlotOf(const Range& range) { return range.slots.last; }

  void Join(const Range& write, Range& range) {
    range.after = std::min(range.after, write.after);
    range.epoch = range.disks > 0 ? write.epoch : std::min(range.epoch, write.epoch);
    range.sent_at = range.disks > 0 ? write.sent_at : std::min(range.sent_at, write.sent_at);
    range.last = std::max(range.last, write.last);
    range.in_doubt_until = std::max(range.in_doubt_until, write.in_doubt_until);
    range.disks = 0;
    range.serial = ++writes_;
  }
  void Gather(Range write, SlotRange tablet);

  std::vector<Range> ranges_;
  uint64_t writes_ = 0;
};

}  // namespace gimbal
