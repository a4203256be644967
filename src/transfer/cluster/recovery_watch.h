#pragma once

#include <absl/status/statusor.h>

#include <bitset>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"

namespace gimbal::transfer {

// Notices a recovery after a tool's first write to a slot, which may have taken back writes that
// were acknowledged.
class RecoveryWatch {
 public:
  // The last recovery of any slot from the first that was asked about to `last`.
  struct Answer {
    Slot last = 0;
    Epoch recovered{};
  };
  using Ask = std::function<absl::StatusOr<Answer>(SlotRange)>;

  explicit RecoveryWatch(Ask ask) : ask_(std::move(ask)) {}

  // Call it before each write to the slot.
  absl::Status Watch(Slot slot);
  // Fails if any of those slots has been recovered since.
  absl::Status Check() const;

 private:
  const Ask ask_;
  // Any later recovery of the slot has a higher epoch.
  std::vector<std::optional<Epoch>> before_{kSlotCount};
  std::bitset<kSlotCount> watched_;
};

}  // namespace gimbal::transfer
