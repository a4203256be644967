#include "store/memory/resident.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace gimbal {

size_t ResidentBytes() {
  static const int statm = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  if (pread(statm, text.data(), text.size(), 0) <= 0) return 0;
  size_t pages = 0;
  std::from_chars(std::ranges::find(text, ' ') + 1, text.end(), pages);
  return pages * static_cast<size_t>(getpagesize());
}

}  // namespace gimbal
