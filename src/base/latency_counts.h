#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/fields.h"
#include "base/time.h"

namespace gimbal {

// Durations in a few fixed buckets, for monitoring: small enough to stay in cache, to send several
// times a second and to give Prometheus a series each. Benchmarks use the finer Histogram.
class LatencyCounts {
 public:
  // The upper edges, which belong to their buckets. One more bucket takes the rest.
  static constexpr auto kEdges = std::to_array<Duration>(
      {5us, 7us,    10us, 15us, 20us, 30us, 50us, 60us, 100us, 150us, 200us, 300us, 500us, 700us,
       1ms, 1500us, 2ms,  3ms,  5ms,  7ms,  10ms, 20ms, 50ms,  100ms, 200ms, 500ms, 1s,    2s});

  void Record(Duration duration, uint64_t times = 1);
  void Add(const LatencyCounts& other, uint64_t times = 1);
  // What has been recorded since it was equal to `earlier`.
  LatencyCounts Since(const LatencyCounts& earlier) const;

  // Interpolated within its bucket, as Prometheus does; zero if there are none.
  Duration Quantile(double fraction) const;
  uint64_t Count() const;
  Duration sum() const { return Duration{sum_}; }
  const std::vector<uint64_t>& buckets() const { return buckets_; }

  bool Valid() const { return buckets_.size() == kEdges.size() + 1; }

 private:
  std::vector<uint64_t> buckets_ = std::vector<uint64_t>(kEdges.size() + 1);
  // In nanoseconds; unsigned, so that it may wrap.
  uint64_t sum_ = 0;

 public:
  GIMBAL_FIELDS(buckets_, sum_)
};

}  // namespace gimbal
