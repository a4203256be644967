"""What the servers and the kernel count: latency inside the servers, busy time and CPU time."""

import dataclasses
import functools
import math
import re
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from harness import Process

from ..rig.api import Api

BUSY = re.compile(rb"^gimbal_busy_seconds_total\S* (\S+)", re.M)
BUCKET = re.compile(rb'^gimbal_request_duration_seconds_bucket\S*le="([^"]+)"\S* (\S+)', re.M)


@dataclasses.dataclass
class Reading:
    """Counters at one time. They are parsed only when asked for, to keep the run itself quiet."""

    # Each server's /metrics, and when it answered.
    pages: list[tuple[bytes, float]]
    cpu_seconds: float
    # The first line of /proc/stat.
    ticks: list[int]

    @functools.cached_property
    def busy_seconds(self) -> list[tuple[float, float]]:
        return [(float(busy), at) for page, at in self.pages for busy in BUSY.findall(page)]

    @functools.cached_property
    def requests_within(self) -> Counter[float]:
        counts: Counter[float] = Counter()
        for page, _ in self.pages:
            for edge, count in BUCKET.findall(page):
                counts[float(edge) * 1e6] += int(float(count))
        return counts


class Gauges:
    """`processes` are the servers, if they are on this machine."""

    def __init__(self, api: Api, processes: Sequence[Process]) -> None:
        self._api, self._processes, self._addresses = api, processes, []
        for server in api.servers():
            host, _, port = server["address"].rpartition(":")
            self._addresses.append(f"{host}:{int(port) + 2 * server['threads']}")

    def _page(self, address: str) -> bytes:
        try:
            return self._api.fetch(address, "/metrics")[1]
        except ConnectionRefusedError:  # The baseline has no metrics.
            return b""

    def read(self) -> Reading:
        pages = [(self._page(address), time.monotonic()) for address in self._addresses]
        used = sum(each.cpu_seconds() for each in self._processes) if self._processes else math.nan
        return Reading(pages, used, list(map(int, Path("/proc/stat").read_text().split()[1:9])))


Interval = tuple[Reading, Reading]


def hottest_percent(before: Reading, after: Reading) -> float:
    shards = zip(before.busy_seconds, after.busy_seconds)
    return max((100 * (busy - busy_before) / (at - at_before)
                for (busy_before, at_before), (busy, at) in shards), default=math.nan)


def stolen_percent(before: Reading, after: Reading) -> float:
    """Of this machine's CPU time, the part that its host gave to others."""
    return 100 * (after.ticks[-1] - before.ticks[-1]) / max(1, sum(after.ticks) - sum(before.ticks))


def server_cpus(intervals: Sequence[Interval]) -> float:
    return (sum(after.cpu_seconds - before.cpu_seconds for before, after in intervals)
            / sum(after.pages[-1][1] - before.pages[-1][1] for before, after in intervals))


def inside_p99_us(intervals: Sequence[Interval]) -> float:
    """Interpolated in buckets that are about 1.5 times apart."""
    within: Counter[float] = Counter()
    for before, after in intervals:
        within.update(after.requests_within)
        within.subtract(before.requests_within)
    rank, low, below = 0.99 * within[math.inf], 0.0, 0
    for edge, count in sorted(within.items()):
        if count >= rank > 0:
            return low + (edge - low) * (rank - below) / (count - below)
        low, below = edge, count
    return math.nan
