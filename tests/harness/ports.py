"""Ranges of free ports that concurrent test runs cannot both be given."""

import random
import socket

# Below the ports that the kernel hands out, so that no outgoing connection lands on one.
FIRST, LAST, UNIT = 10_000, 32_000, 100


class PortBlock:
    """`count` consecutive ports from `first`, reserved until release() or the process ends."""

    def __init__(self, count=UNIT):
        self._claims = []
        for _ in range(1000):
            self.first = random.SystemRandom().randrange(FIRST, LAST - count, UNIT)
            self._next, self._end = self.first, self.first + count
            try:
                self._claim()
                return
            except OSError:
                self.release()
        raise RuntimeError(f"found no {count} free ports")

    def _claim(self):
        for unit in range(self.first, self._end, UNIT):
            self._claims.append(socket.socket(socket.AF_UNIX))
            self._claims[-1].bind(f"\0gimbal-test-ports-{unit}")
        for port in range(self.first, self._end):
            socket.create_server(("127.0.0.1", port)).close()

    def take(self, count):
        """The first of the next `count` ports."""
        self._next += count
        assert self._next <= self._end, "the block is used up"
        return self._next - count

    def release(self):
        while self._claims:
            self._claims.pop().close()
