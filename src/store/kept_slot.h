#pragma once

#include <cstdint>
#include <string>

#include "base/fields.h"
#include "base/slot.h"
#include "store/index/slot_index.h"
#include "store/log/slot_log.h"

namespace gimbal {

// What the next process needs to take a SlotStore over where it lies. That may be a later version
// or an earlier one, so this changes by the rules of wire/format.h.
struct KeptSlot {
  Slot slot = kNoSlot;
  SlotLog::Kept log;
  SlotIndex::Kept index;
  uint64_t records = 0;
  uint64_t expiring_records = 0;
  uint64_t key_value_bytes = 0;
  // The ids in its ReviewList, one after another.
  std::string to_review;
  GIMBAL_FIELDS(slot, log, index, records, expiring_records, key_value_bytes, to_review)
};

}  // namespace gimbal
