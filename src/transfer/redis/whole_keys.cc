#include "transfer/redis/whole_keys.h"

#include "command/collection/bitmap.h"

namespace gimbal::transfer {

absl::Status WholeKeys::Add(const Record& record) {
  tally().Count(record);
  const std::string_view key = record.key.bytes;
  std::optional<collection::Head> head = collection::HeadOf(record);
  if (!head) return on_key_(key, {.string = record.value}, record.expires_at);

  std::string joined;
  if (head->part.IsOneOfSeveral()) {
    const auto begun = begun_.try_emplace(std::string(key)).first;
    if (!head->part.has_earlier) begun->second.clear();
    begun->second += head->elements;
    if (head->part.has_later) return absl::OkStatus();
    joined = std::move(begun_.extract(begun).mapped());
    head->elements = joined;
  }
  value_.kind = head->kind;
  value_.elements.clear();
  while (!head->elements.empty()) {
    value_.elements.push_back(collection::TakeElement(head->layout(), head->elements));
  }
  if (value_.elements.empty()) return absl::OkStatus();  // All its fields have expired.
  if (head->kind != collection::Kind::kChunks) return on_key_(key, value_, head->deadline);
  return on_key_(key, {.string = collection::JoinChunks(value_.elements)}, head->deadline);
}

}  // namespace gimbal::transfer
