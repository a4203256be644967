#include "transfer/tally.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

constexpr size_t kExamplesMax = 10;

}  // namespace

void Tally::Count(const Record& record) {
  const bool may_be_a_part = record.type == ValueType::kCollection;
  if (may_be_a_part && collection::TagIn(record)) return;
  records += !may_be_a_part || collection::IsLastPartOrWhole(record) ? 1 : 0;
  bytes += record.key.bytes.size() + record.value.size();
}

void Tally::Add(const Tally& later) {
  records += later.records;
  bytes += later.bytes;
  left_out += later.left_out;
  in_other_databases += later.in_other_databases;
  for (const std::string& example : later.left_out_examples) {
    if (left_out_examples.size() < kExamplesMax) left_out_examples.push_back(example);
  }
}

void Tally::LeaveOut(std::string_view key, std::string_view what) {
  constexpr size_t kShownKeyBytesMax = 200;
  if (++left_out > kExamplesMax) return;
  const std::string shown(key.substr(0, kShownKeyBytesMax));
  left_out_examples.push_back(fmt::format("'{}' is {}", absl::Utf8SafeCHexEscape(shown), what));
}

}  // namespace gimbal::transfer
