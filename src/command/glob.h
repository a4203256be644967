#pragma once

#include <cstddef>
#include <string_view>

#include "tablet/work_meter.h"

namespace gimbal {

inline constexpr size_t kPatternBytesMax = 1024;
inline constexpr std::string_view kPatternTooLong = "ERR a pattern may have 1024 bytes";

// Redis's patterns, over any bytes: * ? [abc] [^a-c] and \ to escape. The C library's fnmatch()
// stops at a zero byte, which binary keys have.
//
// A match can take (pattern x text) steps, so each is charged to the meter.
bool GlobMatches(std::string_view pattern, std::string_view text, WorkMeter& meter);

}  // namespace gimbal
