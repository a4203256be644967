#include "base/slot.h"

#include <array>
#include <vector>

namespace gimbal {
namespace {

constexpr uint16_t kXmodemPolynomial = 0x1021;

// Row n is the CRC of a byte followed by n zero bytes. Four lookups then need not wait for each
// other, as they do when the CRC is taken a byte at a time.
constexpr auto kCrcTables = [] {
  std::array<std::array<uint16_t, 256>, 4> tables{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    unsigned crc = byte << 8;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) ? kXmodemPolynomial : 0);
      table[byte] = static_cast<uint16_t>(crc);
    }
  }
  return tables;
}();

std::string_view HashedPart(std::string_view key) {
  const size_t open = key.find('{');
  if (open == std::string_view::npos) return key;
  const size_t close = key.find('}', open);
  if (close == std::string_view::npos || close == open + 1) return key;
  return key.substr(open + 1, close - open - 1);
}

}  // namespace

Slot SlotOfKey(std::string_view key) {
  std::string_view rest = HashedPart(key);
  const auto byte = [&](size_t i) { return static_cast<uint8_t>(rest[i]); };
  uint16_t crc = 0;
  for (; rest.size() >= 4; rest.remove_prefix(4)) {
    crc = kCrcTables[3][byte(0) ^ (crc >> 8)] ^ kCrcTables[2][byte(1) ^ (crc & 0xff)] ^
          kCrcTables[1][byte(2)] ^ kCrcTables[0][byte(3)];
  }
  for (; !rest.empty(); rest.remove_prefix(1)) {
    crc = static_cast<uint16_t>(crc << 8) ^ kCrcTables[0][byte(0) ^ (crc >> 8)];
  }
  return crc % kSlotCount;
}

const std::string& ShortKeyOf(Slot slot) {
  static const std::vector<std::string> kKeys = [] {
    std::vector<std::string> keys(kSlotCount);
    for (size_t number = 0, found = 0; found < kSlotCount; ++number) {
      std::string key = std::to_string(number);
      std::string& known = keys[SlotOfKey(key)];
      if (!known.empty()) continue;
      known = std::move(key);
      ++found;
    }
    return keys;
  }();
  return kKeys[slot];
}

}  // namespace gimbal
