"""One machine's part of a bad day on many. journal/a-bad-day.md says how to run it."""

import argparse
import resource
from pathlib import Path

from . import report
from .floor_system import Floor
from .gimbal_system import Gimbal
from .machine import Machine
from .phases import PHASES
from .plan import Plan
from .redis_system import Redis
from .system import System

SYSTEMS: dict[str, type[System]] = {
    "gimbal": Gimbal, "redis": Redis, "valkey": Redis, "floor": Floor}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.bad_day", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("phase", choices=[*PHASES, "report"])
    add("--index", type=int, help="this machine's place in --hosts, from 0")
    add("--at", type=float, default=0, help="for play: the Unix time at which the day begins")
    add("--results", type=Path, default=Path("build/bad-day/results"), help="what report needs")
    add("--scratch", type=Path, default=Path("build/bad-day/scratch"), help="data and logs")
    Plan.define(parser)
    args = parser.parse_args()
    if args.phase == "report":
        for day in report.read_days(args.results):
            print(f"{day.text()}\n{day.draw()}\n")
        return
    plan = Plan.parse(args)
    if args.index not in range(len(plan.addresses)):
        raise SystemExit("--index must be this machine's place in --hosts")
    _, descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    machine = Machine(plan, args.index, args.results, args.scratch)
    PHASES[args.phase](machine, SYSTEMS[plan.system](machine), args.at)


main()
