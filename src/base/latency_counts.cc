#include "base/latency_counts.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace gimbal {

void LatencyCounts::Record(Duration duration, uint64_t times) {
  buckets_[std::ranges::lower_bound(kEdges, duration) - kEdges.begin()] += times;
  sum_ += duration.count() * times;
}

void LatencyCounts::Add(const LatencyCounts& other, uint64_t times) {
  for (size_t i = 0; i < buckets_.size(); ++i) buckets_[i] += times * other.buckets_[i];
  sum_ += times * other.sum_;
}

LatencyCounts LatencyCounts::Since(const LatencyCounts& earlier) const {
  LatencyCounts recent;
  std::ranges::transform(buckets_, earlier.buckets_, recent.buckets_.begin(), std::minus());
  recent.sum_ = sum_ - earlier.sum_;
  return recent;
}

uint64_t LatencyCounts::Count() const {
  return std::accumulate(buckets_.begin(), buckets_.end(), uint64_t{0});
}

Duration LatencyCounts::Quantile(double fraction) const {
  if (Count() == 0) return {};
  double rank = fraction * static_cast<double>(Count());
  Duration lower{};
  for (size_t i = 0; i < kEdges.size(); lower = kEdges[i++]) {
    const auto here = static_cast<double>(buckets_[i]);
    if (here > 0 && rank <= here) {
      return lower + std::chrono::round<Duration>((kEdges[i] - lower) * (rank / here));
    }
    rank -= here;
  }
  return kEdges.back();
}

}  // namespace gimbal
