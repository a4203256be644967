"""A day in minutes: one region after another turns hot under auctions, with the balancer on and off.

Each region is a range of slots that takes a share of all traffic for one shift. Servers' request
rates are the coordinator's, which are smoothed over two seconds.
"""

import concurrent.futures
import time

from .rig.balancing import peak_requests, steps
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, WORKLOADS, Generator
from .rig.gimbal import budget_for, gimbal_cluster

REGIONS = ["1000-1299", "9000-9099", "4000-5999", "14000-14499"]
STEADY_SECONDS = 10
EVEN = 1.2


def define(parser):
    add = parser.add_argument
    add("--keys", type=int, default=2_000_000, help="over all slots; each region has a tenth more")
    add("--rate", type=int, default=200_000, help="keys a second")
    add("--shifts", type=int, default=10, help="how many")
    add("--shift-seconds", type=int, default=60, help="the length of each")
    add("--hot-share", type=float, default=0.5, help="of all traffic, for the hot region")


def ranges(args):
    flags = ["--range", f"0-16383,keys={args.keys},share={1 - args.hot_share}"]
    for shift in range(args.shifts):
        start = STEADY_SECONDS + shift * args.shift_seconds
        flags += ["--range", f"{REGIONS[shift % len(REGIONS)]},keys={args.keys // 10},share={args.hot_share},"
                             f"from={start},until={start + args.shift_seconds}"]
    return flags


def watch_shift(args, cluster):
    """Seconds until the servers were even for good, their peak at the end, and the late steps."""
    start, uneven_until, steps_by_half_time = time.monotonic(), 0.0, 0
    # It stops short, so as not to see the next shift begin.
    while (elapsed := time.monotonic() - start) < args.shift_seconds - 2:
        if (ratio := peak_requests(cluster)) > EVEN:
            uneven_until = elapsed
        if elapsed < args.shift_seconds / 2:
            steps_by_half_time = len(steps(cluster))
        time.sleep(0.25)
    late_steps = len(steps(cluster)) - steps_by_half_time
    time.sleep(max(0, start + args.shift_seconds - time.monotonic()))
    return uneven_until, ratio, late_steps


def run_day(args, cores, folder, balancer):
    held = args.keys * (1 + args.shifts / 10) * RECORD_BYTES
    with gimbal_cluster(args, cores, folder, budget_for(held)) as cluster:
        generator = Generator(args, cores, folder, cluster.servers[0].address, *ranges(args))
        generator.load()
        cluster.admin("balancer", balancer)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            day = pool.submit(generator.run, f"day-{balancer}", *WORKLOADS["auction"], "--rate", args.rate,
                              "--warmup", 0, "--before", STEADY_SECONDS, "--no-control", "--after", 0,
                              "--event", f"sleep {args.shifts * args.shift_seconds}")
            time.sleep(STEADY_SECONDS)
            seconds, ratios, late_steps = zip(*(watch_shift(args, cluster) for _ in range(args.shifts)))
        summary = day.result()
        phases = summary["phases"]
        return {
            "balancer": balancer,
            f"seconds until within {EVEN}x of the mean, worst shift": max(seconds),
            "busiest server over the mean as a shift ends, worst": max(ratios),
            "steps: all / in the second halves of shifts": (len(steps(cluster)), sum(late_steps)),
            "p99 us: steady / the day / its worst second": (
                phases["before"]["all"]["p99_us"], phases["during"]["all"]["p99_us"],
                summary["worst_second"]["all"]["p99_us"]),
            "failed requests": phases["during"]["all"]["failed"],
        }


def run(args, folder):
    cores = Cores(args)
    return [run_day(args, cores, folder, balancer) for balancer in ("on", "off")]
