#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"

namespace gimbal {

// Counts durations in buckets that are at most 1/64 as wide as their lower edge. It grows to fit
// the largest one seen: 8 KB for a millisecond, 13 KB for a second.
class Histogram {
 public:
  // Stands for something that never finished. It ranks above every other duration.
  static constexpr Duration kForever = Duration::max();

  Histogram() = default;
  // Restores one from its buckets(), forever_count() and finite_max().
  Histogram(std::vector<uint64_t> buckets, uint64_t forever_count, Duration finite_max);

  void Record(Duration duration);
  void Merge(const Histogram& other);

  // The duration that this fraction of those recorded do not exceed; zero if there are none.
  Duration Quantile(double fraction) const;

  uint64_t count() const { return count_; }
  uint64_t forever_count() const { return forever_count_; }
  Duration max() const { return forever_count_ > 0 ? kForever : finite_max_; }
  Duration finite_max() const { return finite_max_; }
  std::span<const uint64_t> buckets() const { return buckets_; }

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  uint64_t forever_count_ = 0;
  Duration finite_max_{};
};

}  // namespace gimbal
