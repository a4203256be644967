#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <string_view>

#include "io/descriptor.h"

namespace gimbal::transfer {

// All the bytes of a file, of a pipe, or of standard input, which is named "-"; unpacked, if they
// are gzip. They need not fit in memory: what is not in an ordinary file goes to a temporary one.
class Input {
 public:
  Input() = default;
  Input(const Input&) = delete;
  ~Input();

  absl::Status Open(const std::filesystem::path& file);
  // In place of Open(), for bytes that arrive in pieces.
  absl::Status Keep(std::string_view bytes);
  absl::Status EndKeeping();
  std::string_view bytes() const { return bytes_; }

 private:
  absl::Status Map(int descriptor, size_t size);
  absl::Status Drain(int descriptor);

  // What has been drained is in the first while it is short, and then in the second.
  std::string short_copy_;
  Descriptor long_copy_;
  size_t copied_bytes_ = 0;
  std::string_view mapped_;
  std::string_view bytes_;
};

// Not /tmp, which is often held in memory.
const char* TemporaryFolder();

// With its end, if it has one.
inline std::string_view TakeLine(std::string_view& text, char end = '\n') {
  const std::string_view line = text.substr(0, std::min(text.find(end), text.size()) + 1);
  text.remove_prefix(line.size());
  return line;
}

// Takes off what some editors put at the start of UTF-8.
std::string_view WithoutByteOrderMark(std::string_view text);
absl::Status CheckIsUtf8(std::string_view text);
// `failure`, with `where` before its message.
absl::Status At(std::string_view where, const absl::Status& failure);
// The number of the line of `file` in which `place` lies.
size_t LineOf(const char* place, std::string_view file, char line_end = '\n');

}  // namespace gimbal::transfer
