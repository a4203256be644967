#pragma once

#include <string_view>

namespace gimbal {

// Redis's patterns, over any bytes: * ? [abc] [^a-c] and \ to escape. The C library's fnmatch()
// stops at a zero byte, which binary keys have. Takes at most (pattern x text) steps.
bool GlobMatches(std::string_view pattern, std::string_view text);

}  // namespace gimbal
