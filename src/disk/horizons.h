#pragma once

#include <bitset>
#include <cstddef>
#include <map>
#include <vector>

#include "tablet/context.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// Disks stop at different moments. So a shard that has one always keeps the tombstones of at least
// this long, and a copy that comes back from a disk needs only the changes.
inline constexpr Duration kHorizonAge = 10s;
// For a member that is down, they are kept for this long after its repair. That outlasts the boot
// of a machine. Much later, the changes would cost more to merge than a whole copy does to adopt.
inline constexpr Duration kChangesAreKeptFor = 10min;

// Gives a complete copy that horizon. The copy must have every later tombstone, or none be due yet.
void SetHorizon(Version horizon, Copy& copy);
// For a load: what a running shard does too, but at once.
void ShedBurdensomeTombstones(Copy& copy);

// Goes round the members' copies, moves their horizons on, and erases the tombstones behind them.
// A tablet's horizons stand still while a member that is away may need them.
class Horizons {
 public:
  Horizons(const Context& context, SlotTable& slots)
      : context_(context), slots_(slots), seen_(kSlotCount), granted_at_(context.clock.Now()) {}

  void Advance(Instant now);
  bool HasWork() const { return slots_due_ > 0; }
  void Work();

 private:
  struct Absentee {
    std::bitset<kSlotCount> slots;
    Instant awaited_until;
  };

  void NoteAbsentees(Instant now);
  bool IsMemoryShort() const;
  // Returns false if the slot needs another slice.
  bool MoveOn(Slot slot, Copy& copy);

  const Context& context_;
  SlotTable& slots_;
  // By slot: its commit point when the last round passed.
  std::vector<Version> seen_;
  // Those that are down, and that the map has not forgotten, as it does once a successor has
  // joined.
  std::map<ServerId, Absentee> absentees_;
  Instant granted_at_;
  size_t slots_due_ = 0;
  Slot next_slot_ = 0;
};

}  // namespace gimbal
