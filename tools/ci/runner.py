"""Runs jobs as the schedule says, each in a process group of its own, confined to its CPUs."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from .job import Job
from .report import Report, Result
from .schedule import Grant, Schedule

# After Ctrl-C, for tests to stop their clusters.
CLEANUP_SECONDS = 10


@dataclass(frozen=True)
class Child:
    grant: Grant
    log: Path
    # Its TMPDIR, which is kept if it fails.
    scratch: Path


class Runner:
    def __init__(self, jobs: list[Job], cpus: list[int], report: Report) -> None:
        self._schedule = Schedule(jobs, cpus)
        self._report = report
        self._children: dict[int, Child] = {}

    def run(self) -> None:
        try:
            while self._schedule.waiting or self._children:
                for grant in self._schedule.start(self._report.now()):
                    self._spawn(grant)
                ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
                assert ended
                self._finish(ended.si_pid)
        finally:
            self._interrupt_all()

    def _spawn(self, grant: Grant) -> None:
        job = grant.job
        child = Child(grant, self._report.log_of(job), Path(tempfile.mkdtemp(prefix="gimbal-")))
        # Some tests run programs as another user.
        child.scratch.chmod(0o1777)
        # A shell's background jobs ignore Ctrl-C, and the programs under test would inherit that.
        command = ["env", "--default-signal", "taskset", "-c", ",".join(map(str, grant.cpus)),
                   *job.command]
        environment = {**os.environ, **job.environment,
                       "JOBS": str(job.cpus), "TMPDIR": str(child.scratch)}
        pid = os.posix_spawnp(command[0], command, environment, setpgroup=0, file_actions=[
            (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
            (os.POSIX_SPAWN_OPEN, 1, str(child.log), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
            (os.POSIX_SPAWN_DUP2, 1, 2)])
        self._children[pid] = child

    def _finish(self, pid: int) -> None:
        child = self._children.pop(pid)
        # What it left running would take from the next job on its CPUs.
        os.killpg(pid, signal.SIGKILL)
        _, status, usage = os.wait4(pid, 0)
        seconds = self._report.now() - child.grant.began
        result = Result(child.grant, status == 0, seconds, usage.ru_utime + usage.ru_stime)
        self._report.add(result, child.scratch)
        self._report.drop(self._schedule.finish(child.grant.job, result.passed))
        remove(child.scratch)

    def _interrupt_all(self) -> None:
        for pid in self._children:
            os.killpg(pid, signal.SIGINT)
        deadline = time.monotonic() + CLEANUP_SECONDS
        for pid, child in self._children.items():
            while time.monotonic() < deadline and not has_ended(pid):
                time.sleep(0.05)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
            remove(child.scratch)


def has_ended(pid: int) -> bool:
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT | os.WNOHANG) is not None


def remove(folder: Path) -> None:
    subprocess.run(["rm", "-rf", folder], check=False)
