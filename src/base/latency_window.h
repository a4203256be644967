#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace gimbal {

// The latencies of a short period, from which a controller takes the tail. It is exact to within a
// sixteenth, and small enough to stay in the cache and be emptied a hundred times a second.
class LatencyWindow {
 public:
  void Record(Duration latency, uint32_t times = 1) {
    const auto micros = static_cast<uint32_t>(std::clamp<int64_t>(latency / 1us, 0, kMicrosMax));
    const int shift = std::max(static_cast<int>(std::bit_width(micros)) - kExactBits, 0);
    buckets_[shift * kBucketsPerDoubling + (micros >> shift)] += times;
    count_ += times;
  }

  // Returns the 99th percentile, or nothing if nothing was recorded, and begins a new period.
  std::optional<Duration> TakeP99() {
    if (count_ == 0) return std::nullopt;
    size_t bucket = buckets_.size() - 1;
    for (uint32_t above = buckets_[bucket]; above <= count_ / 100;) above += buckets_[--bucket];
    *this = {};
    const size_t shift = std::max<size_t>(bucket / kBucketsPerDoubling, 1) - 1;
    return 1us * ((bucket - shift * kBucketsPerDoubling) << shift);
  }

 private:
  static constexpr int kExactBits = 5;
  static constexpr size_t kBucketsPerDoubling = 1 << (kExactBits - 1);
  // About a second.
  static constexpr int kMicrosBits = 20;
  static constexpr int64_t kMicrosMax = (1 << kMicrosBits) - 1;

  std::array<uint32_t, (kMicrosBits - kExactBits + 2) * kBucketsPerDoubling> buckets_{};
  uint32_t count_ = 0;
};

}  // namespace gimbal
