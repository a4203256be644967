#pragma once

#include <cstdint>

#include "bench/workload/random.h"

namespace gimbal::bench {

// Draws rank r, from 0, in proportion to (r + 1)^-exponent; an exponent of 0 is uniform. It uses
// Hörmann and Derflinger's rejection-inversion, which is exact and needs no table. Abseil's
// distribution takes only exponents above 1.
class Zipf {
 public:
  Zipf(uint64_t count, double exponent);

  uint64_t Draw(Random& random) const;

 private:
  // The integral of x^-exponent from 1, and its inverse.
  double Area(double x) const;
  double AreaInverse(double area) const;

  uint64_t count_;
  double exponent_;
  double area_first_;
  double area_last_;
};

}  // namespace gimbal::bench
