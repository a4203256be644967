#pragma once

// Reading arguments as Redis does, and the errors that many commands share.

#include <absl/strings/match.h>

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

#include "command/reply.h"

namespace gimbal {

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kNotAnInteger = "ERR value is not an integer or out of range";
inline constexpr std::string_view kValueTooLarge = "ERR value is too large: the limit is 1 MiB";
inline constexpr std::string_view kWrongType =
    "WRONGTYPE Operation against a key holding the wrong kind of value";
inline constexpr std::string_view kCrossSlot =
    "CROSSSLOT Keys in request don't hash to the same slot";

inline bool IsWord(std::string_view argument, std::string_view word) {
  return argument.size() == word.size() &&
         absl::EqualsIgnoreCase({argument.data(), argument.size()}, {word.data(), word.size()});
}

// Accepts only the way that the number would be printed: no spaces, plus sign or leading zeros.
template <typename Integer = int64_t>
std::optional<Integer> ParseInteger(std::string_view text) {
  if ((text.size() > 1 && text.starts_with('0')) || text.starts_with("-0")) return std::nullopt;
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return value;
}

// Writes the error if there is no result.
std::optional<int64_t> IntegerArgument(std::string_view text, Reply& reply);

void ReplyWrongArity(std::string_view command, Reply& reply);

// As much of a client's argument as an error message may repeat.
std::string_view Excerpt(std::string_view argument, size_t bytes_max = 128);

}  // namespace gimbal
