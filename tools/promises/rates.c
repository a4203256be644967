// Preloaded: CLOCK_BOOTTIME follows the pieces in the file $CLOCK_PIECES, each with its own rate. Waits are scaled too. The wall clock stays true.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <time.h>
struct piece { long real, shown; double rate; };
static volatile struct { long count; struct piece at[2000]; }* file;
static int (*real)(clockid_t, struct timespec*);
__attribute__((constructor)) static void begin(void) {
  int fd = open(getenv("CLOCK_PIECES"), O_RDONLY);
  if (fd < 0) abort();
  file = mmap(0, sizeof *file, PROT_READ, MAP_SHARED, fd, 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock != CLOCK_BOOTTIME || !file) return result;
  long t = time->tv_sec * 1000000000 + time->tv_nsec, i = file->count - 1;
  while (i > 0 && file->at[i].real > t) --i;
  t = file->at[i].shown + (long)((t - file->at[i].real) * file->at[i].rate);
  *time = (struct timespec){t / 1000000000, t % 1000000000};
  return result;
}
static const struct timespec* scaled(const struct timespec* wait, struct timespec* to) {
  if (!wait || !file || wait->tv_sec > 1000000) return wait;
  double rate = file->at[file->count - 1].rate;
  long t = (wait->tv_sec * 1e9 + wait->tv_nsec) / (rate > 0.05 ? rate : 1);
  *to = (struct timespec){t / 1000000000, t % 1000000000};
  return to;
}
int epoll_pwait2(int fd, struct epoll_event* events, int most, const struct timespec* wait, const sigset_t* mask) {
  static __typeof(epoll_pwait2)* next;
  struct timespec to;
  if (!next) next = dlsym(RTLD_NEXT, "epoll_pwait2");
  return next(fd, events, most, scaled(wait, &to), mask);
}
int ppoll(struct pollfd* fds, nfds_t count, const struct timespec* wait, const sigset_t* mask) {
  static __typeof(ppoll)* next;
  struct timespec to;
  if (!next) next = dlsym(RTLD_NEXT, "ppoll");
  return next(fds, count, scaled(wait, &to), mask);
}
// A time to wake at is one of the false clock, which the kernel does not know.
int clock_nanosleep(clockid_t clock, int flags, const struct timespec* until, struct timespec* left) {
  static __typeof(clock_nanosleep)* next;
  struct timespec now, to;
  if (!next) next = dlsym(RTLD_NEXT, "clock_nanosleep");
  if (clock != CLOCK_BOOTTIME || !(flags & TIMER_ABSTIME) || !file) return next(clock, flags, until, left);
  clock_gettime(clock, &now);
  long t = (until->tv_sec - now.tv_sec) * 1000000000 + until->tv_nsec - now.tv_nsec;
  return t <= 0 ? 0 : next(clock, 0, scaled(&(struct timespec){t / 1000000000, t % 1000000000}, &to), 0);
}
