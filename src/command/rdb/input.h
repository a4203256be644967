#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory_resource>
#include <string_view>

#include "tablet/work_meter.h"

namespace gimbal::rdb {

// Holds the strings that are not in the input as they are: numbers, and what was compressed.
class Scratch {
 public:
  explicit Scratch(WorkMeter& meter) : meter_(meter) {}

  char* Allocate(size_t bytes);
  std::string_view DigitsOf(int64_t number);
  void Clear() { arena_.release(); }
  WorkMeter& meter() { return meter_; }

 private:
  WorkMeter& meter_;
  std::array<char, 2048> first_block_;
  std::pmr::monotonic_buffer_resource arena_{first_block_.data(), first_block_.size()};
};

// Takes numbers and strings off the front of any bytes. After the first failure it stays where it
// is and gives zeros and empty strings, so only loops need to ask whether it is ok().
class Input {
 public:
  // One that skims takes the same bytes, but unpacks nothing. Its strings mean nothing.
  enum class Depth : uint8_t { kReads, kSkims };

  Input(std::string_view bytes, Scratch& scratch, Depth depth = Depth::kReads)
      : rest_(bytes), scratch_(scratch), depth_(depth) {}

  bool skims() const { return depth_ == Depth::kSkims; }
  bool ok() const { return error_.empty(); }
  std::string_view error() const { return error_; }
  // `why` must be a literal.
  void Require(bool condition, std::string_view why) {
    if (!condition && ok()) error_ = why;
  }
  std::string_view rest() const { return rest_; }
  Scratch& scratch() { return scratch_; }

  std::string_view Bytes(uint64_t count) {
    Require(count <= rest_.size(), "it is cut short");
    const std::string_view bytes = rest_.substr(0, ok() ? count : 0);
    rest_.remove_prefix(bytes.size());
    return bytes;
  }
  uint8_t Byte() {
    const std::string_view byte = Bytes(1);
    return byte.empty() ? 0 : byte[0];
  }
  // These take 1 to 8 bytes.
  uint64_t BigEndian(size_t bytes);
  uint64_t LittleEndian(size_t bytes);
  int64_t Signed(size_t bytes);

  uint64_t Length() { return LengthFrom(Byte()); }
  void SkipLengths(int count);
  // A view of the input or of the scratch.
  std::string_view String();

  // Takes a length, and calls `read` that often. Each call must take at least a byte.
  template <typename Read>
  void Repeat(Read read) {
    for (uint64_t left = Length(); left > 0 && ok(); --left) read();
  }

 private:
  uint64_t LengthFrom(uint8_t first);
  std::string_view Decompress();

  std::string_view rest_;
  std::string_view error_;
  Scratch& scratch_;
  Depth depth_;
};

}  // namespace gimbal::rdb
