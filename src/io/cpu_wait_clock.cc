#include "io/cpu_wait_clock.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <utility>

namespace gimbal {

CpuWaitClock::CpuWaitClock() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

// Nanoseconds on a CPU, nanoseconds waiting for one, and a count.
Duration CpuWaitClock::Read() const {
  std::array<char, 64> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(text.data(), ' ');
  int64_t waited = 0;
  return absl::SimpleAtoi(fields.second, &waited) ? std::chrono::nanoseconds(waited) : Duration{};
}

}  // namespace gimbal
