#pragma once

#include <tuple>

// Names the members of a struct that is sent or stored; see wire/codec.h. A field's number is its
// place in the list, so add new ones at the end, and put kRetired in the place of one that goes.
#define GIMBAL_FIELDS(...)                              \
  auto Fields() { return std::tie(__VA_ARGS__); }       \
  auto Fields() const { return std::tie(__VA_ARGS__); } \
  static constexpr const char* FieldNames() { return #__VA_ARGS__; }

// The same for a struct that is written without tags, and so can never change.
#define GIMBAL_FIXED_FIELDS(...) \
  GIMBAL_FIELDS(__VA_ARGS__)     \
  static constexpr bool kFixedLayout = true;

namespace gimbal {

struct RetiredField {};
inline constexpr RetiredField kRetired;

}  // namespace gimbal
