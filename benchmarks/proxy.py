"""What the proxy adds to the median of an auction of 40 keys, over the client library. The goal is at most 150 us.

The same auctions are sent in turns with the library, and as 40 pipelined GETs through a proxy on a CPU of its own.
"""

import statistics

from .rig.cores import Cores
from .rig.generator import Generator
from .rig.gimbal import gimbal_cluster, proxy_for

AUCTION_KEYS = 40


def define(parser):
    parser.set_defaults(servers=6, background_cpus=1, generators=2, no_disk=True)
    add = parser.add_argument
    add("--rates", type=float, nargs="+", default=[40_000, 120_000],
        help="Measure at each of these rates, in keys a second.")
    add("--seconds", type=float, default=2, help="Make each measurement last this many seconds.")
    add("--turns", type=int, default=3, help="Measure this many times at each rate.")


def measure(args, generator, name, rate, *flags):
    summary = generator.run(name, "--auction", AUCTION_KEYS, "--writes", 0, "--rate", rate, "--warmup", 0.5,
                            "--duration", args.seconds, *flags, quiet=True)
    return summary["phases"]["before"]["auctions"]


def run(args, folder):
    cores, rows = Cores(args), []
    with gimbal_cluster(args, cores, folder, "512M") as cluster, proxy_for(args, cores, cluster) as (proxy, rest):
        direct = Generator(args, rest, folder, cluster["s1"].address, "--keys", 1_000_000, connections=1)
        relayed = Generator(args, rest, folder, proxy.address, "--keys", 1_000_000, connections=8)
        direct.load()
        for rate in args.rates:
            cpu_before = proxy.cpu_seconds()
            turns = [(measure(args, direct, f"library-{rate:.0f}-{turn}", rate, "--client", "gimbal"),
                      measure(args, relayed, f"proxy-{rate:.0f}-{turn}", rate)) for turn in range(args.turns)]
            added = [theirs["p50_us"] - ours["p50_us"] for ours, theirs in turns]
            rows.append({
                "keys/s": rate,
                **{f"{name} {field}": statistics.median(turn[side][field] for turn in turns)
                   for field in ("p50_us", "p99_us") for side, name in enumerate(["library", "proxy"])},
                "added us: least / median / most": (min(added), statistics.median(added), max(added)),
                "proxy's CPUs": (proxy.cpu_seconds() - cpu_before) / args.turns / (args.seconds + 0.5),
            })
    return rows
