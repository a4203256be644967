#pragma once

#include <cstdint>
#include <ctime>

#include "base/time.h"

namespace gimbal {

class SystemClock final : public Clock {
 public:
  Instant Now() const override { return Instant(Read(CLOCK_BOOTTIME)); }
  WallMs WallNow() const override { return Since1970() / 1ms; }
  int64_t WallMicros() const override { return Since1970() / 1us; }
  Duration ThreadTime() const override { return Read(CLOCK_THREAD_CPUTIME_ID); }
  uint64_t Ticks() const override {
    uint64_t ticks = 0;
#if defined(__x86_64__)
    ticks = __builtin_ia32_rdtsc();
#elif defined(__aarch64__)
    asm volatile("mrs %0, cntvct_el0" : "=r"(ticks));
#endif
    return ticks;
  }
  static Duration Since1970() { return Read(CLOCK_REALTIME); }

 private:
  static Duration Read(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return FromTimespec(time);
  }
};

}  // namespace gimbal
