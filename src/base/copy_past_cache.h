#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "base/prefetch.h"

namespace gimbal {

// A copy to memory that nobody will read soon. It does not fetch the lines that it overwrites, nor
// push those that requests use out of a shared cache.
inline void CopyPastCache(std::string_view bytes, char* to) {
#ifdef __x86_64__
  const size_t before_a_line = -reinterpret_cast<uintptr_t>(to) % kCacheLineBytes;
  size_t done = bytes.copy(to, before_a_line);
  for (; done + kCacheLineBytes <= bytes.size(); done += kCacheLineBytes) {
    const auto* from_line = reinterpret_cast<const __m128i*>(bytes.data() + done);
    auto* to_line = reinterpret_cast<__m128i*>(to + done);
#pragma GCC unroll 4
    for (size_t i = 0; i < kCacheLineBytes / sizeof(__m128i); ++i) {
      _mm_stream_si128(to_line + i, _mm_loadu_si128(from_line + i));
    }
  }
  // Such stores are not otherwise ordered before the one that hands the bytes to another thread.
  _mm_sfence();
  bytes.remove_prefix(done);
  to += done;
#endif
  bytes.copy(to, bytes.size());
}

}  // namespace gimbal
