#include "store/paging/pages.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <system_error>

#include "base/bytes.h"

namespace gimbal {
namespace {

// MADV_COLLAPSE, since Linux 6.1.
constexpr int kCollapse = 25;

// The label begins the file. A huge page's offset there must be aligned as its address is.
constexpr size_t kLabelRoom = kHugePageBytes;

constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

size_t MappedBytes(size_t capacity) { return kHugePageBytes + kLabelRoom + capacity; }

// Passing the limit would raise a signal.
bool MayGrowFileTo(size_t bytes) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes <= limit.rlim_cur) return true;
  errno = EFBIG;
  return false;
}

}  // namespace

Pages::Pages(int file, size_t capacity)
    : file_(file),
      capacity_(RoundUp(capacity, kHugePageBytes)),
      mapping_(mmap(nullptr, MappedBytes(capacity_), PROT_READ | PROT_WRITE, kAnonymous, -1, 0)) {
  if (mapping_ == MAP_FAILED) return;
  const auto address = reinterpret_cast<uintptr_t>(mapping_);
  char* label = static_cast<char*>(mapping_) + (RoundUp(address, kHugePageBytes) - address);
  const size_t bytes = kLabelRoom + capacity_;
  if (IsShared() &&
      mmap(label, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED) {
    return;
  }
  base_ = label + kLabelRoom;
  // A core dump would hold users' data, and keep the sockets open for as long as it takes.
  madvise(label, bytes, MADV_DONTDUMP);
  madvise(label, kLabelRoom, MADV_NOHUGEPAGE);
}

Pages::~Pages() {
  const int error = errno;
  if (mapping_ != MAP_FAILED) munmap(mapping_, MappedBytes(capacity_));
  if (IsShared()) close(file_);
  errno = error;
}

std::shared_ptr<Pages> Pages::Private(size_t capacity) {
  const std::shared_ptr<Pages> pages(new Pages(-1, capacity));
  return pages->base_ == nullptr ? nullptr : pages;
}

std::shared_ptr<Pages> Pages::Shared(size_t capacity) {
  const int file = memfd_create("gimbal-store", MFD_CLOEXEC);
  if (file < 0) return nullptr;
  fchmod(file, S_IRUSR | S_IWUSR);
  return OfFile(file, capacity);
}

std::shared_ptr<Pages> Pages::OfFile(int file, size_t capacity) {
  const auto size = static_cast<size_t>(std::max<off_t>(lseek(file, 0, SEEK_END), 0));
  const std::shared_ptr<Pages> pages(
      new Pages(file, std::max(capacity, size - std::min(size, kLabelRoom))));
  const size_t needed = kLabelRoom + pages->capacity_;
  const bool is_sized =
      size >= needed || (MayGrowFileTo(needed) && ftruncate(file, static_cast<off_t>(needed)) == 0);
  return pages->base_ != nullptr && is_sized ? pages : nullptr;
}

std::string Pages::WhyNotShared(size_t capacity, bool needs_huge_pages) {
  const std::shared_ptr<Pages> trial = Shared(capacity);
  if (trial == nullptr && errno == EFBIG) return "`ulimit -f` is too low for shared memory";
  if (trial == nullptr)
    return "shared memory is refused: " + std::generic_category().message(errno);
  if (!needs_huge_pages) return "";
  *trial->Base() = 0;
  // Any other error says only that none is free just now.
  const bool may_be_huge = trial->MakeHuge(0) || errno != EINVAL;
  return may_be_huge ? "" : "this kernel gives shared memory no huge pages, as Linux 6.1 would";
}

std::span<char> Pages::Label() const { return {base_ - kLabelRoom, kPageBytes}; }

// A kernel without huge pages refuses both, which costs only speed.
void Pages::UseHugePagesFrom(size_t offset) {
  madvise(base_, offset, MADV_NOHUGEPAGE);
  madvise(base_ + offset, capacity_ - offset, MADV_HUGEPAGE);
}

bool Pages::MakeHuge(size_t offset) {
  return madvise(base_ + offset, kHugePageBytes, kCollapse) == 0;
}

void Pages::GiveBack(size_t from, size_t to) {
  madvise(base_ + from, to - from, IsShared() ? MADV_REMOVE : MADV_DONTNEED);
}

}  // namespace gimbal
