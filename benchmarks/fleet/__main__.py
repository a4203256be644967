"""python3 -m benchmarks.fleet @PLAN --me HOST [--at UNIX_TIME] PHASE [flags]

Every machine runs the same command for each phase, and does its own part of it. See docs/fleet.md.
"""

import argparse
import resource
import shlex
import sys
import time
from pathlib import Path

from . import phases, report
from .plan import Plan


def hosts(text):
    return text.split(",")


def count(text):
    """A number such as 4000, 1.5M or 3G."""
    scale = {"K": 1e3, "M": 1e6, "G": 1e9}.get(text[-1])
    return round(float(text[:-1]) * scale if scale else float(text))


def define_plan(parser):
    add = parser.add_argument_group("the plan, which must be the same on every machine").add_argument
    add("--coordinator", required=True, help="Run the coordinator, etcd and gimbal check on this host.")
    add("--servers", type=hosts, required=True, help="Run the servers on these hosts, which are separated by commas.")
    add("--spare", required=True, help="Run the empty server that is added later on this host.")
    add("--clients", type=hosts, required=True, help="Send the traffic from these hosts.")
    add("--per-host", type=int, default=1, help="Run this many servers on each of their hosts.")
    add("--threads", type=int, default=3, help="Give each server this many shards.")
    add("--memory", default="29G", help="Give each server this --memory.")
    add("--server-flags", type=shlex.split, default=[], help="Add these flags to every gimbal server.")
    add("--port", type=int, default=7000, help="Use the ports from this one up.")
    add("--records", type=count, default=3_000_000_000)
    add("--bidders", type=count, default=4000, help="Run this many independent clients in all.")
    add("--kinds", type=hosts, default=["stock", "gimbal"],
        help="Run these kinds of client. The clients' hosts take them in turn.")
    add("--rate", type=count, default=100_000, help="Send this many keys a second in all.")
    add("--zipf", type=float, default=0.8)
    add("--move-bytes", type=count, default=20_000_000_000, help="Move this many bytes of keys and values.")
    add("--move-from", type=int, default=0, help="Begin the moving range at this slot.")
    add("--move-shares", type=float, default=1.8,
        help="Give the moving slots at most this many servers' shares of the traffic. Among 60 servers, 20 GB is 1.8 shares.")
    add("--before", type=int, default=20, help="Measure steady traffic for this many seconds before an event.")
    add("--after", type=int, default=10, help="Measure for this many seconds once the cluster is at rest again.")
    add("--limit", type=int, default=480, help="Watch an event for at most this many seconds.")
    add("--sample-every", type=int, default=1, help="Read each machine's metrics at intervals of this many seconds.")


def parse_args():
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.fleet", description=__doc__, fromfile_prefix_chars="@",
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter, allow_abbrev=False)
    parser.convert_arg_line_to_args = lambda line: shlex.split(line, comments=True)
    define_plan(parser)
    add = parser.add_argument
    add("--me", help="The name of this machine in the plan.")
    add("--at", type=int, default=int(time.time()), help="Begin the phase's measuring at this Unix time.")
    add("--name", help="Save the results under this name, if a phase is run more than once.")
    add("--gimbal", default="build/gimbal", help="The path of the gimbal program.")
    add("--results", type=Path, default=Path("build/fleet/results"), help="Keep what the report needs in this folder.")
    add("--scratch", type=Path, default=Path("build/fleet/scratch"), help="Keep all other files in this folder.")
    names = parser.add_subparsers(dest="phase", required=True)
    for name, phase in {**phases.PHASES, "report": report.Report}.items():
        phase.define(names.add_parser(name, help=phase.__doc__.splitlines()[0], description=phase.__doc__))
    return parser.parse_args()


def main():
    args = parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    _, descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    if args.phase == "report":
        return report.Report(Plan(args)).run()
    if args.me is None:
        raise SystemExit("--me must name this machine")
    return phases.PHASES[args.phase](Plan(args)).run()


main()
