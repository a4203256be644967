"""Decides which job starts when, and on which CPUs. It starts nothing, and reads no clock."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from .job import Job, Kind

# For jobs without a recorded time. Those that are quicker than this are not recorded.
USUAL_SECONDS = 8.0
# For a new pool. Too few CPUs would cost more than too many.
USUAL_POOL_SECONDS = 1000.0
# A pool gets enough CPUs to end within this part of the run, so that none is left alone at its end.
POOL_SHARE_OF_RUN = 1 / 4


def plan(jobs: list[Job], recorded: Mapping[str, float], cpu_count: int) -> None:
    """Sets each job's CPUs and expected time. A pool's recorded time is that on one CPU."""
    builds = [job for job in jobs if job.kind == Kind.BUILD]
    tests = [job for job in jobs if job.kind != Kind.BUILD]

    # A build's time depends on the caches, so the builds divide the CPUs by what they ask for.
    asked = sum(job.cpus for job in builds)
    for job in builds:
        job.cpus = max(1, job.cpus * cpu_count // asked)

    for job in tests:
        job.cpus = min(job.cpus, cpu_count)
        job.seconds = recorded.get(job.name, USUAL_POOL_SECONDS if job.pooled else USUAL_SECONDS)
    run_seconds = sum(job.cpus * job.seconds for job in tests) / cpu_count
    for job in tests:
        if job.pooled:
            job.cpus = min(cpu_count, math.ceil(job.seconds / (run_seconds * POOL_SHARE_OF_RUN)))
            job.seconds /= job.cpus


@dataclass(frozen=True)
class Grant:
    job: Job
    cpus: list[int]
    began: float


class Schedule:
    """One queue: by kind, and then the longest first. Each CPU is free, or in one grant."""

    def __init__(self, jobs: Iterable[Job], cpus: Iterable[int]) -> None:
        self.waiting = sorted(jobs, key=lambda job: (job.kind, -job.seconds, -job.cpus))
        self._free = sorted(cpus)
        self._running: dict[Job, Grant] = {}
        self._unfinished_builds = {job for job in self.waiting if job.kind == Kind.BUILD}
        assert all(0 < job.cpus <= len(self._free) for job in self.waiting)

    def start(self, now: float) -> list[Grant]:
        """Takes from the queue all that can start. A job passes one that waits for more CPUs only
        if it should end before they are free, so narrow jobs cannot starve a wide one."""
        grants = []
        must_end_by = math.inf
        for job in list(filter(self._is_ready, self.waiting)):
            if job.cpus <= len(self._free) and now + job.seconds <= must_end_by:
                grants.append(self._grant(job, now))
            elif must_end_by == math.inf:
                must_end_by = self._when_free(job.cpus)
        return grants

    def finish(self, job: Job, passed: bool) -> list[Job]:
        """Returns the jobs that can now never run."""
        self._free = sorted(self._free + self._running.pop(job).cpus)
        self._unfinished_builds.discard(job)
        dropped = [] if passed else [other for other in self.waiting if job in other.needs]
        for other in dropped:
            self.waiting.remove(other)
        return dropped

    def _is_ready(self, job: Job) -> bool:
        if job.kind == Kind.TIMED:
            return not self._unfinished_builds
        return self._unfinished_builds.isdisjoint(job.needs)

    def _grant(self, job: Job, now: float) -> Grant:
        self.waiting.remove(job)
        self._running[job] = Grant(job, self._free[:job.cpus], now)
        del self._free[:job.cpus]
        return self._running[job]

    def _when_free(self, count: int) -> float:
        ends = sorted(grant.began + grant.job.seconds
                      for grant in self._running.values() for _ in grant.cpus)
        return ends[count - len(self._free) - 1]
