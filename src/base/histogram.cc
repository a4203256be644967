#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

namespace gimbal {
namespace {

constexpr int kStepBits = 6;
constexpr size_t kStepsPerDoubling = size_t{1} << kStepBits;

size_t BucketOf(Duration duration) {
  const auto nanoseconds = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0));
  const int shift = std::max(static_cast<int>(std::bit_width(nanoseconds)) - kStepBits - 1, 0);
  return static_cast<size_t>(shift) * kStepsPerDoubling + (nanoseconds >> shift);
}

double LowerEdge(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket / kStepsPerDoubling, 1) - 1;
  return std::ldexp(static_cast<double>(bucket - shift * kStepsPerDoubling),
                    static_cast<int>(shift));
}

}  // namespace

Histogram::Histogram(std::vector<uint64_t> buckets, uint64_t forever_count, Duration finite_max)
    : buckets_(std::move(buckets)),
      count_(std::accumulate(buckets_.begin(), buckets_.end(), forever_count)),
      forever_count_(forever_count),
      finite_max_(finite_max) {}

void Histogram::Record(Duration duration) {
  ++count_;
  if (duration == kForever) {
    ++forever_count_;
    return;
  }
  const size_t bucket = BucketOf(duration);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  finite_max_ = std::max(finite_max_, duration);
}

void Histogram::Merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  forever_count_ += other.forever_count_;
  finite_max_ = std::max(finite_max_, other.finite_max_);
}

Duration Histogram::Quantile(double fraction) const {
  double rank = std::max(std::ceil(fraction * static_cast<double>(count_)), 1.0);
  for (size_t i = 0; i < buckets_.size(); ++i) {
    const auto here = static_cast<double>(buckets_[i]);
    if (rank <= here) {
      const double estimate = std::lerp(LowerEdge(i), LowerEdge(i + 1), rank / here);
      return std::min(Duration{static_cast<int64_t>(estimate)}, finite_max_);
    }
    rank -= here;
  }
  return max();
}

}  // namespace gimbal
