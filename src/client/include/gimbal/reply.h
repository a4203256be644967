#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace gimbal::client {

// One reply of a server, as RESP2 has it. `text` points into the bytes that it was read from.
struct Reply {
  enum class Type : uint8_t { kNil, kStatus, kError, kInteger, kString, kArray };

  Type type = Type::kNil;
  std::string_view text;  // Of a status, an error (without its '-') or a string.
  int64_t integer = 0;
  std::vector<Reply> elements;
  // Of a nil: it stands for an array, and not for a string.
  bool is_nil_array = false;
};

}  // namespace gimbal::client
