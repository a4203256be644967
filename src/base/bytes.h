#pragma once

#include <cstddef>

namespace gimbal {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;

inline constexpr size_t kPageBytes = 4 * kKiB;
inline constexpr size_t kHugePageBytes = 2 * kMiB;

constexpr size_t RoundUp(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

}  // namespace gimbal
