#include "transfer/file/input.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <simdjson.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <zlib.h>

#include <cstdlib>
#include <memory>

namespace gimbal::transfer {
namespace {

constexpr size_t kReadBytes = 256 * 1024;
constexpr size_t kShortCopyBytesMax = size_t{16} << 20;

absl::Status FailureOfACall() {
  return absl::UnavailableError(std::generic_category().message(errno));
}

bool BeginsAsGzip(int descriptor) {
  char magic[2] = {};
  return pread(descriptor, magic, 2, 0) == 2 && std::string_view(magic, 2) == "\x1f\x8b";
}

}  // namespace

const char* TemporaryFolder() {
  const char* named = secure_getenv("TMPDIR");
  return named != nullptr && *named != '\0' ? named : "/var/tmp";
}

Input::~Input() {
  if (!mapped_.empty()) munmap(const_cast<char*>(mapped_.data()), mapped_.size());
}

absl::Status Input::Open(const std::filesystem::path& file) {
  const Descriptor in(file == "-" ? dup(STDIN_FILENO) : open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  if (!in.valid() || fstat(in.get(), &facts) != 0) return FailureOfACall();
  if (S_ISDIR(facts.st_mode)) return absl::FailedPreconditionError("it is a folder");
  const bool can_map = S_ISREG(facts.st_mode) && facts.st_size > 0 &&
                       lseek(in.get(), 0, SEEK_CUR) == 0 && !BeginsAsGzip(in.get());
  return can_map ? Map(in.get(), facts.st_size) : Drain(in.get());
}

absl::Status Input::Map(int descriptor, size_t size) {
  void* start = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (start == MAP_FAILED) return FailureOfACall();
  bytes_ = mapped_ = {static_cast<const char*>(start), size};
  return absl::OkStatus();
}

// zlib passes on what is not gzip as it is.
absl::Status Input::Drain(int descriptor) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> in(gzdopen(dup(descriptor), "rb"), gzclose);
  if (in == nullptr) return FailureOfACall();
  gzbuffer(in.get(), kReadBytes / 2);
  std::string piece(kReadBytes, '\0');
  for (int got = 0; (got = gzread(in.get(), piece.data(), kReadBytes)) > 0;) {
    if (absl::Status kept = Keep({piece.data(), static_cast<size_t>(got)}); !kept.ok()) return kept;
  }
  int error = Z_OK;
  gzerror(in.get(), &error);
  if (error == Z_ERRNO) return FailureOfACall();
  if (error != Z_OK) {
    return absl::DataLossError(error == Z_BUF_ERROR ? "it is gzip, and is cut short"
                                                    : "it is gzip, and is damaged");
  }
  return EndKeeping();
}

absl::Status Input::EndKeeping() {
  bytes_ = short_copy_;
  return long_copy_.valid() ? Map(long_copy_.get(), copied_bytes_) : absl::OkStatus();
}

absl::Status Input::Keep(std::string_view bytes) {
  const auto failure = [] {
    return At(fmt::format("its copy in {} ($TMPDIR)", TemporaryFolder()), FailureOfACall());
  };
  copied_bytes_ += bytes.size();
  std::string earlier;
  if (!long_copy_.valid()) {
    short_copy_ += bytes;
    if (copied_bytes_ < kShortCopyBytesMax) return absl::OkStatus();
    std::string name = fmt::format("{}/gimbal-XXXXXX", TemporaryFolder());
    long_copy_ = Descriptor(mkostemp(name.data(), O_CLOEXEC));
    if (!long_copy_.valid()) return failure();
    unlink(name.c_str());
    earlier.swap(short_copy_);
    bytes = earlier;
  }
  for (ssize_t written = 0; !bytes.empty(); bytes.remove_prefix(written)) {
    written = write(long_copy_.get(), bytes.data(), bytes.size());
    if (written <= 0) return failure();
  }
  return absl::OkStatus();
}

std::string_view WithoutByteOrderMark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

absl::Status CheckIsUtf8(std::string_view text) {
  if (simdjson::validate_utf8(text) && text.find('\0') == text.npos) return absl::OkStatus();
  return absl::AbortedError(
      "it is not text in UTF-8, or has a NUL. If its encoding is UTF-16 or Windows-1252, save it "
      "as UTF-8, or convert it with iconv");
}

absl::Status At(std::string_view where, const absl::Status& failure) {
  if (failure.ok()) return failure;
  return absl::AbortedError(fmt::format("{}: {}", where, std::string(failure.message())));
}

size_t LineOf(const char* place, std::string_view file, char line_end) {
  return 1 + std::count(file.data(), place, line_end);
}

}  // namespace gimbal::transfer
