"""Keeps moves from reusing memory that this machine has touched before.

A virtual machine's host backs a page when it is first touched, which is about thirty times slower
than faulting in a page that the guest has freed. Moves back and forth would only see the second.
"""

import math
import mmap
import os
import time

BLOCK_BYTES = 64 << 20
HUGE_PAGE_BYTES = 2 << 20
# Huge pages that the host has come at over 10 GB/s, and those that it lacks at under 1.
WARM_BYTES_PER_SECOND = 2e9
# Warm and cold pages are mixed in the kernel's lists, so one slow block shows little.
COLD_BLOCKS_IN_A_ROW = 2
# On a machine whose memory is never cold, it would otherwise take all.
HELD_BYTES_MAX = os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE // 3


class WarmPages:
    """Takes the warm pages, and holds them for as long as it lives."""

    def __init__(self) -> None:
        self._blocks: list[mmap.mmap] = []
        # Of the latest block. It shows whether what is left is cold.
        self.fault_bytes_per_second = math.nan

    def take(self) -> None:
        cold = 0
        while cold < COLD_BLOCKS_IN_A_ROW and len(self._blocks) * BLOCK_BYTES < HELD_BYTES_MAX:
            block = mmap.mmap(-1, BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
            block.madvise(mmap.MADV_HUGEPAGE)
            self._blocks.append(block)
            began = time.monotonic()
            for at in range(0, BLOCK_BYTES, HUGE_PAGE_BYTES):
                block[at] = 1
            self.fault_bytes_per_second = BLOCK_BYTES / (time.monotonic() - began)
            cold = cold + 1 if self.fault_bytes_per_second < WARM_BYTES_PER_SECOND else 0
