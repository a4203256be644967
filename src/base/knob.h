#pragma once
#include <fcntl.h>
#include <unistd.h>
#include <sys/mman.h>
#include <cstdint>
namespace gimbal {
inline int64_t Knob(int i) {
  static const volatile int64_t* k = [] {
    static int64_t none[512];
    int fd = open("/tmp/fleet-knobs", O_RDONLY);
    return fd < 0 ? none : (int64_t*)mmap(nullptr, 4096, PROT_READ, MAP_SHARED, fd, 0);
  }();
  return k[i];
}
}
