#pragma once

// The binary encoding of everything that is sent between processes or stored.
//
// A struct with GIMBAL_FIELDS is tagged: its length, and then its fields in the wire format of
// Protocol Buffers. A reader skips the fields that it does not know, and those that the writer did
// not know keep their defaults. So such a struct can grow, wherever it stands.
//
// Everything else has a fixed layout: little-endian numbers, strings and lists after a 32-bit
// count, variants as a byte and the value, and structs with GIMBAL_FIXED_FIELDS as their fields in
// order. That is for log entries, bulk data, ids, and what every format must be able to read.
//
// Decoded string_views point into the input. A struct with a Valid() method is checked as it is
// decoded.

#include <protozero/buffer_string.hpp>
#include <protozero/pbf_reader.hpp>

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <variant>

#include "wire/codec_kinds.h"

namespace gimbal {

static_assert(std::endian::native == std::endian::little);

// Takes one value off the front of `in`. Safe on any bytes; memory stays in proportion to them.
// `value` must be as it was constructed.
template <typename T>
[[nodiscard]] bool Decode(std::string_view& in, T& value);

namespace codec {

using WireType = protozero::pbf_wire_type;

// Stands in for the output, to measure it.
struct ByteCount {
  size_t bytes = 0;
};

inline void PutBytes(std::string_view bytes, std::string& out) { out.append(bytes); }
inline void PutBytes(std::string_view bytes, ByteCount& out) { out.bytes += bytes.size(); }

inline void PutVarint(uint64_t number, std::string& out) {
  protozero::add_varint_to_buffer(&out, number);
}
inline void PutVarint(uint64_t number, ByteCount& out) {
  out.bytes += protozero::length_of_varint(number);
}

template <typename Out>
void PutTag(uint32_t field, WireType type, Out& out) {
  PutVarint(field << 3 | static_cast<uint32_t>(type), out);
}

template <typename T, typename Out>
void Put(const T& value, Out& out);
template <typename T, typename Out>
void PutField(uint32_t field, const T& value, Out& out);

// What follows the length of a field that is not a number.
template <typename T, typename Out>
void PutContents(const T& value, Out& out) {
  if constexpr (Text<T>) {
    PutBytes(value, out);
  } else if constexpr (TaggedStruct<T>) {
    uint32_t field = 0;
    std::apply([&](const auto&... each) { (PutField(++field, each, out), ...); }, value.Fields());
  } else if constexpr (List<T>) {
    static_assert(PackedList<T>, "put the inner list in a struct");
    for (const auto& element : value) {
      if constexpr (Plain<typename T::value_type>) {
        PutVarint(ToVarint(element), out);
      } else {
        Put(element, out);
      }
    }
  } else {
    Put(value, out);
  }
}

template <typename T, typename Out>
void PutDelimited(const T& value, Out& out) {
  ByteCount contents;
  PutContents(value, contents);
  PutVarint(contents.bytes, out);
  if constexpr (std::is_same_v<Out, ByteCount>) {
    out.bytes += contents.bytes;
  } else {
    PutContents(value, out);
  }
}

template <typename T, typename Out>
void PutOccurrence(uint32_t field, const T& value, Out& out) {
  if constexpr (Plain<T>) {
    PutTag(field, WireType::varint, out);
    PutVarint(ToVarint(value), out);
  } else {
    PutTag(field, WireType::length_delimited, out);
    PutDelimited(value, out);
  }
}

template <typename T, typename Out>
void PutField(uint32_t field, const T& value, Out& out) {
  if constexpr (Optional<T>) {
    if (value) PutOccurrence(field, *value, out);
  } else if constexpr (PackedList<T>) {
    if (!value.empty()) PutOccurrence(field, value, out);
  } else if constexpr (List<T>) {
    for (const auto& element : value) PutOccurrence(field, element, out);
  } else if constexpr (!Retired<T>) {
    PutOccurrence(field, value, out);
  }
}

template <typename T, typename Out>
void Put(const T& value, Out& out) {
  if constexpr (Plain<T>) {
    PutBytes({reinterpret_cast<const char*>(&value), sizeof value}, out);
  } else if constexpr (TaggedStruct<T>) {
    PutDelimited(value, out);
  } else if constexpr (FixedStruct<T>) {
    std::apply([&](const auto&... field) { (Put(field, out), ...); }, value.Fields());
  } else if constexpr (Choice<T>) {
    Put(static_cast<uint8_t>(value.index()), out);
    std::visit([&](const auto& chosen) { Put(chosen, out); }, value);
  } else {
    Put(static_cast<uint32_t>(value.size()), out);
    if constexpr (Text<T>) {
      PutBytes(value, out);
    } else {
      for (const auto& element : value) Put(element, out);
    }
  }
}

// This and the other Take functions throw protozero::exception if the bytes are malformed.
inline uint64_t TakeVarint(std::string_view& in) {
  const char* next = in.data();
  const uint64_t number = protozero::decode_varint(&next, in.data() + in.size());
  in.remove_prefix(next - in.data());
  return number;
}

template <typename T>
bool IsValid(const T& value) {
  if constexpr (requires { value.Valid(); }) return value.Valid();
  return true;
}

// For a field that was left out.
template <typename T>
bool IsValidByDefault(const T& value) {
  if constexpr (Struct<T>) {
    const auto all = [](const auto&... field) { return (IsValidByDefault(field) && ...); };
    return std::apply(all, value.Fields()) && IsValid(value);
  }
  return true;
}

template <typename T>
bool TakeField(protozero::pbf_reader& reader, T& value);

template <TaggedStruct T, size_t... Index>
bool TakeFields(std::string_view in, T& value, std::index_sequence<Index...> /*of_each*/) {
  static_assert(sizeof...(Index) <= 64);
  const auto fields = value.Fields();
  uint64_t seen = 0;
  for (protozero::pbf_reader reader(in.data(), in.size()); reader.next();) {
    const size_t index = reader.tag() - 1;
    if (index >= sizeof...(Index)) {
      reader.skip();
      continue;
    }
    if (!((index == Index && TakeField(reader, std::get<Index>(fields))) || ...)) return false;
    seen |= uint64_t{1} << index;
  }
  return (((seen >> Index & 1) != 0 || IsValidByDefault(std::get<Index>(fields))) && ...) &&
         IsValid(value);
}

template <typename T>
bool TakeContents(std::string_view in, T& value) {
  if constexpr (Text<T>) {
    value = in;
  } else if constexpr (TaggedStruct<T>) {
    return TakeFields(in, value,
                      std::make_index_sequence<std::tuple_size_v<decltype(value.Fields())>>());
  } else if constexpr (List<T>) {
    for (value.clear(); !in.empty();) {
      if constexpr (Plain<typename T::value_type>) {
        if (!FromVarint(TakeVarint(in), value.emplace_back())) return false;
      } else {
        if (!Decode(in, value.emplace_back())) return false;
      }
    }
  } else {
    return Decode(in, value) && in.empty();
  }
  return true;
}

template <typename T>
bool TakeField(protozero::pbf_reader& reader, T& value) {
  if constexpr (Retired<T>) {
    reader.skip();
    return true;
  } else if constexpr (Optional<T>) {
    return TakeField(reader, value.emplace());
  } else if constexpr (List<T> && !PackedList<T>) {
    return TakeField(reader, value.emplace_back());
  } else if constexpr (Plain<T>) {
    return reader.wire_type() == WireType::varint && FromVarint(reader.get_uint64(), value);
  } else {
    if (reader.wire_type() != WireType::length_delimited) return false;
    const protozero::data_view contents = reader.get_view();
    return TakeContents({contents.data(), contents.size()}, value);
  }
}

template <TaggedStruct T>
bool DecodeTagged(std::string_view& in, T& value) try {
  const uint64_t size = TakeVarint(in);
  if (size > in.size()) return false;
  const std::string_view contents = in.substr(0, size);
  in.remove_prefix(size);
  return TakeContents(contents, value);
} catch (const protozero::exception&) {
  return false;
}

}  // namespace codec

template <typename T>
void Encode(const T& value, std::string& out) {
  codec::Put(value, out);
}

// How many bytes Encode() would append.
template <typename T>
size_t EncodedBytes(const T& value) {
  codec::ByteCount count;
  codec::Put(value, count);
  return count.bytes;
}

template <typename T>
bool Decode(std::string_view& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!Decode(in, byte)) return false;
    value = byte != 0;
  } else if constexpr (codec::Plain<T>) {
    if (in.size() < sizeof value) return false;
    std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
    in.remove_prefix(sizeof value);
  } else if constexpr (codec::TaggedStruct<T>) {
    return codec::DecodeTagged(in, value);
  } else if constexpr (codec::FixedStruct<T>) {
    return std::apply([&](auto&... field) { return (Decode(in, field) && ...); }, value.Fields()) &&
           codec::IsValid(value);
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
