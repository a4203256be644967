#pragma once

// What a follower sends to a standby's slot. Pages and versions mean nothing in another cluster, so
// the source's writes come as a run of steps, each a byte for its kind and then a record.

#include <cstdint>
#include <string_view>

#include "base/slot.h"
#include "tablet/transaction.h"

namespace gimbal::standby {

enum class Step : char {
  // The record takes its key's place. It may be a tombstone, or the first part of a collection.
  kReplace = 'W',
  // These two have some elements of a collection, and its deadline.
  kPutElements = 'P',
  kEraseElements = 'E',
  // The value is a time. A hash loses the fields that expire by then.
  kExpireFields = 'X',
  // The value is a string's least length and an offset, in 32 bits each, and then bytes to write.
  kPutBytes = 'B',
  // The value names a hidden place that a key is renamed through, since keys may swap.
  kSetAside = 'A',
  kTakeBack = 'T',
};

// A term that came again would make old positions count, and a typed one soon would.
inline constexpr int64_t kTermMin = 1'000'000'000;

// The second element of a reply to SLOTFOLLOW.
enum class Progress : uint8_t {
  kSettled,
  // SETTLE has more to do.
  kUnsettled,
  // It has a part of a write that was given up, and serves nothing until it is taken whole.
  kBroken,
};

// Returns the error, if there is one. Some of the steps may then have been written.
std::string_view TakeSteps(std::string_view steps, Slot slot, Transaction& transaction);

// Whether the slot of a standby is in a state that its source had. If not, nobody may read it.
bool IsReadable(Transaction& transaction);

}  // namespace gimbal::standby
