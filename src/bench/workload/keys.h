#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/slot.h"

namespace gimbal::bench {

// Indexes from here up name keys that are never written.
inline constexpr uint64_t kRangeKeysMax = uint64_t{1} << 35;

// The key with some index in a range of slots. It ends in four letters that steer it to its slot:
// a hash tag would do that too, but real keys have none, and servers might treat them specially.
class Key {
 public:
  Key() = default;
  Key(SlotRange slots, uint64_t index);

  // The same as slot(), without the cost of making the text.
  static Slot SlotOf(SlotRange slots, uint64_t index);
  // The id() of the key with this text, if it is one that gets written.
  static std::optional<uint64_t> IdUnlessAbsent(std::string_view text);

  std::string_view text() const { return {text_.data(), text_.size()}; }
  Slot slot() const { return slot_; }
  // The one of `count` hashes of its slot that holds it as a field.
  std::string HashOf(size_t count) const;
  // Different for every key.
  uint64_t id() const { return id_; }

 private:
  uint64_t id_ = 0;
  std::array<char, 22> text_{};
  Slot slot_ = 0;
};

}  // namespace gimbal::bench
