#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>
#include <utility>

#include "base/time.h"

namespace gimbal::sim {

// The only source of chance in a run. The standard distributions are avoided because their results
// differ from one library to another.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t Next() { return engine_(); }
  uint64_t Below(uint64_t bound) { return Next() % bound; }
  bool Chance(double probability) { return probability > 0 && Fraction() < probability; }

  // Both ends are included.
  int64_t Between(int64_t low, int64_t high) {
    return low + static_cast<int64_t>(Below(static_cast<uint64_t>(high - low) + 1));
  }
  Duration Between(Duration low, Duration high) {
    return Duration(Between(low.count(), high.count()));
  }

  // Each order of magnitude is as likely as the next.
  Duration Scale(Duration low, Duration high) {
    const double ratio = static_cast<double>(high.count()) / static_cast<double>(low.count());
    return std::chrono::duration_cast<Duration>(low * std::pow(ratio, Fraction()));
  }

  template <typename T>
  T OneOf(std::initializer_list<T> choices) {
    return Pick(choices);
  }
  template <typename Range>
  auto Pick(const Range& choices) {
    return *std::next(std::begin(choices), Below(std::size(choices)));
  }
  template <typename Range>
  void Shuffle(Range& items) {
    for (size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[Below(left)]);
    }
  }

 private:
  double Fraction() { return static_cast<double>(Next() >> 11) * 0x1p-53; }

  std::mt19937_64 engine_;
};

}  // namespace gimbal::sim
