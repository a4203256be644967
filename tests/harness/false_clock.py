"""Clocks that a test can set, for the processes started with them. It needs a C compiler."""

import os
import struct
import subprocess

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

/* Nanoseconds to add to the monotonic clocks, and to the wall clock. */
static volatile long* ahead;

__attribute__((constructor)) static void begin(void) {
  ahead = mmap(0, 2 * sizeof *ahead, PROT_READ, MAP_SHARED,
               open(getenv("FALSE_CLOCK"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (ahead && (clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME)) {
    const long ns = time->tv_sec * 1000000000L + time->tv_nsec + ahead[clock == CLOCK_REALTIME];
    *time = (struct timespec){ns / 1000000000L, ns % 1000000000L};
  }
  return result;
}
"""


class FalseClock:
    def __init__(self, folder, name):
        library, self._path = folder / f"{name}.so", folder / f"{name}.clock"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE,
                       text=True, check=True)
        self._ahead = [0, 0]
        self._path.write_bytes(bytes(16))
        self.environment = {"LD_PRELOAD": str(library), "FALSE_CLOCK": str(self._path)}

    def step(self, monotonic=0, wall=0):
        """By so many seconds."""
        self._ahead = [self._ahead[0] + int(monotonic * 1e9), self._ahead[1] + int(wall * 1e9)]
        file = os.open(self._path, os.O_WRONLY)
        os.pwrite(file, struct.pack("qq", *self._ahead), 0)
        os.close(file)
