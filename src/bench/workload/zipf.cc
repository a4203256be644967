#include "bench/workload/zipf.h"

#include <algorithm>
#include <cmath>

namespace gimbal::bench {

Zipf::Zipf(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      area_first_(Area(1.5) - 1),
      area_last_(Area(static_cast<double>(count) + 0.5)) {}

uint64_t Zipf::Draw(Random& random) const {
  if (exponent_ == 0) return random.Below(count_);
  while (true) {
    const double area = std::lerp(area_first_, area_last_, random.Fraction());
    const double x = AreaInverse(area);
    const double rank = std::clamp(std::round(x), 1.0, static_cast<double>(count_));
    // Each rank's strip is a little larger than its weight; the excess, at its left, is drawn
    // again.
    if (x >= rank || area >= Area(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank) - 1;
    }
  }
}

double Zipf::Area(double x) const {
  const double rise = 1 - exponent_;
  return rise == 0 ? std::log(x) : std::expm1(rise * std::log(x)) / rise;
}

double Zipf::AreaInverse(double area) const {
  const double rise = 1 - exponent_;
  return std::exp(rise == 0 ? area : std::log1p(rise * area) / rise);
}

}  // namespace gimbal::bench
