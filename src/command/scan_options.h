#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "command/request_parser.h"

namespace gimbal {

inline constexpr std::string_view kInvalidCursor = "ERR invalid cursor";

// What may follow the cursor of SCAN or HSCAN.
struct ScanOptions {
  std::string pattern = "*";
  std::optional<std::string> type;
  size_t count = 10;
};

// Returns the error, if there is one.
std::string_view ParseScanOptions(Args words, ScanOptions& options);

}  // namespace gimbal
