#include "transfer/file/input.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <simdjson.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "transfer/backup_file.h"
#include "transfer/scratch_file.h"

namespace gimbal::transfer {

Input::~Input() {
  if (!mapped_.empty()) munmap(const_cast<char*>(mapped_.data()), mapped_.size());
}

absl::Status Input::Open(const std::filesystem::path& file) {
  const Descriptor in(file == "-" ? dup(STDIN_FILENO) : open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  if (!in.valid() || fstat(in.get(), &facts) != 0) return FileFailure(file);
  const bool can_map =
      S_ISREG(facts.st_mode) && facts.st_size > 0 && lseek(in.get(), 0, SEEK_CUR) == 0;
  return can_map ? Map(in.get(), facts.st_size, file) : Drain(in.get(), file);
}

absl::Status Input::Map(int descriptor, size_t size, const std::filesystem::path& file) {
  void* start = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (start == MAP_FAILED) return FileFailure(file);
  madvise(start, size, MADV_SEQUENTIAL);
  bytes_ = mapped_ = {static_cast<const char*>(start), size};
  return absl::OkStatus();
}

absl::Status Input::Drain(int descriptor, const std::filesystem::path& file) {
  constexpr size_t kShortInputBytesMax = size_t{16} << 20;
  ScratchFile copy;
  std::array<char, 64 * 1024> piece;
  for (ssize_t got = 1; got > 0;) {
    got = read(descriptor, piece.data(), piece.size());
    if (got < 0) return FileFailure(file);
    short_input_.append(piece.data(), got);
    if (short_input_.size() < kShortInputBytesMax && copy.size() == 0) continue;
    if (absl::Status copied = copy.Append(short_input_); !copied.ok()) return copied;
    short_input_.clear();
  }
  bytes_ = short_input_;
  return copy.size() == 0 ? absl::OkStatus() : Map(copy.descriptor(), copy.size(), file);
}

std::string_view WithoutByteOrderMark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

absl::Status CheckIsUtf8(std::string_view text) {
  if (simdjson::validate_utf8(text) && text.find('\0') == text.npos) return absl::OkStatus();
  return absl::AbortedError(
      "it is not text in UTF-8, or has a NUL. If its encoding is UTF-16 or Windows-1252, save it "
      "as UTF-8, or "
      "convert it with iconv");
}

absl::Status At(std::string_view where, const absl::Status& failure) {
  if (failure.ok()) return failure;
  return absl::AbortedError(fmt::format("{}: {}", where, std::string(failure.message())));
}

absl::Status AtLine(uint64_t line, const absl::Status& failure) {
  return failure.ok() ? failure : At(fmt::format("line {}", line), failure);
}

}  // namespace gimbal::transfer
