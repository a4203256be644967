"""One machine's part of a whole run on many. docs/benchmarks.md says how to run it."""

import argparse
import resource
from pathlib import Path

from ..bad_day.machine import Machine
from ..bad_day.plan import Plan
from .run import Run
from .settings import Settings
from .stages import STAGES, play

# The bad day's own settings, which mean nothing here.
UNUSED = ("system", "no_pin", "marked_reload", "unit", "events", "zoned", "no_causes", "router")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.fleet", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--index", type=int, required=True, help="this machine's place in --hosts, from 0")
    add("--stages", default=",".join(STAGES), help="with commas")
    add("--results", type=Path, default=Path("build/fleet/results"), help="the figures, as JSON")
    add("--scratch", type=Path, default=Path("build/fleet/scratch"), help="data and logs")
    Plan.define(parser, but=UNUSED)
    Settings.define(parser)
    parser.set_defaults(kinds="plain", bidders=4000, zipf=0.8)
    args = parser.parse_args()
    plan = Plan.parse(args, **{name: getattr(Plan, name) for name in UNUSED})
    if args.index not in range(len(plan.addresses)):
        parser.error("--index must be this machine's place in --hosts")
    stages = args.stages.split(",")
    if not set(stages) <= STAGES.keys():
        parser.error(f"the stages are {', '.join(STAGES)}")
    if "operate" in stages and not plan.rate:
        parser.error("the stage operate needs a --rate")
    _, descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    run = Run(Machine(plan, args.index, args.results, args.scratch), Settings.parse(args),
              args.results)
    try:
        play(run, stages)
    finally:
        run.save_samples()
    if not run.is_sound:
        raise SystemExit("an answer, a record or the history was wrong, or a record was not read")


main()
