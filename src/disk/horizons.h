#pragma once

#include <cstddef>
#include <vector>

#include "tablet/context.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// Disks stop at different moments. So a shard that has one always keeps the tombstones of at least
// this long, and a copy that comes back from a disk needs only the changes.
inline constexpr Duration kHorizonAge = 10s;

// Gives a complete copy that horizon. The copy must have every later tombstone, or none be due yet.
void SetHorizon(Version horizon, Copy& copy);
// For a load: what a running shard does too, but at once.
void ShedBurdensomeTombstones(Copy& copy);

// Goes round the members' copies, moves their horizons on, and erases the tombstones behind them.
// Until a tablet has settled its horizons stand still, since a member that was away may need them.
class Horizons {
 public:
  Horizons(const Context& context, SlotTable& slots)
      : context_(context), slots_(slots), seen_(kSlotCount), granted_at_(context.clock.Now()) {}

  void Advance(Instant now);
  bool HasWork() const { return slots_due_ > 0; }
  void Work();

 private:
  bool IsMemoryShort() const;
  // Returns false if the slot needs another slice.
  bool MoveOn(Slot slot, Copy& copy);

  const Context& context_;
  SlotTable& slots_;
  // By slot: its commit point when the last round passed.
  std::vector<Version> seen_;
  Instant granted_at_;
  size_t slots_due_ = 0;
  Slot next_slot_ = 0;
};

}  // namespace gimbal
