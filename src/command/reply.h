#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace gimbal {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Appends RESP to a string.
class Reply {
 public:
  Reply(std::string& out, Protocol protocol);

  void Simple(std::string_view text);
  // `text` begins with the error's code: "MOVED 3 host:port".
  void Error(std::string_view text);
  void Integer(int64_t value);
  void Bulk(std::string_view bytes);
  void Nil();
  // The elements follow.
  void Array(size_t elements);
  void Map(size_t pairs);
  // Already encoded.
  void Raw(std::string_view resp);
};

}  // namespace gimbal
