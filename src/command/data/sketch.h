#pragma once

// A HyperLogLog sketch, in the string that Redis uses for one, so that GET and SET carry sketches
// between the two. The string has a header of 16 bytes, and then 16,384 registers of 6 bits. They
// are either packed (dense) or coded as runs (sparse).

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace gimbal::sketch {

inline constexpr size_t kRegisters = 16384;
inline constexpr size_t kHeaderBytes = 16;
inline constexpr size_t kDenseBytes = kHeaderBytes + kRegisters * 6 / 8;
// Redis keeps a count in the header, and takes it for stale if this byte has its top bit.
inline constexpr size_t kStaleMarkAt = 15;

using Registers = std::array<uint8_t, kRegisters>;

enum class Form : uint8_t { kDense, kSparse, kNone };

// `header` is the first 16 bytes of a string of this size.
Form FormOf(std::string_view header, size_t size);

// An element raises one register to at least some value.
struct Observation {
  static Observation Of(std::string_view element);

  // In a dense string, the register lies within the two bytes from here.
  size_t DenseOffset() const;
  // Returns whether it has changed those two bytes.
  bool RaiseIn(std::array<char, 2>& bytes) const;

  size_t index = 0;
  uint8_t value = 0;
};

// Raises the registers to those of the string, whose form is not kNone. False if it is damaged.
bool MergeInto(std::string_view encoded, Registers& registers);
// The result is dense if it must be, or if that is asked for.
std::string Encode(const Registers& registers, Form least);
uint64_t Estimate(const Registers& registers);
// The same for one string, without unpacking it. Nothing if it is no sketch, or is damaged.
std::optional<uint64_t> EstimateOf(std::string_view encoded);

}  // namespace gimbal::sketch
