#ifndef LAB_H
#define LAB_H
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <pthread.h>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
namespace lab {
struct Rec { int64_t at; uint32_t ns; uint16_t kind, arg; };
struct Buf { uint64_t n; uint64_t pad; uint64_t total[255][2]; Rec recs[1 << 20]; };
inline thread_local Buf* buf = nullptr;
inline int64_t Now() { timespec t; clock_gettime(CLOCK_BOOTTIME, &t); return t.tv_sec * 1000000000LL + t.tv_nsec; }
inline void Open(const char* name, int i) {
  const char* dir = getenv("LAB_DIR"); if (!dir) return;
  char path[300]; snprintf(path, sizeof path, "%s/%d.%s.%d", dir, getpid(), name, i);
  int fd = open(path, O_RDWR | O_CREAT, 0644); if (ftruncate(fd, sizeof(Buf))) return;
  buf = (Buf*)mmap(nullptr, sizeof(Buf), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0); close(fd);
  for (size_t a = 0; a < sizeof(Buf); a += 4096) ((volatile char*)buf)[a] = 0;
}
inline void Put(int kind, int64_t at, int64_t ns, int arg = 0) { if (buf) buf->recs[buf->n++ & ((1 << 20) - 1)] = {at, (uint32_t)ns, (uint16_t)kind, (uint16_t)arg}; }
inline void Event(int kind, int arg) { Put(kind, Now(), 0, arg); }
struct Span {
  int kind; int64_t least; int64_t at = buf ? Now() : 0;
  Span(int k, int64_t l = 50000) : kind(k), least(l) {}
  ~Span() { if (!buf) return; int64_t ns = Now() - at; buf->total[kind][0] += ns; buf->total[kind][1]++; if (ns > least) Put(kind, at, ns); }
};
inline long Knob(const char* name, long d) { const char* v = getenv(name); return v ? atol(v) : d; }
}
#endif
