#pragma once
// For a trial only: numbers that a driver changes while the servers run.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace gimbal {
inline int64_t Knob(int index) {
  static const volatile int64_t* knobs = []() -> const volatile int64_t* {
    static int64_t none[32];
    const char* path = getenv("KNOBS");
    if (path == nullptr) return none;
    return static_cast<int64_t*>(mmap(nullptr, 256, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return knobs[index];
}
inline void FollowBatchKnob(int bit) {
  static thread_local bool is_batch = false;
  if (is_batch == ((Knob(5) & bit) != 0)) return;
  is_batch = !is_batch;
  const sched_param param{};
  sched_setscheduler(0, is_batch ? SCHED_BATCH : SCHED_OTHER, &param);
}
}  // namespace gimbal
