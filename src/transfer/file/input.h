#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace gimbal::transfer {

// All the bytes of a file, of a pipe, or of standard input, which is named "-". They need not fit
// in memory.
class Input {
 public:
  Input() = default;
  Input(const Input&) = delete;
  ~Input();

  absl::Status Open(const std::filesystem::path& file);
  std::string_view bytes() const { return bytes_; }

 private:
  absl::Status Map(int descriptor, size_t size, const std::filesystem::path& file);
  absl::Status Drain(int descriptor, const std::filesystem::path& file);

  std::string short_input_;
  std::string_view mapped_;
  std::string_view bytes_;
};

// Called now and then, with the share of a file that has been read.
using OnRead = std::function<void(double done)>;
// For a reader that has taken its `count`th line or command off `rest`.
inline void NoteRead(uint64_t count, std::string_view rest, std::string_view whole,
                     const OnRead& on_read) {
  if (count % 4096 != 0) return;
  on_read(1 - static_cast<double>(rest.size()) / static_cast<double>(whole.size()));
}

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
absl::Status AtLine(uint64_t line, const absl::Status& failure);

}  // namespace gimbal::transfer
