#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "store/record/record.h"

namespace gimbal {

// Pulled records that are shown to the requests that waited for them, and then forgotten. Storing
// one is the largest cost of its miss, and most are not read again before the sweep brings
// them. A glimpse counts only where the copy itself has nothing, just as if it had been merged.
class Glimpses {
 public:
  // `record` is well-formed. `copy` is a Copy::id.
  void Add(uint64_t copy, uint64_t key_hash, std::string_view record) {
    offsets_[{copy, key_hash}] = records_.size();
    records_ += record;
  }

  std::optional<Record> Find(uint64_t copy, const Key& key) const {
    if (records_.empty()) return std::nullopt;
    const auto found = offsets_.find({copy, HashOf(key)});
    if (found == offsets_.end()) return std::nullopt;
    std::string_view bytes = std::string_view(records_).substr(found->second);
    const std::optional<Record> record = TakeRecord(bytes);
    return record->key == key ? record : std::nullopt;
  }

  size_t bytes() const { return records_.size(); }

  void Clear() {
    if (records_.empty()) return;
    records_.clear();
    if (records_.capacity() > kSpareBytes) records_.shrink_to_fit();
    offsets_.clear();
  }

 private:
  // A full batch of ordinary records.
  static constexpr size_t kSpareBytes = size_t{128} * 1024;

  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, size_t> offsets_;
  std::string records_;
};

}  // namespace gimbal
