#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace gimbal {

inline constexpr size_t kPatternBytesMax = 1024;
inline constexpr std::string_view kPatternTooLong = "ERR a pattern may have 1024 bytes";
inline constexpr std::string_view kPatternTooCostly = "ERR the pattern takes too long to match";

// Redis's patterns, over any bytes: * ? [abc] [^a-c] and \ to escape. The C library's fnmatch()
// stops at a zero byte, which binary keys have.
//
// A match can take (pattern x text) steps, and a shard that is silent for seconds is replaced. So a
// request has one matcher, which gives up when its steps are spent.
class GlobMatcher {
 public:
  bool Matches(std::string_view pattern, std::string_view text);
  // If so, its answers mean nothing.
  bool gave_up() const { return steps_ > steps_max_; }
  // An estimate.
  Duration work() const { return steps_ * kWorkPerStep; }

 private:
  // Each text brings enough for a plain search through it.
  static constexpr int64_t kStepsPerTextByte = 4;
  static constexpr Duration kWorkPerStep = 3ns;

  int64_t steps_ = 0;
  // Some tens of milliseconds.
  int64_t steps_max_ = 10'000'000;
};

}  // namespace gimbal
