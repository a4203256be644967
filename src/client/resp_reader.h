#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace gimbal {

// One RESP2 reply. `text` points into the bytes that it was read from.
struct RespValue {
  enum class Type : uint8_t { kNil, kStatus, kError, kInteger, kString, kArray };

  Type type = Type::kNil;
  std::string_view text;  // Of a status, an error (without its '-') or a string.
  int64_t integer = 0;
  std::vector<RespValue> elements;
};

struct RespRead {
  enum class Status : uint8_t { kComplete, kIncomplete, kMalformed };

  Status status;
  size_t size = 0;  // The bytes that a complete reply took.
};

// Reads the reply at the start of `input`. If it is incomplete, call again from the same start with
// more bytes. Reusing `value` saves its allocations.
RespRead ReadResp(std::string_view input, RespValue& value);

// The same, for one who needs only the size. It allocates nothing.
RespRead MeasureResp(std::string_view input);

}  // namespace gimbal
