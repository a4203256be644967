import argparse
import contextlib
import os
import re
import signal
import sys

from . import times
from .job import CACHE, ROOT, Job
from .report import Report
from .runner import Runner
from .schedule import plan
from .stages import Stages


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev test", epilog="JOBS limits the CPUs used.")
    parser.add_argument("stages", nargs="*", metavar="STAGE",
                        help=f"by default all of: {' '.join(Stages.NAMES)}")
    parser.add_argument("-k", default="", metavar="PATTERN",
                        help="only the jobs whose names have this regular expression in them")
    parser.add_argument("--list", action="store_true",
                        help="print each job's CPUs, expected seconds and name, and run none")
    parser.add_argument("--record", action="store_true",
                        help="after a whole run, rewrite tools/ci/times.txt, which orders the jobs")
    arguments = parser.parse_args()
    if unknown := set(arguments.stages) - {*Stages.NAMES, "quick"}:
        parser.error(f"there is no stage {min(unknown)}; there are: {' '.join(Stages.NAMES)}")
    if arguments.record and (arguments.stages or arguments.k):
        parser.error("--record needs a run of every job")
    return arguments


def usable_cpus() -> list[int]:
    cpus = sorted(os.sched_getaffinity(0))
    limit = os.environ.get("JOBS") or str(len(cpus))
    if not limit.isdecimal() or int(limit) == 0:
        sys.exit(f"JOBS must be a positive number, not {limit!r}")
    return cpus[:int(limit)]


def choose_jobs(names: list[str], pattern: str) -> list[Job]:
    stages = Stages()
    tests = [job for name in dict.fromkeys(names or Stages.NAMES)
             for job in getattr(stages, name)() if re.search(pattern, job.name)]
    if not tests:
        sys.exit("No job matches.")
    return [*dict.fromkeys(build for job in tests for build in job.needs), *tests]


def main() -> bool:
    arguments = parse_arguments()
    os.chdir(ROOT)
    cpus = usable_cpus()
    jobs = choose_jobs(arguments.stages, arguments.k)
    plan(jobs, times.read(), len(cpus))
    if arguments.list:
        print(*(f"{job.cpus:2} {job.seconds:4.0f} {job.name}" for job in jobs), sep="\n")
        return True

    print(f"Running {len(jobs)} jobs on {len(cpus)} CPUs.", flush=True)
    report = Report(jobs, ROOT / "build/test-logs", CACHE / "failures")
    # The jobs have process groups of their own, so only the runner can end them.
    for ending in signal.SIGTERM, signal.SIGHUP:
        signal.signal(ending, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        Runner(jobs, cpus, report).run()
        if arguments.record:
            times.record(report.results)
    return report.close()


sys.exit(not main())
