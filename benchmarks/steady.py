"""Gimbal's steady p99 over that of Debian's Redis Cluster, on the same CPUs and at the same rate.

The rate is a share of Redis's saturation. Both have three copies and no disks, and they take turns: the one that is
not being measured is idle.
"""

import contextlib

from .rig.cores import Cores
from .rig.generator import Generator, size
from .rig.gimbal import budget_for, gimbal_cluster, with_disks
from .rig.redis import redis_cluster
from .rig.table import show
from .rig.turns import compare, in_turns
from .rig.workloads import PROFILES, WORKLOADS


def named_rate(text):
    name, rate = text.split("=")
    return name, size(rate)


def define(parser):
    add = parser.add_argument
    add("--workload", nargs="+", default=["zipf", "uniform", "auction"],
        help="see benchmarks/rig/workloads.py",
        choices=[name for name, workload in WORKLOADS.items() if workload.records == PROFILES])
    add("--percent", nargs="+", type=int, default=[25, 50], help="of Redis's saturation")
    add("--saturation", nargs="+", type=named_rate, default=[], metavar="WORKLOAD=RATE",
        help="Redis's, in keys a second; those not given are measured")
    add("--scale", type=float, default=1, help="multiplies the number of records")
    add("--seconds", type=float, default=2, help="of each measurement")
    add("--rounds", type=int, default=3, help="of each measurement")
    parser.set_defaults(servers=6, background_cpus=1)


def measure_workload(args, generators, name):
    flags = [*WORKLOADS[name].flags, "--maps", 56, "--connections", generators["redis"].connections]
    saturation = dict(args.saturation).get(name) or generators["redis"].saturation(name, *flags, depths=(32, 100))
    for percent in args.percent:
        def measure(system, turn):
            return generators[system].run(f"{name}-{percent}-{system}-{turn}", *flags, "--rate",
                                          saturation * percent / 100, "--duration", args.seconds,
                                          quiet=True)["phases"]["before"]

        figures = in_turns(args.rounds, measure, list(generators))
        row = {"cell": f"{name}/{percent}", "Redis's saturation": float(saturation)}
        for series in ("all", "writes", "auctions"):
            if series in figures["redis"][0]:
                row |= compare(f"{series}: p99 us", figures, lambda phase: phase[series]["p99_us"])
        yield row | compare("all: p50 us", figures, lambda phase: phase["all"]["p50_us"])


def brief(rows):
    return "\n".join(["cell|Redis's saturation|p99 us of Redis / Gimbal|ratio: median / least / most|writes|auctions", *(
        "|".join(show(value) for name, value in row.items() if "p50" not in name and not name.startswith(
            ("writes: p99 us:", "auctions: p99 us:"))) for row in rows)])


def run(args, folder):
    cores, records = Cores(args), PROFILES.scaled(args.scale)
    with contextlib.ExitStack() as stack:
        addresses = {
            "redis": stack.enter_context(redis_cluster(args, cores, folder))[0].address,
            "gimbal": stack.enter_context(
                gimbal_cluster(with_disks(args, False), cores, folder, budget_for(records.bytes)))["s1"].address}
        generators = {system: Generator(args, cores, folder, address, *records.flags, connections=200)
                      for system, address in addresses.items()}
        for generator in generators.values():
            generator.load()
        return [row for name in args.workload for row in measure_workload(args, generators, name)]
