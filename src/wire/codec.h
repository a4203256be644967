#pragma once

// The binary encoding of everything that travels between processes: fixed-width little-endian
// numbers, length-prefixed strings and lists, structs as their GIMBAL_FIELDS in order, and variants
// as a tag and the value. Decoded string_views point into the input. A struct with a Valid() method
// is checked as it is decoded.
//
// A struct that ends a message or a stored value may say, as kFieldsAdded, how many of its last
// fields the previous format lacks. They keep their defaults if the input ends before them.

#include <bit>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/time.h"

namespace gimbal {

static_assert(std::endian::native == std::endian::little);

namespace codec {

template <typename T>
concept Plain = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> ||
                std::is_same_v<T, Instant>;

template <typename T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

template <typename T>
concept Struct = requires(T value) { value.Fields(); };

template <typename T>
concept Choice = requires(T value) { value.valueless_by_exception(); };

// How many of its fields no input may lack.
template <Struct T>
constexpr size_t CountRequiredFields() {
  constexpr size_t kAll = std::tuple_size_v<decltype(std::declval<T&>().Fields())>;
  if constexpr (requires { T::kFieldsAdded; }) return kAll - T::kFieldsAdded;
  return kAll;
}

}  // namespace codec

template <typename T>
void Encode(const T& value, std::string& out) {
  if constexpr (codec::Plain<T>) {
    out.append(reinterpret_cast<const char*>(&value), sizeof value);
  } else if constexpr (codec::Struct<T>) {
    std::apply([&](const auto&... field) { (Encode(field, out), ...); }, value.Fields());
  } else if constexpr (codec::Choice<T>) {
    Encode(static_cast<uint8_t>(value.index()), out);
    std::visit([&](const auto& chosen) { Encode(chosen, out); }, value);
  } else {
    Encode(static_cast<uint32_t>(value.size()), out);
    if constexpr (codec::Text<T>) {
      out.append(value);
    } else {
      for (const auto& element : value) Encode(element, out);
    }
  }
}

// How many bytes Encode() would append.
template <typename T>
size_t EncodedBytes(const T& value) {
  if constexpr (codec::Plain<T>) {
    return sizeof value;
  } else if constexpr (codec::Struct<T>) {
    return std::apply([](const auto&... field) { return (EncodedBytes(field) + ... + 0); },
                      value.Fields());
  } else if constexpr (codec::Choice<T>) {
    return 1 + std::visit([](const auto& chosen) { return EncodedBytes(chosen); }, value);
  } else if constexpr (codec::Text<T>) {
    return sizeof(uint32_t) + value.size();
  } else {
    size_t bytes = sizeof(uint32_t);
    for (const auto& element : value) bytes += EncodedBytes(element);
    return bytes;
  }
}

// Takes one value off the front of `in`. Safe on any bytes; memory stays in proportion to them.
template <typename T>
[[nodiscard]] bool Decode(std::string_view& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!Decode(in, byte)) return false;
    value = byte != 0;
  } else if constexpr (codec::Plain<T>) {
    if (in.size() < sizeof value) return false;
    std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
    in.remove_prefix(sizeof value);
  } else if constexpr (codec::Struct<T>) {
    size_t index = 0;
    const auto take = [&](auto& field) {
      return (index++ >= codec::CountRequiredFields<T>() && in.empty()) || Decode(in, field);
    };
    if (!std::apply([&](auto&... field) { return (take(field) && ...); }, value.Fields())) {
      return false;
    }
    if constexpr (requires { value.Valid(); }) return value.Valid();
  } else if constexpr (codec::Choice<T>) {
    uint8_t tag = 0;
    return Decode(in, tag) && [&]<size_t... Tag>(std::index_sequence<Tag...>) {
      return ((tag == Tag && Decode(in, value.template emplace<Tag>())) || ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else {
    uint32_t size = 0;
    if (!Decode(in, size) || size > in.size()) return false;
    if constexpr (codec::Text<T>) {
      value = in.substr(0, size);
      in.remove_prefix(size);
    } else {
      value.clear();
      for (uint32_t i = 0; i < size; ++i) {
        if (!Decode(in, value.emplace_back())) return false;
      }
    }
  }
  return true;
}

}  // namespace gimbal
