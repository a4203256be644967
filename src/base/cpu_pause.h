#pragma once

namespace gimbal {

// For a loop that spins. Each pause leaves the core to its other hardware thread for some tens of
// nanoseconds.
inline void PauseCpu(int pauses) {
  for (int i = 0; i < pauses; ++i) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("isb");
#endif
  }
}

}  // namespace gimbal
