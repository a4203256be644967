#include "transfer/cluster/recovery_watch.h"

#include <fmt/format.h>

namespace gimbal::transfer {

absl::Status RecoveryWatch::Watch(Slot slot) {
  if (!before_[slot]) {
    const absl::StatusOr<Answer> answer = ask_({slot, kAllSlots.last});
    if (!answer.ok()) return answer.status();
    for (const Slot other : SlotRange{slot, answer->last}.Each()) {
      if (!before_[other]) before_[other] = answer->recovered;
    }
  }
  watched_.set(slot);
  return absl::OkStatus();
}

absl::Status RecoveryWatch::Check() const {
  std::optional<Answer> tablet;
  for (const Slot slot : kAllSlots.Each()) {
    if (!watched_[slot]) continue;
    if (!tablet || tablet->last < slot) {
      const absl::StatusOr<Answer> answer = ask_({slot, kAllSlots.last});
      if (!answer.ok()) return answer.status();
      tablet = *answer;
    }
    if (tablet->recovered <= before_[slot]) continue;
    // It may have been merged with slots that were recovered long ago.
    const absl::StatusOr<Answer> own = ask_({slot, slot});
    if (!own.ok()) return own.status();
    if (own->recovered <= before_[slot]) continue;
    return absl::DataLossError(fmt::format(
        "slot {} was recovered meanwhile, and may have lost some of these writes", slot));
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
