// Preloaded into a server, this makes each send and receive take PACKET_NS more CPU time, as a
// network card does. On loopback a request costs its sender as much as its server, so without this
// a generator would need many times the cores of the servers that it overloads.
#define _GNU_SOURCE
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long Nanoseconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static ssize_t Slowly(ssize_t bytes) {
  const long until = bytes > 0 ? Nanoseconds() + PACKET_NS : 0;
  while (until != 0 && Nanoseconds() < until) {
  }
  return bytes;
}

ssize_t send(int fd, const void* bytes, size_t size, int flags) {
  return Slowly(syscall(SYS_sendto, fd, bytes, size, flags, NULL, 0));
}

ssize_t recv(int fd, void* into, size_t size, int flags) {
  return Slowly(syscall(SYS_recvfrom, fd, into, size, flags, NULL, NULL));
}

ssize_t recvmsg(int fd, struct msghdr* message, int flags) {
  return Slowly(syscall(SYS_recvmsg, fd, message, flags));
}
