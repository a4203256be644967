#include "node/monitor/process_usage.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace gimbal {

ProcessUsage MeasureProcess() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto to_duration = [](timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; };
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return {.resident_bytes = resident_pages * sysconf(_SC_PAGESIZE),
          .user_time = to_duration(usage.ru_utime),
          .system_time = to_duration(usage.ru_stime)};
}

}  // namespace gimbal
