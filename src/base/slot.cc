#include "base/slot.h"

#include <array>

namespace gimbal {
namespace {

constexpr uint16_t kXmodemPolynomial = 0x1021;

constexpr std::array<uint16_t, 256> kCrcTable = [] {
  std::array<uint16_t, 256> table{};
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    unsigned crc = byte << 8;
    for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) ? kXmodemPolynomial : 0);
    table[byte] = static_cast<uint16_t>(crc);
  }
  return table;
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
  uint16_t crc = 0;
  for (const unsigned char byte : HashedPart(key)) {
    crc = static_cast<uint16_t>(crc << 8) ^ kCrcTable[(crc >> 8) ^ byte];
  }
  return crc % kSlotCount;
}

}  // namespace gimbal
