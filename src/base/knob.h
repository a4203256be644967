#pragma once
// Throwaway: settings that change while the program runs, and a trace.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
namespace gimbal {
inline char* KnobPage() {
  static char* page = [] {
    const char* path = getenv("GIMBAL_KNOBS");
    const int fd = path ? open(path, O_RDWR) : -1;
    return fd < 0 ? nullptr : (char*)mmap(nullptr, 8 << 20, 3, MAP_SHARED | MAP_POPULATE, fd, 0);
  }();
  return page;
}
inline double Knob(int i, double usual) {
  if (!KnobPage()) return usual;
  const double v = ((volatile double*)KnobPage())[i];
  return v == 0 ? usual : v < 0 ? 0 : v;
}
inline void Trace(const char* name, int kind, long value) {
  if (!KnobPage()) return;
  struct R { long at; int value, kind; char name[16]; };
  const long n = ((std::atomic<long>*)(KnobPage() + 2048))->fetch_add(1);
  if (n >= 250000) return;
  R& r = ((R*)(KnobPage() + 4096))[n];
  r.at = std::chrono::steady_clock::now().time_since_epoch().count();
  r.value = value; r.kind = kind; strncpy(r.name, name, 15);
}
struct Timed {
  const char* name; int kind = 0;
  std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
  ~Timed() {
    const long us = (std::chrono::steady_clock::now() - began).count() / 1000;
    if (us >= 60) Trace(name, kind, us);
  }
};
}
