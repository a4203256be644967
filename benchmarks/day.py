"""A day in minutes: one region after another turns hot under auctions, with the balancer on and off.

Each region is a range of slots that takes a share of all traffic for one shift. Servers' request
rates are the coordinator's, which are smoothed over two seconds.
"""

import concurrent.futures
import math
import statistics
import time

from .rig.balancing import peak_requests, steps
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster

REGIONS = ["1000-1299", "9000-9099", "4000-5999", "14000-14499", "7000-7199",
           "11000-11999", "2500-2599", "15500-15899", "6200-6999", "12500-12749"]
WARMUP_SECONDS = 3
STEADY_SECONDS = 15
EVEN = 1.2
FLAT = 1.5


def define(parser):
    parser.set_defaults(background_cpus=1)
    add = parser.add_argument
    add("--keys", type=int, default=2_000_000, help="over all slots; each region has a tenth more")
    add("--rate", type=int, default=600_000, help="keys a second")
    add("--shifts", type=int, default=10, choices=range(1, len(REGIONS) + 1), help="how many")
    add("--shift-seconds", type=int, default=60, help="the length of each")
    add("--ramp", type=int, default=10, help="seconds at a shift's start in which one region rises and the last falls")
    add("--balancer", nargs="+", choices=("on", "off"), default=["on", "off"], help="a day for each")
    add("--hot-share", type=float, default=0.5, help="of all traffic, for the hot region")


def ranges(args):
    flags = ["--range", f"0-16383,keys={args.keys},share={1 - args.hot_share}"]
    for shift in range(args.shifts):
        start = STEADY_SECONDS + shift * args.shift_seconds
        flags += ["--range", f"{REGIONS[shift]},keys={args.keys // 10},share={args.hot_share},"
                             f"from={start},until={start + args.shift_seconds + args.ramp},ramp={args.ramp}"]
    return flags


def watch_shift(args, cluster, start):
    """Seconds until the servers were even for good, their peak at the end, and the late steps."""
    time.sleep(max(0, start - time.time()))
    uneven_until, steps_by_half_time = 0.0, 0
    # It stops short, so as not to see the next shift begin.
    while (elapsed := time.time() - start) < args.shift_seconds - 2:
        if (ratio := peak_requests(cluster)) > EVEN:
            uneven_until = elapsed
        if elapsed < args.shift_seconds / 2:
            steps_by_half_time = len(steps(cluster))
        time.sleep(0.25)
    late_steps = len(steps(cluster)) - steps_by_half_time
    return uneven_until, ratio, late_steps


def p99_by_halves(args, summary):
    """Each second's p99, in the first halves of shifts and in the second, when little should move."""
    halves = ([], [])
    day = summary["timeline"]["all"][STEADY_SECONDS:][:args.shifts * args.shift_seconds]
    for second, p99 in enumerate(day):
        halves[2 * (second % args.shift_seconds) >= args.shift_seconds].append(math.inf if p99 is None else p99)
    return halves


def run_day(args, cores, folder, balancer):
    held = args.keys * (1 + args.shifts / 10) * RECORD_BYTES
    with gimbal_cluster(args, cores, folder, budget_for(held)) as cluster:
        generator = Generator(args, cores, folder, cluster.servers[0].address, *ranges(args))
        generator.load()
        cluster.admin("balancer", balancer)
        start = time.time() + WARMUP_SECONDS
        with concurrent.futures.ThreadPoolExecutor() as pool:
            day = pool.submit(generator.run, f"day-{balancer}", "--auction", 40, "--rate", args.rate,
                              "--start-at", start, "--window", 1, "--maps", 32,
                              "--before", STEADY_SECONDS, "--no-control", "--after", 0,
                              "--event", f"sleep {args.shifts * args.shift_seconds}", quiet=True)
            seconds, ratios, late_steps = zip(*(
                watch_shift(args, cluster, start + STEADY_SECONDS + shift * args.shift_seconds)
                for shift in range(args.shifts)))
        summary = day.result()
        phases = summary["phases"]
        steady = phases["before"]["all"]["p99_us"]
        halves = p99_by_halves(args, summary)
        return {
            "balancer": balancer,
            f"seconds until within {EVEN}x of the mean, worst shift": max(seconds),
            "busiest server over the mean as a shift ends, worst": max(ratios),
            "steps: all / in the second halves of shifts": (len(steps(cluster)), sum(late_steps)),
            "p99 us: steady / the day / its worst second": (
                steady, phases["during"]["all"]["p99_us"], summary["worst_second"]["all"]["p99_us"]),
            "the median second's p99, in first / second halves": tuple(map(statistics.median, halves)),
            f"seconds over {FLAT}x of steady, likewise": tuple(sum(p99 > FLAT * steady for p99 in half)
                                                              for half in halves),
            "auctions over 10 ms": phases["during"]["late_auctions"] / phases["during"]["auctions"]["count"],
            "tablets at the end": len(cluster.status()["tablets"]),
            "failed requests": phases["during"]["all"]["failed"],
        }


def run(args, folder):
    cores = Cores(args)
    return [run_day(args, cores, folder, balancer) for balancer in args.balancer]
