#pragma once

#include <ctime>

#include "base/time.h"

namespace gimbal {

class SystemClock final : public Clock {
 public:
  Instant Now() const override { return Instant(Read(CLOCK_BOOTTIME)); }
  WallMs WallNow() const override { return Read(CLOCK_REALTIME) / 1ms; }

 private:
  static Duration Read(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return FromTimespec(time);
  }
};

}  // namespace gimbal
