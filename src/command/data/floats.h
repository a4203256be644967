#pragma once

// These use long doubles and the C library's conversions, because clients expect exactly Redis's
// digits.

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "command/reply.h"

namespace gimbal {

inline constexpr std::string_view kNotAFloat = "ERR value is not a valid float";

std::optional<long double> ParseFloat(std::string_view text, WorkMeter& meter);

// Returns the sum's digits, or writes an error and returns nothing.
std::optional<std::string> AddFloatsOrRefuse(long double value, long double increment,
                                             WorkMeter& meter, Reply& reply);

// The score of a member of a sorted set. It is never NaN.
std::optional<double> ParseScore(std::string_view text, WorkMeter& meter);
// The end of a range of scores. It may also be empty, begin with spaces, or be out of range.
std::optional<double> ParseScoreBound(std::string_view text, WorkMeter& meter);

class ScoreDigits {
 public:
  ScoreDigits(double score, WorkMeter& meter);

  std::string_view view() const { return {digits_.data(), size_}; }

 private:
  std::array<char, 32> digits_;
  size_t size_;
};

}  // namespace gimbal
