#include "io/file/direct_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/bytes.h"

namespace gimbal {
namespace {

// The largest single write; it is enough to keep a disk busy.
constexpr size_t kStageBytes = 4 * kMiB;

Descriptor Open(const std::filesystem::path& path, int flags) {
  return Descriptor(open(path.c_str(), flags | O_CLOEXEC, 0600));
}

// Tries direct I/O first. Some file systems refuse the flag, and some only a transfer: one that is
// not aligned to their larger blocks, or that a limit on the file's size has cut short.
template <typename Transfer>
ssize_t DirectlyIfPossible(const Descriptor& file, Transfer transfer) {
  const ssize_t bytes = transfer();
  if (bytes >= 0 || errno != EINVAL || fcntl(file.get(), F_SETFL, 0) != 0) return bytes;
  return transfer();
}

bool WriteAt(const Descriptor& file, std::span<const char> bytes, size_t offset) {
  while (!bytes.empty()) {
    const ssize_t written = DirectlyIfPossible(file, [&] {
      return pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    });
    if (written < 0) return false;
    bytes = bytes.subspan(written);
    offset += written;
  }
  return true;
}

Descriptor OpenDirectly(const std::filesystem::path& path, int flags) {
  Descriptor file = Open(path, flags);
  if (file.valid()) fcntl(file.get(), F_SETFL, O_DIRECT);
  return file;
}

}  // namespace

void PageBuffer::Unmap::operator()(char* pages) const { munmap(pages, bytes); }

std::span<char> PageBuffer::Reserve(size_t bytes) {
  if (bytes > pages_.get_deleter().bytes) {
    const size_t capacity = RoundUp(bytes, kHugePageBytes);
    void* pages =
        mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return {};
    if (capacity > kStageBytes) madvise(pages, capacity, MADV_HUGEPAGE);
    pages_ = {static_cast<char*>(pages), Unmap{capacity}};
  }
  return {pages_.get(), RoundUp(bytes, kPageBytes)};
}

std::optional<std::string_view> ReadDirectly(const std::filesystem::path& path,
                                             PageBuffer& buffer) {
  const Descriptor file = OpenDirectly(path, O_RDONLY);
  struct stat facts {};
  if (!file.valid() || fstat(file.get(), &facts) != 0) return std::nullopt;
  const auto size = static_cast<size_t>(facts.st_size);
  const std::span<char> room = buffer.Reserve(size);
  if (room.size() < size || fdatasync(file.get()) != 0) return std::nullopt;
  size_t have = 0;
  const auto read_more = [&] { return read(file.get(), &room[have], room.size() - have); };
  while (have < size) {
    const ssize_t got = DirectlyIfPossible(file, read_more);
    if (got < 0) return std::nullopt;
    if (got == 0) break;
    have += got;
  }
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return std::string_view(room.data(), have);
}

bool DirectWriter::Create(const std::filesystem::path& path) {
  staged_ = written_ = 0;
  stage_ = buffer_.Reserve(kStageBytes);
  if (stage_.empty()) return false;
  direct_ = OpenDirectly(path, O_WRONLY | O_CREAT | O_TRUNC);
  if (!direct_.valid()) return false;
  cached_ = Open(path, O_WRONLY);
  return cached_.valid();
}

bool DirectWriter::Append(std::span<const std::string_view> pieces) {
  for (std::string_view piece : pieces) {
    while (!piece.empty()) {
      if (staged_ == stage_.size() && !WriteWholePages()) return false;
      const size_t copied = piece.copy(&stage_[staged_], stage_.size() - staged_);
      piece.remove_prefix(copied);
      staged_ += copied;
    }
  }
  return WriteWholePages();
}

bool DirectWriter::WriteWholePages() {
  const size_t whole = staged_ - staged_ % kPageBytes;
  if (!WriteAt(direct_, stage_.first(whole), written_)) return false;
  written_ += whole;
  staged_ -= whole;
  std::memmove(stage_.data(), stage_.data() + whole, staged_);
  return true;
}

// The part of a page stays staged, and is written again once it is whole.
bool DirectWriter::Sync() {
  if (!WriteAt(cached_, stage_.first(staged_), written_) || fdatasync(cached_.get()) != 0) {
    return false;
  }
  posix_fadvise(cached_.get(), 0, 0, POSIX_FADV_DONTNEED);
  return true;
}

}  // namespace gimbal
