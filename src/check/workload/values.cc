#include "check/workload/values.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace gimbal::check {

std::string EncodeValue(ValueId id, uint32_t size) {
  std::string text = fmt::format("{}:{}:", id, size);
  for (uint32_t i = 0; i < size; ++i) text += static_cast<char>('a' + (id + i) % 23);
  return text;
}

std::optional<ValueId> DecodeValue(const RespValue& reply) {
  if (reply.type == RespValue::Type::kNil) return kAbsent;
  if (reply.type != RespValue::Type::kString) return std::nullopt;
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(absl::string_view(reply.text.data(), reply.text.size()), ':');
  ValueId id = 0;
  uint32_t size = 0;
  if (!absl::SimpleAtoi(fields.first, &id) || id == kAbsent) return std::nullopt;
  if (fields.first.size() == reply.text.size()) return id;
  if (!absl::SimpleAtoi(fields.second, &size) || size > reply.text.size()) return std::nullopt;
  return EncodeValue(id, size) == reply.text ? std::optional(id) : std::nullopt;
}

}  // namespace gimbal::check
