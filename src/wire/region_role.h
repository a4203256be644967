#pragma once

#include <cstdint>

#include "base/fields.h"
#include "base/ids.h"

namespace gimbal {

// Whether a tablet takes its clients' writes, or those of another cluster. It changes only with the
// epoch, so every member agrees, and no write of the old role commits once the new one has started.
// See journal/a-standby-region.md.
struct RegionRole {
  // The tag of the cluster that it follows, or 0.
  int64_t source = 0;
  // Drawn each time it is made a standby. Positions from another term mean nothing.
  uint64_t term = 0;
  GIMBAL_FIELDS(source, term)

  bool IsStandby() const { return source != 0; }
  bool operator==(const RegionRole&) const = default;
};

// No client can have a tablet skip more than half of its epochs.
inline constexpr Epoch kSkippedEpochMax{static_cast<uint32_t>(kEpochMax) / 2};

}  // namespace gimbal
