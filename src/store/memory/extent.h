#pragma once

#include <cstdint>

#include "base/fields.h"

namespace gimbal {

// Where a block's bytes lie in its arena. Unlike an address, it holds for the next process too.
struct Extent {
  uint64_t offset = 0;
  uint32_t bytes = 0;
  GIMBAL_FIXED_FIELDS(offset, bytes)
};

}  // namespace gimbal
