#pragma once

// The kinds of value that wire/codec.h can encode.

#include <protozero/varint.hpp>

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/fields.h"
#include "base/time.h"

namespace gimbal::codec {

template <typename T>
concept Plain = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> ||
                std::is_same_v<T, Instant>;

template <typename T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

template <typename T>
concept Struct = requires(T value) { value.Fields(); };

template <typename T>
concept FixedStruct = Struct<T> && T::kFixedLayout;

template <typename T>
concept TaggedStruct = Struct<T> && !FixedStruct<T>;

template <typename T>
concept Choice = requires(T value) { value.valueless_by_exception(); };

// Only as a field of a tagged struct.
template <typename T>
concept Optional = requires(T value) { value.has_value(); };

template <typename T>
concept Retired = std::is_same_v<std::remove_const_t<T>, RetiredField>;

template <typename T>
concept List = !Text<T> && requires(T value) { value.begin(); };

// In a tagged struct such a list is one field. Any other repeats its field for each element.
template <typename T>
concept PackedList =
    List<T> && (Plain<typename T::value_type> || FixedStruct<typename T::value_type>);

// The number that stands for the value in a tagged struct. A field may be widened, but must keep
// its sign.
template <Plain T>
uint64_t ToVarint(T value) {
  if constexpr (std::is_same_v<T, Instant>) {
    return ToVarint(value.time_since_epoch());
  } else if constexpr (std::is_same_v<T, Duration>) {
    return ToVarint(value.count());
  } else if constexpr (std::is_enum_v<T>) {
    return ToVarint(static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    return std::bit_cast<uint64_t>(double{value});
  } else if constexpr (std::is_signed_v<T>) {
    return protozero::encode_zigzag64(value);
  } else {
    return value;
  }
}

// False if the number does not fit.
template <Plain T>
[[nodiscard]] bool FromVarint(uint64_t varint, T& value) {
  if constexpr (std::is_same_v<T, Instant> || std::is_same_v<T, Duration>) {
    value = T{Duration{protozero::decode_zigzag64(varint)}};
  } else if constexpr (std::is_floating_point_v<T>) {
    value = std::bit_cast<double>(varint);
  } else if constexpr (std::is_signed_v<T>) {
    value = static_cast<T>(protozero::decode_zigzag64(varint));
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    if (!FromVarint(varint, number)) return false;
    value = T{number};
  } else {
    value = static_cast<T>(varint);
  }
  return ToVarint(value) == varint;
}

}  // namespace gimbal::codec
