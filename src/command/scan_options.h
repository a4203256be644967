#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "command/request_parser.h"

namespace gimbal {

inline constexpr std::string_view kInvalidCursor = "ERR invalid cursor";
inline constexpr std::string_view kNoValuesIsForHashes =
    "ERR NOVALUES option can only be used in HSCAN";

// What may follow the cursor of SCAN, or of a scan of one collection.
struct ScanOptions {
  std::string pattern = "*";
  std::optional<std::string> type;
  size_t count = 10;
  bool no_values = false;
  bool no_scores = false;
};

// Returns the error, if there is one.
std::string_view ParseScanOptions(Args words, ScanOptions& options);

}  // namespace gimbal
