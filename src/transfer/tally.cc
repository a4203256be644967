#include "transfer/tally.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "command/collection/parts.h"

namespace gimbal::transfer {

void Tally::Count(const Record& record) {
  if (collection::TagIn(record)) return;
  records += collection::IsLastPartOrWhole(record) ? 1 : 0;
  bytes += record.key.bytes.size() + record.value.size();
}

void Tally::LeaveOut(std::string_view key, std::string_view what) {
  constexpr size_t kExamplesMax = 10;
  constexpr size_t kShownKeyBytesMax = 200;
  if (++left_out > kExamplesMax) return;
  const std::string shown(key.substr(0, kShownKeyBytesMax));
  left_out_examples.push_back(fmt::format("'{}' is {}", absl::Utf8SafeCHexEscape(shown), what));
}

}  // namespace gimbal::transfer
