#pragma once

// Long doubles and the C library's conversions, because clients expect Redis's very digits.

#include <optional>
#include <string>
#include <string_view>

#include "command/reply.h"

namespace gimbal {

inline constexpr std::string_view kNotAFloat = "ERR value is not a valid float";

std::optional<long double> ParseFloat(std::string_view text, WorkMeter& meter);

// The sum's digits, or nothing and an error.
std::optional<std::string> AddFloatsOrRefuse(long double value, long double increment,
                                             WorkMeter& meter, Reply& reply);

}  // namespace gimbal
