#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string_view>

#include "store/record/record.h"

namespace gimbal {

// A key that a command needed, and that has not arrived. Early in a move that is most keys, so one
// of an ordinary length is kept without an allocation.
class MissedKey {
 public:
  explicit MissedKey(const Key& key)
      : bytes_(key.bytes.begin(), key.bytes.end()),
        hash_(HashOf(key)),
        key_size_(static_cast<uint32_t>(key.bytes.size())),
        space_(key.space) {}

  Key key() const { return {{bytes_.data(), key_size_}, space_}; }
  uint64_t hash() const { return hash_; }

  // See Transaction::NoteGoal(). Empty if there is none.
  std::string_view goal() const { return {bytes_.data() + key_size_, bytes_.size() - key_size_}; }
  void SetGoal(std::string_view goal) {
    bytes_.resize(key_size_);
    bytes_.insert(bytes_.end(), goal.begin(), goal.end());
  }

 private:
  // The key, and then the goal.
  absl::InlinedVector<char, 56> bytes_;
  uint64_t hash_;
  uint32_t key_size_;
  KeySpace space_;
};

}  // namespace gimbal
