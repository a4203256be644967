#include "command/rdb/input.h"

#include <liblzf/lzf.h>

#include <charconv>

namespace gimbal::rdb {

char* Scratch::Allocate(size_t bytes) {
  meter_.Charge(static_cast<int64_t>(bytes) * 2ns);
  return static_cast<char*>(arena_.allocate(bytes, 1));
}

std::string_view Scratch::DigitsOf(int64_t number) {
  constexpr size_t kDigitsMax = 20;
  char* digits = Allocate(kDigitsMax);
  return {digits, std::to_chars(digits, digits + kDigitsMax, number).ptr};
}

uint64_t Input::BigEndian(size_t bytes) {
  uint64_t number = 0;
  for (const uint8_t byte : Bytes(bytes)) number = number << 8 | byte;
  return number;
}

uint64_t Input::LittleEndian(size_t bytes) {
  return __builtin_bswap64(BigEndian(bytes)) >> (64 - 8 * bytes);
}

int64_t Input::Signed(size_t bytes) {
  return static_cast<int64_t>(__builtin_bswap64(BigEndian(bytes))) >> (64 - 8 * bytes);
}

uint64_t Input::LengthFrom(uint8_t first) {
  if (first < 0x40) return first;
  if (first < 0x80) return (first & 0x3fU) << 8 | Byte();
  Require(first <= 0x81, "a length is malformed");
  return BigEndian(first == 0x80 ? 4 : 8);
}

void Input::SkipLengths(int count) {
  for (; count > 0; --count) Length();
}

std::string_view Input::String() {
  constexpr uint8_t kOneByteInteger = 0xc0;
  constexpr uint8_t kCompressed = 0xc3;
  const uint8_t first = Byte();
  if (first < kOneByteInteger || first > kCompressed) return Bytes(LengthFrom(first));
  if (first == kCompressed) return Decompress();
  return scratch_.DigitsOf(Signed(size_t{1} << (first - kOneByteInteger)));
}

std::string_view Input::Decompress() {
  // Three bytes of LZF stand for 264 at most, so a false size cannot take much memory.
  constexpr uint64_t kGrowthMax = 88;
  constexpr std::string_view kDamaged = "a compressed string is damaged";
  const uint64_t packed_size = Length();
  const uint64_t size = Length();
  const std::string_view packed = Bytes(packed_size);
  Require(size > 0 && size <= packed.size() * kGrowthMax, kDamaged);
  Require(size <= UINT32_MAX && packed_size <= UINT32_MAX, kDamaged);
  if (!ok() || skims()) return {};
  char* plain = scratch_.Allocate(size);
  Require(lzf_decompress(packed.data(), packed.size(), plain, size) == size, kDamaged);
  return {plain, ok() ? size : 0};
}

}  // namespace gimbal::rdb
