#pragma once

#include <ctime>

#include "base/time.h"

namespace gimbal {

// A clock that runs only while the calling thread does, so other work on the machine is not
// counted.
class ProcessorClock final : public Clock {
 public:
  Instant Now() const override { return Instant(ThreadTime()); }
  WallMs WallNow() const override { return 0; }
  Duration ThreadTime() const override {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return FromTimespec(time);
  }
};

}  // namespace gimbal
