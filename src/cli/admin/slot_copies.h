#pragma once

// Compares the copies of one slot key by key, while clients write to it.

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/record/record.h"

namespace gimbal {

// One reading of each copy. They are read in turn, so a key that is written meanwhile differs.
class SlotCopies {
 public:
  explicit SlotCopies(size_t copies) : copies_(copies) {}

  // In any order. Of a key's records the latest counts.
  void Add(size_t copy, std::string_view run);

  struct Difference {
    // Nothing for a page of a large collection.
    std::optional<std::string> key;
    // For each copy; zero if it lacks the key.
    std::vector<Version> versions;
    // Of the key and of what each copy has. A write reaches every copy at once and has a new
    // version, so only a true difference has the same in a later reading.
    uint64_t fingerprint = 0;
  };
  // A key that has expired by `now` counts as absent, whether or not a copy still has it.
  std::vector<Difference> Differences(WallMs now) const;

 private:
  struct Held {
    Version version{};
    WallMs expires_at = 0;
    // Zero for a deletion.
    uint64_t digest = 0;
  };

  const size_t copies_;
  absl::flat_hash_map<std::pair<KeySpace, std::string>, std::vector<Held>> keys_;
};

}  // namespace gimbal
