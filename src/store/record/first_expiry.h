#pragma once

#include "store/record/encoding.h"
#include "store/record/page_key.h"
#include "store/record/record.h"

namespace gimbal {

// Whether it is a hash with deadlines of fields, and holds those fields itself. One with pages has
// a timer record instead.
inline bool HoldsExpiringFields(const Record& record) {
  return record.type == ValueType::kCollection && record.value.size() > 1 &&
         record.value[1] == kFieldDeadlinesFlag;
}

// When the record, or the first of the fields that it holds, expires; or 0.
inline WallMs FirstExpiryIn(const Record& record) {
  WallMs first = record.IsTombstone() ? 0 : record.expires_at;
  if (!HoldsExpiringFields(record)) [[likely]] {
    return first;
  }
  // They follow the kind, the flags and two deadlines.
  std::string_view fields = record.value;
  for (collection::TakeBytes(2 + 2 * sizeof first, fields); !fields.empty();) {
    std::string_view payload = collection::TakePair(fields).value;
    const auto deadline = static_cast<WallMs>(collection::TakeVarint(payload));
    if (deadline > 0 && (first == 0 || deadline < first)) first = deadline;
  }
  return first;
}

}  // namespace gimbal
