#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "store/memory/arena.h"

namespace gimbal {

// What a slot holds, or all the slots of a shard.
struct Footprint {
  size_t records = 0;
  size_t held_bytes = 0;          // Taken from the arena.
  size_t log_bytes = 0;           // Records, dead or alive.
  size_t dead_bytes = 0;          // Dead records, and tombstones that are no longer kept.
  size_t loose_bytes = 0;         // The unfilled end of the log, and the headers of tiny segments.
  size_t excess_descriptors = 0;  // Of segments, beyond what SlotLog tolerates.

  // What the cleaner could win back.
  size_t GarbageBytes() const { return std::min(held_bytes, dead_bytes + loose_bytes); }
};

// A slot's way to the arena. It keeps the slot's usage and its shard's total in step.
class Account {
 public:
  Account(const MemoryPool& pool, Arena& arena, Footprint& total, Slot slot = kNoSlot)
      : total_(&total), arena_(arena), pool_(pool), slot_(slot) {}

  const Footprint& Own() const { return own_; }
  const MemoryPool& Pool() const { return pool_; }

  void Add(size_t Footprint::*field, size_t amount) {
    own_.*field += amount;
    total_->*field += amount;
  }
  void Subtract(size_t Footprint::*field, size_t amount) { Add(field, -amount); }

  void TransferTo(Footprint& total) {
    for (const auto field :
         {&Footprint::records, &Footprint::held_bytes, &Footprint::log_bytes,
          &Footprint::dead_bytes, &Footprint::loose_bytes, &Footprint::excess_descriptors}) {
      total_->*field -= own_.*field;
      total.*field += own_.*field;
    }
    total_ = &total;
  }

  Block Allocate(size_t least_bytes, size_t wanted_bytes) {
    return Adopt(arena_.Allocate(least_bytes, wanted_bytes));
  }
  // A block of the same arena that is in no account.
  Block Adopt(Block block) {
    block.SetSlot(slot_);
    Add(&Footprint::held_bytes, block.Footprint());
    return block;
  }

  Block Claim(Extent extent) { return Adopt(arena_.Claim(extent)); }
  const Arena& arena() const { return arena_; }

  void Shrink(Block& block, size_t bytes) {
    Subtract(&Footprint::held_bytes, block.Footprint());
    arena_.Shrink(block, bytes);
    Add(&Footprint::held_bytes, block.Footprint());
  }

  void Free(Block& block) {
    if (!block) return;
    Subtract(&Footprint::held_bytes, block.Footprint());
    IsPinned() ? arena_.DeferFree(block) : arena_.Free(block);
  }

  // Sets how much of the ordinary heap the pool counts as used by this slot.
  void SetHeapBytes(size_t bytes) {
    if (bytes != heap_bytes_) arena_.CountHeap(bytes - std::exchange(heap_bytes_, bytes));
  }

  void PinWith(const Pin& pin) { last_pin_ = pin.number_; }
  bool IsPinned() const { return last_pin_ != 0 && arena_.IsHeld(last_pin_); }

 private:
  Footprint own_;
  Footprint* total_;
  Arena& arena_;
  const MemoryPool& pool_;
  uint64_t last_pin_ = 0;
  size_t heap_bytes_ = 0;
  Slot slot_;
};

}  // namespace gimbal
