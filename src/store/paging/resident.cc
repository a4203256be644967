#include "store/paging/resident.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>

namespace gimbal {

size_t ResidentBytes() {
  // The pager has descriptors of its own, which ThreadSanitizer must not see: it would take them
  // for the process's.
  thread_local const int64_t statm =
      syscall(SYS_openat, AT_FDCWD, "/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  if (syscall(SYS_pread64, statm, text.data(), text.size(), 0) <= 0) return 0;
  size_t pages = 0;
  std::from_chars(std::ranges::find(text, ' ') + 1, text.end(), pages);
  return pages * static_cast<size_t>(getpagesize());
}

}  // namespace gimbal
