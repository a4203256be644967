#include "wire/format.h"

#include <fmt/format.h>

// The tests of upgrades link programs of later formats.
#ifndef GIMBAL_FORMATS_AHEAD
#define GIMBAL_FORMATS_AHEAD 0
#endif

namespace gimbal {
namespace {

bool AreAdjacent(uint32_t own, uint32_t other) {
  return other > 0 && other >= own - 1 && other <= own + 1;
}

}  // namespace

uint32_t OwnFormat() { return 4 + GIMBAL_FORMATS_AHEAD; }
bool WorksWithFormat(uint32_t other) { return AreAdjacent(OwnFormat(), other); }

uint32_t OwnFileFormat() { return 1 + GIMBAL_FORMATS_AHEAD; }
bool ReadsFileFormat(uint32_t other) { return AreAdjacent(OwnFileFormat(), other); }

std::string WhyFormatIsRefused(uint32_t other) {
  return fmt::format(
      "it has format {} and this program has format {}; upgrade one format at a time", other,
      OwnFormat());
}

}  // namespace gimbal
