"""Makes a virtual machine's memory behave like a real one's.

A page that the guest has never used costs a fault in the host as well, which limits a move to about
300 MB/s for each core that takes faults.
"""

import mmap
import multiprocessing

PROCESSES = 16
MADV_POPULATE_WRITE = 23


def _hold(size, barrier):
    with mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS) as pages:
        pages.madvise(mmap.MADV_HUGEPAGE)
        pages.madvise(MADV_POPULATE_WRITE)
        # Or a slower one would be given the same pages again.
        barrier.wait(timeout=300)


def touch_memory(size):
    barrier = multiprocessing.Barrier(PROCESSES)
    holders = [multiprocessing.Process(target=_hold, args=(size // PROCESSES, barrier)) for _ in range(PROCESSES)]
    for holder in holders:
        holder.start()
    for holder in holders:
        holder.join()
