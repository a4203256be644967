#pragma once

// The first words of errors. Any other is a script's own, and promises nothing.

#include <algorithm>
#include <array>
#include <string_view>

namespace gimbal {

// Clients act on these errors by themselves, for example by connecting to the address in a MOVED.
// So a script may not begin its own error with one.
inline constexpr std::array<std::string_view, 11> kClustersErrorCodes = {
    "MOVED",    "ASK",      "TRYAGAIN", "UNCERTAIN", "CLUSTERDOWN", "LOADING",
    "CONFLICT", "NOSCRIPT", "NOAUTH",   "LARGE",     "OOM"};

// These, too, tell a client that nothing was written.
inline constexpr std::array<std::string_view, 6> kRefusalCodes = {
    "ERR", "WRONGTYPE", "CROSSSLOT", "NOPERM", "EXECABORT", "WRONGPASS"};

// Whether that is its whole first word. For a reply in RESP, `code` begins with '-' too.
constexpr bool HasCode(std::string_view error, std::string_view code) {
  return error.starts_with(code) &&
         (error.size() == code.size() || error[code.size()] == ' ' || error[code.size()] == '\r');
}

// For the error of a script, without its '-'.
constexpr bool IsAScriptsOwn(std::string_view error) {
  const auto is_its_code = [&](std::string_view code) { return HasCode(error, code); };
  return std::ranges::none_of(kClustersErrorCodes, is_its_code) &&
         std::ranges::none_of(kRefusalCodes, is_its_code);
}

}  // namespace gimbal
