#pragma once

#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace gimbal {

// How long a server that holds so much may take to start and load its disk. It is waited for
// between once and twice as long.
inline Duration TimeToRestartWith(uint64_t memory_used) {
  constexpr Duration kTimeToStart = 30s;
  constexpr double kLoadedBytesPerSecondMin = 200e6;
  const auto loading = static_cast<double>(memory_used) / kLoadedBytesPerSecondMin * 1s;
  return kTimeToStart + std::chrono::duration_cast<Duration>(loading);
}

}  // namespace gimbal
