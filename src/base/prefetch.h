#pragma once

#include <cstddef>

namespace gimbal {

inline constexpr size_t kCacheLineBytes = 64;

// Loops over records fetch a typical record's worth, this far ahead.
inline constexpr size_t kLinesPerRecord = 4;
inline constexpr size_t kPrefetchBytes = 2048;

inline void PrefetchLines(const void* from, size_t lines) {
  for (size_t line = 0; line < lines; ++line) {
    __builtin_prefetch(static_cast<const char*>(from) + line * kCacheLineBytes);
  }
  // GCC may take a function that only prefetches for one with no effect, and drop calls to it.
  asm volatile("");
}

// Takes the lines from other cores' caches, so that a write need not wait for that.
inline void PrefetchToWrite(const void* from, size_t lines) {
  for (size_t line = 0; line < lines; ++line) {
    const char* at = static_cast<const char*>(from) + line * kCacheLineBytes;
#if defined(__x86_64__)
    asm volatile("prefetchw (%0)" : : "r"(at));
#else
    __builtin_prefetch(at, 1);
#endif
  }
}

template <typename T>
void PrefetchObject(const T& object) {
  PrefetchLines(&object, (sizeof object + kCacheLineBytes - 1) / kCacheLineBytes);
  PrefetchLines(reinterpret_cast<const char*>(&object + 1) - 1, 1);
}

}  // namespace gimbal
