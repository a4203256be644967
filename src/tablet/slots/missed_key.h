#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "store/record/record.h"

namespace gimbal {

// A key that a command needed, and that has not arrived. Early in a move that is most keys, so one
// of an ordinary length is kept without an allocation.
class MissedKey {
 public:
  explicit MissedKey(const Key& key)
      : bytes_(key.bytes.begin(), key.bytes.end()), hash_(HashOf(key)), space_(key.space) {}

  Key key() const { return {{bytes_.data(), bytes_.size()}, space_}; }
  uint64_t hash() const { return hash_; }

 private:
  absl::InlinedVector<char, 56> bytes_;
  uint64_t hash_;
  KeySpace space_;
};

}  // namespace gimbal
