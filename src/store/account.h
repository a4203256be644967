#pragma once

#include <cstddef>

#include "store/memory/arena.h"

namespace gimbal {

// What a slot holds, or all the slots of a shard.
struct Usage {
  size_t records = 0;
  size_t held_bytes = 0;   // Taken from the arena.
  size_t log_bytes = 0;    // Records, dead or alive.
  size_t dead_bytes = 0;   // Dead records, and tombstones that are no longer kept.
  size_t loose_bytes = 0;  // The unfilled end of the log, and the headers of tiny segments.
};

// A slot's way to the arena. It keeps the slot's usage and its shard's total in step.
class Account {
 public:
  Account(const MemoryPool& pool, Arena& arena, Usage& total)
      : total_(&total), arena_(arena), pool_(pool) {}

  const Usage& Own() const { return own_; }
  const MemoryPool& Pool() const { return pool_; }

  void Add(size_t Usage::*field, size_t amount) {
    own_.*field += amount;
    total_->*field += amount;
  }
  void Subtract(size_t Usage::*field, size_t amount) { Add(field, -amount); }

  void TransferTo(Usage& total) {
    for (const auto field : {&Usage::records, &Usage::held_bytes, &Usage::log_bytes,
                             &Usage::dead_bytes, &Usage::loose_bytes}) {
      total_->*field -= own_.*field;
      total.*field += own_.*field;
    }
    total_ = &total;
  }

  Block Allocate(size_t least_bytes, size_t wanted_bytes) {
    Block block = arena_.Allocate(least_bytes, wanted_bytes);
    Add(&Usage::held_bytes, block.Footprint());
    return block;
  }

  void Shrink(Block& block, size_t bytes) {
    Subtract(&Usage::held_bytes, block.Footprint());
    arena_.Shrink(block, bytes);
    Add(&Usage::held_bytes, block.Footprint());
  }

  void Free(Block& block) {
    if (!block) return;
    Subtract(&Usage::held_bytes, block.Footprint());
    arena_.Free(block);
  }

 private:
  Usage own_;
  Usage* total_;
  Arena& arena_;
  const MemoryPool& pool_;
};

}  // namespace gimbal
