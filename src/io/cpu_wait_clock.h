#pragma once

#include "base/time.h"
#include "io/descriptor.h"

namespace gimbal {

// How long the thread that made it has been ready to run, but waiting for a CPU.
class CpuWaitClock {
 public:
  CpuWaitClock();

  // Zero on a kernel that does not count it.
  Duration Read() const;

 private:
  Descriptor file_;
};

}  // namespace gimbal
