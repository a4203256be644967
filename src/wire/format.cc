#include "wire/format.h"

#include <fmt/format.h>

// The tests of upgrades link programs of later formats.
#ifndef GIMBAL_FORMATS_AHEAD
#define GIMBAL_FORMATS_AHEAD 0
#endif

namespace gimbal {

uint32_t OwnFormat() { return 8 + GIMBAL_FORMATS_AHEAD; }

bool WorksWithFormat(uint32_t peers) {
  return peers >= OwnFormat() - 1 && peers <= OwnFormat() + 1;
}

bool ReadsStoredFormat(uint32_t stored) { return stored >= 2 && stored <= OwnFormat() + 1; }

std::string WhyFormatIsRefused(uint32_t other) {
  return fmt::format("it has format {} and this program has format {}; {}", other, OwnFormat(),
                     other < kFirstTaggedFormat
                         ? "stop the whole cluster with its own program's `gimbal shutdown` first"
                         : "upgrade one format at a time");
}

uint32_t OwnFileFormat() { return 3 + GIMBAL_FORMATS_AHEAD; }
bool ReadsFileFormat(uint32_t other) { return other > 0 && other <= OwnFileFormat() + 1; }

}  // namespace gimbal
