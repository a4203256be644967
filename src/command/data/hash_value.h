#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/keyed_hash.h"
#include "base/time.h"
#include "tablet/work_meter.h"

namespace gimbal {

// A hash is one record, so it has one version and moves as one. Its value is its fields in the
// order they were added, each name and value preceded by its length. This is a view of those
// bytes and of the arguments given to Set(), which must outlive it.
//
// It charges the meter as it goes, so a run that has too small a budget is stopped early.
class HashValue {
 public:
  struct Field {
    std::string_view name;
    std::string_view value;
  };
  using Fields = absl::InlinedVector<Field, 32>;

  HashValue(std::string_view encoded, WorkMeter& meter);

  // If the caller will name many fields, this finds them all in one pass. They are every `stride`th
  // of the `words`. The index has only those, since one of all a large hash's fields is far slower.
  void ExpectLookups(std::span<const std::string_view> words, size_t stride, WorkMeter& meter);
  size_t IndexSize() const { return index_ ? index_->size() : 0; }

  const Fields& fields() const { return fields_; }
  std::optional<std::string_view> Find(std::string_view name) const;
  // Returns whether the field is new.
  bool Set(std::string_view name, std::string_view value);

  std::string Encode() const;
  bool NamesAFieldTwice() const;
  // For one who wants a single field: it stops there, and allocates nothing.
  static std::optional<std::string_view> FindIn(std::string_view encoded, std::string_view name,
                                                WorkMeter& meter);
  static void AppendField(const Field& field, std::string& out);

 private:
  // fields_.size() if it is absent.
  size_t PositionOf(std::string_view name) const;

  Fields fields_;
  std::optional<absl::flat_hash_map<std::string_view, size_t, KeyedHash>> index_;
};

}  // namespace gimbal
