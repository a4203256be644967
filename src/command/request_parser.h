#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace gimbal {

// The command's name, then its arguments.
using Args = std::span<const std::string_view>;

// A whole request, and so a log entry, is at most about this large.
inline constexpr size_t kRequestBytesMax = 8 * 1024 * 1024;
// Each argument costs more to remember than to send, and a lookup that others wait behind.
inline constexpr size_t kArgsMax = 64 * 1024;
// Inline commands are for people, and have to be searched for their end.
inline constexpr size_t kInlineBytesMax = 64 * 1024;

// Reads RESP arrays and inline commands from one connection.
class RequestParser {
 public:
  enum class Status { kRequest, kNeedMore, kError };

  // Parses the request at the front of `input`.
  // kRequest: it is taken off `input`; args() is empty for a blank line.
  // kNeedMore: call again with the same bytes, at any address, followed by more.
  // kError: send error() and close the connection.
  Status Parse(std::string_view& input);

  // Forgets an unfinished request, or an error.
  void Restart() { scanned_ = 0; }

  // Last until the next call, and while the input does.
  Args args() const { return args_; }
  std::string_view error() const { return error_; }

  size_t MemoryBytes() const {
    return args_.capacity() * sizeof(std::string_view) + words_.capacity();
  }
  // Ends args(). An unfinished request is not forgotten.
  void ReleaseMemory() {
    std::vector<std::string_view>().swap(args_);
    std::string().swap(words_);
  }

 private:
  Status ParseArray(std::string_view& input);
  Status ParseBulks(std::string_view input);
  Status ParseInline(std::string_view& input);
  Status Fail(std::string_view why);

  std::vector<std::string_view> args_;
  // How much of an unfinished request has been checked, and how many of its arguments are to come.
  size_t scanned_ = 0;
  size_t bulks_left_ = 0;
  // An inline command's words, without their quotes and escapes.
  std::string words_;
  std::string error_;
};

}  // namespace gimbal
