#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace gimbal {

// The command's name, then its arguments.
using Args = std::span<const std::string_view>;

// A whole request, and so a log entry, is at most about this large.
inline constexpr size_t kRequestBytesMax = 8 * 1024 * 1024;

// Reads RESP arrays and inline commands from one connection.
class RequestParser {
 public:
  enum class Status { kRequest, kNeedMore, kError };

  // Parses the request at the front of `input`.
  // kRequest: it is taken off `input`; args() is empty for a blank line.
  // kNeedMore: call again with the same bytes, at any address, followed by more.
  // kError: send error() and close the connection.
  Status Parse(std::string_view& input);

  // Last until the next call, and while the input does.
  Args args() const;
  std::string_view error() const;
};

}  // namespace gimbal
