#pragma once

#include <cstddef>

namespace gimbal {

inline constexpr size_t kCacheLineBytes = 64;

inline void PrefetchLines(const void* from, size_t lines) {
  for (size_t line = 0; line < lines; ++line) {
    __builtin_prefetch(static_cast<const char*>(from) + line * kCacheLineBytes);
  }
  // GCC may take a function that only prefetches for one with no effect, and drop calls to it.
  asm volatile("");
}

}  // namespace gimbal
