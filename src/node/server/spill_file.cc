#include "node/server/spill_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/bytes.h"
#include "base/check.h"

namespace gimbal {
namespace {

// Each costs a sync, and is compared while requests wait.
constexpr size_t kPieceBytes = 16 * kMiB;

}  // namespace

absl::StatusOr<SpillFile> SpillFile::Create(const std::filesystem::path& folder,
                                            std::span<char> memory) {
  memory = {memory.data(), RoundUp(memory.size(), getpagesize())};
  std::string name = folder / "spill-XXXXXX";
  Descriptor file(mkostemp(name.data(), O_CLOEXEC));
  if (file.get() < 0 || unlink(name.c_str()) != 0) return absl::ErrnoToStatus(errno, name);
  const int error = memory.empty() ? 0 : posix_fallocate(file.get(), 0, std::ssize(memory));
  if (error != 0) return absl::ErrnoToStatus(error, name);
  return SpillFile(std::move(file), memory);
}

std::span<char> SpillFile::Piece() const {
  return memory_.subspan(done_, std::min(kPieceBytes, memory_.size() - done_));
}

absl::Status SpillFile::WritePiece() {
  for (std::span<char> rest = Piece(); !rest.empty();) {
    // Not pwrite(), in which TSan would report the race that MapPiece() makes harmless.
    const ssize_t written =
        syscall(SYS_pwrite64, file_.get(), rest.data(), rest.size(), rest.data() - memory_.data());
    if (written < 0 && errno != EINTR) return absl::ErrnoToStatus(errno, "cannot write");
    rest = rest.subspan(std::max<ssize_t>(written, 0));
  }
  // A page that the kernel had failed to write would come back as zeros.
  return fdatasync(file_.get()) == 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot sync");
}

void SpillFile::MapPiece() {
  const std::span<char> piece = Piece();
  const auto map = [&](void* at, int protection, int flags) {
    void* mapped = mmap(at, piece.size(), protection, MAP_PRIVATE | MAP_NORESERVE | flags,
                        file_.get(), static_cast<off_t>(done_));
    CHECK(mapped != MAP_FAILED);
    return mapped;
  };
  void* written = map(nullptr, PROT_READ, MAP_POPULATE);
  const bool is_same = std::memcmp(written, piece.data(), piece.size()) == 0;
  munmap(written, piece.size());
  if (!is_same) return;
  madvise(map(piece.data(), PROT_READ | PROT_WRITE, MAP_FIXED), piece.size(), MADV_DONTDUMP);
  done_ += piece.size();
}

}  // namespace gimbal
