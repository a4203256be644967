#include "wire/format.h"

#include <fmt/format.h>

// The tests of upgrades link programs of later formats.
#ifndef GIMBAL_FORMATS_AHEAD
#define GIMBAL_FORMATS_AHEAD 0
#endif

namespace gimbal {

uint32_t OwnFormat() { return 1 + GIMBAL_FORMATS_AHEAD; }

bool WorksWithFormat(uint32_t other) {
  return other > 0 && other >= OwnFormat() - 1 && other <= OwnFormat() + 1;
}

std::string WhyFormatIsRefused(uint32_t other) {
  return fmt::format(
      "it has format {} and this program has format {}; upgrade one format at a time", other,
      OwnFormat());
}

}  // namespace gimbal
