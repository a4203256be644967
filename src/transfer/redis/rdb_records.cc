#include "transfer/redis/rdb_records.h"

#include "command/collection/collection.h"

namespace gimbal::transfer {

// Servers store such a record as it is, which is much cheaper than building it from a part.
bool RecordMaker::EncodeAsPlainHash(const rdb::Value& value) {
  if (value.kind != collection::Kind::kHash) return false;
  plain_hash_.clear();
  return std::ranges::all_of(value.elements, [&](const collection::Element& field) {
    collection::AppendPair({field.name, field.value}, plain_hash_);
    return field.order == 0 && plain_hash_.size() <= collection::Collection::kFlatBytesMax;
  });
}

void RecordMaker::Make(std::string_view key, const rdb::Value& value, WallMs deadline, WallMs ahead,
                       collection::PartWriter::Output output) {
  if (!value.kind) return output({.key = {key}, .value = value.string, .expires_at = deadline});
  // Old versions could save empty keys, and Redis drops them.
  if (value.elements.empty()) return;
  if (EncodeAsPlainHash(value)) {
    return output(
        {.key = {key}, .value = plain_hash_, .type = ValueType::kHash, .expires_at = deadline});
  }
  collection::PartWriter writer({key}, *value.kind, Version{}, deadline, output);
  collection::ElementSorter sorter(*value.kind);
  for (collection::Element element : value.elements) {
    if (value.kind == collection::Kind::kHash) {
      element.order = std::min(Shifted(static_cast<WallMs>(element.order), ahead),
                               collection::kFieldDeadlineMax);
    }
    sorter.Add(element);
  }
  sorter.MoveTo(writer);
  writer.Finish();
}

}  // namespace gimbal::transfer
