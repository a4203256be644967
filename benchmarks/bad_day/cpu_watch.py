"""Samples what the servers' threads do with their time, and how much of it the host takes.

It reads only /proc, so it sees every version and peer alike, and costs them nothing.
"""

import bisect
import contextlib
import dataclasses
import os
import threading
import time
from array import array
from collections.abc import Iterator
from pathlib import Path

# The kernel brings a running thread's account up to date only at its tick, which may be this long.
SAMPLE_SECONDS = 0.004
# /proc/stat counts in hundredths of a second, and costs more to read.
SAMPLES_FOR_EACH_OF_STEAL = 5
SAMPLES_FOR_EACH_SEARCH = 50
# By the start of a thread's name.
ROLES = {"shard-": "server", "redis-server": "server", "valkey-server": "server",
         "gateway": "gateway"}


@dataclasses.dataclass(frozen=True)
class Use:
    """One thread's stretch of time, in seconds."""

    span: float
    ran: float
    # It could have run, but another thread had its CPU.
    queued: float


@dataclasses.dataclass(frozen=True)
class Watched:
    """A server's machine."""

    pid_file: Path
    cpus: list[int]
    threads: int


class Thread:
    def __init__(self, task: Path, role: str, first_sample: int) -> None:
        self.task, self.role, self.first_sample = task, role, first_sample
        self.ran_ns, self.queued_ns = array("q"), array("q")
        self._file: int | None = os.open(task / "schedstat", os.O_RDONLY)

    @property
    def is_alive(self) -> bool:
        return self._file is not None

    def sample(self) -> None:
        if self._file is None:
            return
        try:
            ran, queued, _ = os.pread(self._file, 80, 0).split()
        except OSError:
            return self.close()
        self.ran_ns.append(int(ran))
        self.queued_ns.append(int(queued))

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
        self._file = None


class CpuWatch:
    """Samples inside a `with`, and answers afterwards. Times are Unix times."""

    def __init__(self, servers: dict[str, Watched], cpus: list[int]) -> None:
        """`servers` are by their hosts. `cpus` are all that the day uses."""
        self._servers, self._cpus = servers, cpus
        self._threads: dict[str, list[Thread]] = {host: [] for host in servers}
        self._times, self._steal_times = array("d"), array("d")
        self._stolen_ticks = {cpu: array("q") for cpu in cpus}
        self._ended = threading.Event()
        self._sampler = threading.Thread(target=self._sample)

    def __enter__(self) -> "CpuWatch":
        self._sampler.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._sampler.join()
        for thread in self._all_threads():
            thread.close()

    def _all_threads(self) -> Iterator[Thread]:
        return (thread for threads in self._threads.values() for thread in threads)

    def _sample(self) -> None:
        while not self._ended.wait(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS):
            if len(self._times) % SAMPLES_FOR_EACH_SEARCH == 0:
                for host in self._servers:
                    with contextlib.suppress(OSError, IndexError):
                        self._find_threads(host)
            if len(self._times) % SAMPLES_FOR_EACH_OF_STEAL == 0:
                self._sample_steal()
            self._times.append(time.time())
            for thread in self._all_threads():
                thread.sample()

    def _find_threads(self, host: str) -> None:
        server, threads = self._servers[host], self._threads[host]
        known = {thread.task for thread in threads if thread.is_alive}
        if len(known) >= server.threads:
            return
        pid = server.pid_file.read_text().split()[0]
        for task in set(Path(f"/proc/{pid}/task").iterdir()) - known:
            name = (task / "comm").read_text()
            threads += (Thread(task, role, len(self._times))
                        for start, role in ROLES.items() if name.startswith(start))

    def _sample_steal(self) -> None:
        self._steal_times.append(time.time())
        rows = {words[0]: words for line in Path("/proc/stat").read_text().splitlines()
                if line.startswith("cpu") and (words := line.split())}
        for cpu, ticks in self._stolen_ticks.items():
            ticks.append(int(rows[f"cpu{cpu}"][8]))

    @staticmethod
    def _around(times: array, start: float, end: float) -> tuple[int, int]:
        """The last sample before that time, and the first after it."""
        return (max(bisect.bisect(times, start) - 1, 0),
                min(bisect.bisect(times, end), len(times) - 1))

    @property
    def hosts(self) -> list[str]:
        return list(self._servers)

    def has_gateway_threads(self, host: str) -> bool:
        """Without a core to spare, the shards' threads do the gateway's work."""
        return any(thread.role == "gateway" for thread in self._threads[host])

    def stolen_seconds(self, start: float, end: float, host: str | None = None) -> float:
        """The mean over that server's CPUs, or over all."""
        first, last = self._around(self._steal_times, start, end)
        cpus = (host and self._servers[host].cpus) or self._cpus
        ticks = sum(self._stolen_ticks[cpu][last] - self._stolen_ticks[cpu][first] for cpu in cpus)
        return ticks / os.sysconf("SC_CLK_TCK") / len(cpus)

    def _lives(self, host: str, role: str, first: int, last: int) -> Iterator[tuple[Thread, int]]:
        """The threads in that role that lived all through, each with its own number for `first`."""
        return ((thread, first - thread.first_sample) for thread in self._threads[host]
                if thread.role == role and thread.first_sample <= first
                and last < thread.first_sample + len(thread.ran_ns))

    def uses(self, host: str, role: str, start: float, end: float) -> list[Use]:
        first, last = self._around(self._times, start, end)
        return [Use(self._times[last] - self._times[first],
                    *((total[since + last - first] - total[since]) / 1e9
                      for total in (thread.ran_ns, thread.queued_ns)))
                for thread, since in self._lives(host, role, first, last)]

    def longest_stop(self, host: str, role: str, start: float, end: float) -> float:
        """The most seconds in which one of them did not run at all."""
        first, last = self._around(self._times, start, end)
        longest = 0.0
        for thread, since in self._lives(host, role, first, last):
            stopped_at: dict[int, float] = {}
            for ran, now in zip(thread.ran_ns[since:since + last - first + 1],
                                self._times[first:last + 1]):
                longest = max(longest, now - stopped_at.setdefault(ran, now))
        return longest

    def busiest_share(self, start: float, end: float) -> float:
        """The CPUs' worth that the busiest server's shards and gateway used."""
        return max(sum(use.ran / use.span for role in set(ROLES.values())
                       for use in self.uses(host, role, start, end) if use.span)
                   for host in self._servers)
