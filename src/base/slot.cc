#include "base/slot.h"

#include <array>
#include <vector>

namespace gimbal {
namespace {

constexpr uint16_t kXmodemPolynomial = 0x1021;

// Row n is the CRC of a byte followed by n zero bytes. Eight lookups then need not wait for each
// other, as they do when the CRC is taken a byte at a time.
constexpr auto kCrcTables = [] {
  std::array<std::array<uint16_t, 256>, 8> tables{};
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
  const std::string_view hashed = HashedPart(key);
  const auto* at = reinterpret_cast<const uint8_t*>(hashed.data());
  const uint8_t* const end = at + hashed.size();
  const auto& rows = kCrcTables;
  unsigned crc = 0;
  for (; end - at >= 8; at += 8) {
    crc = rows[7][at[0] ^ (crc >> 8)] ^ rows[6][at[1] ^ (crc & 0xff)] ^ rows[5][at[2]] ^
          rows[4][at[3]] ^ rows[3][at[4]] ^ rows[2][at[5]] ^ rows[1][at[6]] ^ rows[0][at[7]];
  }
  for (; end - at >= 2; at += 2) crc = rows[1][at[0] ^ (crc >> 8)] ^ rows[0][at[1] ^ (crc & 0xff)];
  if (at != end) crc = ((crc << 8) & 0xffff) ^ rows[0][*at ^ (crc >> 8)];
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
