#pragma once

#include <cstdint>
#include <set>

#include "tablet/fill/fill.h"

namespace gimbal {

// An incomplete copy keeps a tombstone for every key that is deleted or expires. This bounds them,
// whatever the copy is waiting for. See journal/a-bound-on-tombstones.md.
//
// - A fill that can end stops waiting, as a stand-in or for a rate cap, since a complete copy needs
//   no tombstones. If they still outrun it, writes wait for it and are not refused.
// - One that has no room to end gives them up, if the other copies are all that is promised.
// - Otherwise the server says that it is overrun, and its owners order nothing that adds to it.
//   Deletions wait while it may yet end a fill, and are then refused.
class TombstoneBound {
 public:
  TombstoneBound(Context& context, SlotTable& slots, Fills& fills)
      : context_(context), slots_(slots), fills_(fills) {}
  TombstoneBound(const TombstoneBound&) = delete;
  TombstoneBound& operator=(const TombstoneBound&) = delete;
  ~TombstoneBound() { Publish(0); }

  void Tick(Instant now);

 private:
  void Measure();
  void Publish(size_t bytes);
  void Judge();
  void GiveUpTombstones(const Fill& fill);
  void EraseSome();

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
  size_t published_ = 0;
  size_t used_when_measured_ = 0;
  Instant next_measuring_at_;
  // The slots whose copies have given up tombstones that are not erased yet.
  std::set<Slot> erasing_;
};

// What a member's incomplete copies have in tombstones. One that is still smaller than the old copy
// that it replaces does not count.
uint64_t TombstoneBytes(const SlotTable& table, SlotRange slots);

// Records have come for this fill.
void NoteProgress(Context& context, const Fill& fill);

}  // namespace gimbal
