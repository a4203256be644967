"""What a run prints, and the logs and times that it leaves."""

import collections
import csv
import re
import shlex
import shutil
import subprocess
import time
import zlib
from dataclasses import dataclass
from pathlib import Path

from .job import Job, Kind
from .schedule import Grant

SHOWN_LINES_MAX = 200
PROGRESS_SECONDS = 60
# The number of runs whose failures are kept.
KEPT_RUNS = 10


@dataclass(frozen=True)
class Result:
    grant: Grant
    passed: bool
    seconds: float
    cpu_seconds: float


class Report:
    """Every job's output goes to `logs`, which is emptied first. A failure's output and files also
    go to a new folder in `failures`, where later runs leave them."""

    def __init__(self, jobs: list[Job], logs: Path, failures: Path) -> None:
        self.results: list[Result] = []
        self._began = time.monotonic()
        self._progress_at = 0.0
        self._left = collections.Counter(job.stage for job in jobs)
        self._failed: list[Job] = []
        self._skipped = 0
        self._dropped = 0
        self._logs = logs
        self._failures = failures / time.strftime("%Y-%m-%dT%H.%M.%S")
        shutil.rmtree(logs, ignore_errors=True)
        logs.mkdir(parents=True)
        for old in sorted(failures.glob("*"))[:-KEPT_RUNS]:
            shutil.rmtree(old, ignore_errors=True)

    def now(self) -> float:
        return time.monotonic() - self._began

    def log_of(self, job: Job) -> Path:
        readable = re.sub(r"[^\w.]+", "-", job.name)[:150]
        return self._logs / f"{readable}.{zlib.crc32(job.name.encode()):08x}.log"

    def add(self, result: Result, scratch: Path) -> None:
        job = result.grant.job
        self.results.append(result)
        self._left[job.stage] -= 1
        output = self.log_of(job).read_text(errors="replace")
        if result.passed:
            self._show_remarks(job, output)
        else:
            self._show_failure(result, output, self._keep(job, scratch))
        if job.kind == Kind.BUILD:
            self._say(f"{job.name} has ended")
        elif not self._left[job.stage]:
            self._say(f"{job.stage} has ended")
        elif self.now() >= self._progress_at + PROGRESS_SECONDS:
            self._say(f"{self._left.total()} jobs to go, {len(self._failed)} failed")

    def drop(self, jobs: list[Job]) -> None:
        """They will not run, since their build has failed."""
        self._left.subtract(job.stage for job in jobs)
        self._dropped += len(jobs)

    def close(self) -> bool:
        """Returns whether every job has run and passed."""
        self._write_times()
        self._show_stages()
        for job in self._failed:
            print(f"FAILED {job.name}")
        if self._failed:
            print(f"The logs of these are kept in {self._failures}.")
        if not_run := self._dropped + self._left.total():
            print(f"{not_run} jobs were not run.")
        self._say(f"in all; each job's output, and times.tsv, are in {self._logs}")
        passed = len(self.results) - len(self._failed) - self._skipped
        skipped = f", {self._skipped} skipped" if self._skipped else ""
        print(f"{passed} passed, {len(self._failed)} failed{skipped}", flush=True)
        return not self._failed and not not_run

    def _say(self, text: str) -> None:
        self._progress_at = self.now()
        print(f"[{self.now():4.0f} s] {text}", flush=True)

    def _show_remarks(self, job: Job, output: str) -> None:
        """pytest passes a test that it skipped, or that did not show its open bug."""
        for word, reason in re.findall(r"^(SKIPPED|XPASS) (.*)", output, re.M):
            self._skipped += word == "SKIPPED"
            self._say(f"skipped {job.name}: {reason[:300]}" if word == "SKIPPED"
                      else f"the bug did not show in {job.name}")

    def _keep(self, job: Job, scratch: Path) -> Path:
        self._failed.append(job)
        kept = self._failures / self.log_of(job).stem
        kept.mkdir(parents=True, exist_ok=True)
        shutil.copy(self.log_of(job), kept / "output.log")
        # Unlike shutil, this copes with sockets and pipes.
        subprocess.run(["mv", scratch, kept / "files"], check=False)
        return kept

    def _show_failure(self, result: Result, output: str, kept: Path) -> None:
        job = result.grant.job
        self._say(f"FAILED {job.name}, after {result.seconds:.0f} s on CPUs {result.grant.cpus}")
        lines = [line for line in output.splitlines() if not re.match(r"\[\d+/\d+\] ", line)]
        if len(lines) > SHOWN_LINES_MAX:
            lines[SHOWN_LINES_MAX // 2:-SHOWN_LINES_MAX // 2] = ["[...]"]
        settings = [f"{name}={value}" for name, value in job.environment.items()]
        print(*lines, f"To repeat it: {shlex.join(['env', *settings, *job.command])}",
              f"Its output and files are in {kept}\n", sep="\n", flush=True)

    def _show_stages(self) -> None:
        print("\nstage      jobs   from s     to s   CPU-s held   CPU-s used")
        stages = collections.defaultdict(list)
        for result in self.results:
            stages[result.grant.job.stage].append(result)
        for stage, results in stages.items():
            first = min(each.grant.began for each in results)
            last = max(each.grant.began + each.seconds for each in results)
            held = sum(each.seconds * len(each.grant.cpus) for each in results)
            used = sum(each.cpu_seconds for each in results)
            print(f"{stage:8} {len(results):6} {first:8.0f} {last:8.0f} {held:12.0f} {used:12.0f}")

    def _write_times(self) -> None:
        with open(self._logs / "times.tsv", "w") as file:
            table = csv.writer(file, delimiter="\t", lineterminator="\n")
            table.writerow(["began", "seconds", "cpus", "cpu_seconds", "passed", "job"])
            table.writerows([f"{each.grant.began:.1f}", f"{each.seconds:.1f}", len(each.grant.cpus),
                             f"{each.cpu_seconds:.1f}", each.passed, each.grant.job.name]
                            for each in self.results)
