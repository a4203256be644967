#pragma once

#include <ctime>

#include "base/time.h"

namespace gimbal {

class SystemClock final : public Clock {
 public:
  Instant Now() const override { return Instant(Read(CLOCK_BOOTTIME)); }
  WallMs WallNow() const override { return Since1970() / 1ms; }
  static Duration Since1970() { return Read(CLOCK_REALTIME); }

 private:
  static Duration Read(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return FromTimespec(time);
  }
};

}  // namespace gimbal
