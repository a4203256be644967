// Preloaded: the wall clock is ahead by the seconds in the file $SECONDS_AHEAD, which may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long* ahead;
static int (*real)(clockid_t, struct timespec*);
__attribute__((constructor)) static void begin(void) {
  int file = open(getenv("SECONDS_AHEAD"), O_RDONLY);
  if (file < 0) abort();
  ahead = mmap(0, sizeof *ahead, PROT_READ, MAP_SHARED, file, 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if ((clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) && ahead) time->tv_sec += *ahead;
  return result;
}
