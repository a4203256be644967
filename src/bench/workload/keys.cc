#include "bench/workload/keys.h"

#include <algorithm>
#include <charconv>
#include <vector>

#include "bench/workload/random.h"

namespace gimbal::bench {
namespace {

using Suffix = std::array<char, 4>;

// For each slot, a suffix that hashes to it.
std::vector<Suffix> FindSuffixes() {
  constexpr std::string_view kLetters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  std::vector<Suffix> suffixes(kSlotCount);
  Random random(0);
  for (size_t missing = kSlotCount; missing > 0;) {
    Suffix suffix;
    for (char& letter : suffix) letter = kLetters[random.Below(kLetters.size())];
    Suffix& entry = suffixes[SlotOfKey({suffix.data(), suffix.size()})];
    if (entry[0] != 0) continue;
    entry = suffix;
    --missing;
  }
  return suffixes;
}

uint64_t IdOf(SlotRange slots, uint64_t index) {
  return uint64_t{slots.first} << 50 | uint64_t{slots.last} << 36 | index;
}

}  // namespace

Slot Key::SlotOf(SlotRange slots, uint64_t index) {
  return static_cast<Slot>(slots.first + Random::Mix(IdOf(slots, index)) % slots.Size());
}

Key::Key(SlotRange slots, uint64_t index) : id_(IdOf(slots, index)), slot_(SlotOf(slots, index)) {
  static const std::vector<Suffix> kSuffixes = FindSuffixes();
  text_[0] = 'b';
  text_[1] = ':';
  for (size_t i = 0; i < 16; ++i) text_[2 + i] = "0123456789abcdef"[(id_ >> (60 - 4 * i)) & 15];
  // A CRC is linear: the key's is that of the text with zeros at its end, xor that of the suffix.
  const Suffix& suffix = kSuffixes[SlotOfKey(text()) ^ slot_];
  std::ranges::copy(suffix, text_.end() - suffix.size());
}

std::string Key::HashOf(size_t count) const {
  return std::string("{").append(ShortKeyOf(slot_)).append("}").append(std::to_string(id_ % count));
}

std::optional<uint64_t> Key::IdUnlessAbsent(std::string_view text) {
  uint64_t id = kRangeKeysMax;
  if (text.size() == sizeof text_) std::from_chars(&text[2], &text[18], id, 16);
  return id & kRangeKeysMax ? std::nullopt : std::optional(id);
}

}  // namespace gimbal::bench
