#pragma once

// The byte encodings that heads and pages share. Reading is safe on any bytes: input that is cut
// short yields zeros or shorter strings.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace gimbal::collection {

// Seven bits a byte, lowest first. The top bit says that more follow.
inline void AppendVarint(uint64_t number, std::string& out) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<char>(number | 0x80));
  out.push_back(static_cast<char>(number));
}

inline uint64_t TakeVarint(std::string_view& in) {
  uint64_t number = 0;
  for (int shift = 0; !in.empty() && shift < 64; shift += 7) {
    const auto byte = static_cast<uint8_t>(in.front());
    in.remove_prefix(1);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return number;
}

inline std::string_view TakeBytes(size_t count, std::string_view& in) {
  const std::string_view bytes(in.data(), std::min(count, in.size()));
  in.remove_prefix(bytes.size());
  return bytes;
}

// Highest byte first, so that the bytes sort as the numbers do.
template <typename Number>
void AppendFixed(Number number, std::string& out) {
  char bytes[sizeof number];
  for (size_t i = 0; i < sizeof number; ++i) {
    bytes[i] = static_cast<char>(static_cast<uint64_t>(number) >> 8 * (sizeof number - 1 - i));
  }
  out.append(bytes, sizeof bytes);
}

template <typename Number>
Number TakeFixed(std::string_view& in) {
  if (in.size() < sizeof(Number)) return {};
  uint64_t number = 0;
#pragma GCC unroll 8
  for (size_t i = 0; i < sizeof(Number); ++i) number = number << 8 | static_cast<uint8_t>(in[i]);
  in.remove_prefix(sizeof(Number));
  return static_cast<Number>(number);
}

// A page, and a collection that has none, is a run of these. Each string follows its length.
struct Pair {
  std::string_view key;
  std::string_view value;
};

inline void AppendPair(const Pair& pair, std::string& out) {
  AppendVarint(pair.key.size(), out);
  out.append(pair.key);
  AppendVarint(pair.value.size(), out);
  out.append(pair.value);
}

inline Pair TakePair(std::string_view& in) {
  const std::string_view key = TakeBytes(TakeVarint(in), in);
  return {key, TakeBytes(TakeVarint(in), in)};
}

}  // namespace gimbal::collection
