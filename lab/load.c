// What a move asks of the hardware, without Gimbal: load spin | send PORT MB/S | take PORT
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int c, char** v) {
  const size_t N = 1 << 29, K = 1 << 18; double secs = atof(v[2]); char line[9];
  if (!strcmp(v[1], "spin")) {
    puts("ready"); fflush(stdout); if (!fgets(line, 9, stdin)) return 0;
    unsigned long a = 1, b = 2, d = 3, e = 4, n = 0;
    for (double end = now() + secs; now() < end; ++n) for (int i = 0; i < 100000; ++i) { a += b; d ^= e; b += 3; e += 5; __asm__ volatile("" : "+r"(a), "+r"(b), "+r"(d), "+r"(e)); }
    printf("%.0f\n", n / secs); return 0;
  }
  char* m = mmap(0, N, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); madvise(m, N, MADV_HUGEPAGE); memset(m, 1, N);
  struct sockaddr_in at = {AF_INET, htons(atoi(v[3])), {htonl(INADDR_LOOPBACK)}}; int s = socket(AF_INET, SOCK_STREAM, 0), one = 1; size_t done = 0;
  if (!strcmp(v[1], "send")) {
    if (connect(s, (void*)&at, sizeof at)) return 1;
    puts("ready"); fflush(stdout); if (!fgets(line, 9, stdin)) return 0;
    for (double t = now(), rate = atof(v[4]) * 1e6; now() < t + secs;) if (done > (now() - t) * rate) usleep(100); else done += write(s, m + done % (N - K), K);
  } else {
    setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &one, 4); if (bind(s, (void*)&at, sizeof at)) return 1; listen(s, 9); puts("ready"); fflush(stdout);
    struct pollfd p[3]; for (int i = 0; i < 3; ++i) p[i] = (struct pollfd){accept(s, 0, 0), POLLIN};
    for (int open = 3; open && poll(p, 3, -1) > 0;) for (int i = 0; i < 3; ++i) if (p[i].revents) { long n = read(p[i].fd, m + done % (N - K), K); if (n <= 0) { p[i].fd = -1; --open; } else done += n; }
  }
  printf("%.0f\n", done / secs / 1e6);
}
