#include "command/scan_options.h"

#include <algorithm>

#include "command/arguments.h"
#include "command/glob.h"

namespace gimbal {
namespace {

// Other requests wait while one scan runs, and this bounds its work.
constexpr size_t kScanKeysMax = 1000;

}  // namespace

std::string_view ParseScanOptions(Args words, ScanOptions& options) {
  for (size_t i = 0; i < words.size(); i += 2) {
    if (IsWord(words[i], "novalues")) {
      options.no_values = true;
      --i;
    } else if (IsWord(words[i], "noscores")) {
      options.no_scores = true;
      --i;
    } else if (i + 1 == words.size()) {
      return kSyntaxError;
    } else if (IsWord(words[i], "match")) {
      if (words[i + 1].size() > kPatternBytesMax) return kPatternTooLong;
      options.pattern = words[i + 1];
    } else if (IsWord(words[i], "type")) {
      options.type = words[i + 1];
    } else if (IsWord(words[i], "count")) {
      const std::optional<int64_t> count = ParseInteger(words[i + 1]);
      if (!count) return kNotAnInteger;
      if (*count < 1) return kSyntaxError;
      options.count = std::min<size_t>(*count, kScanKeysMax);
    } else {
      return kSyntaxError;
    }
  }
  return {};
}

}  // namespace gimbal
