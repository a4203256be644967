#pragma once

#include <cstdint>

#include "base/time.h"

namespace gimbal {

// What a request keeps from one run to the next, so that each gets nearer to its end. Zero stands
// for what no run has used.
struct EarlierRuns {
  // Set once it has waited at a backup for an expiry to be logged. It goes on as of that time, or
  // it could for ever meet keys and fields that have expired since.
  WallMs as_of = 0;
  uint64_t seed = 0;
  // What TIME last showed its script, in microseconds.
  int64_t time_shown = 0;
  // How often it has been held for a key.
  uint32_t key_waits = 0;

  // No single lookup takes so many pulls, so what it needs next depends on what it has got.
  bool IsChasing() const { return key_waits >= 8; }
};

}  // namespace gimbal
