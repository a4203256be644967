#pragma once

#include <tuple>

// Names the members of a struct that travel between processes, in wire order; see wire/codec.h.
#define GIMBAL_FIELDS(...)                              \
  auto Fields() { return std::tie(__VA_ARGS__); }       \
  auto Fields() const { return std::tie(__VA_ARGS__); } \
  static constexpr const char* FieldNames() { return #__VA_ARGS__; }
