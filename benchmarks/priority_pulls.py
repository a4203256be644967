"""How many pulls it takes to serve reads of keys that have not arrived, over a slow link.

A move is held to a crawl while uniform reads hit its range. Every link between two servers,
whichever of them dialled it, goes through a proxy that delays it; the reads' median shows that.
"""

import contextlib
import sys
import time
from pathlib import Path

from harness import Process

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import Shuttle, budget_for, gimbal_cluster

TARGET = "s1"
# Longer than the interval at which shards report their counts.
REPORT_SECONDS = 0.5


def define(parser):
    add = parser.add_argument
    add("--rate", type=int, default=50_000, help="reads a second")
    add("--seconds", type=float, default=10, help="of reading")
    add("--round-trip", type=float, default=1.0, help="milliseconds")
    add("--keys", type=int, default=10_000_000, help="so many that few are read twice")
    parser.set_defaults(servers=4, generators=4)


def host_of(name):
    return f"127.0.1.{name[1:]}"


def behind_proxy(name):
    return ["--host", host_of(name), "--bind", "127.0.0.1"]


def start_proxies(args, cluster, stack):
    """A server's first ports are for clients, who are not delayed; the rest are for its peers."""
    script = Path(__file__).with_name("rig") / "delay_proxy.py"
    for name, offsets, delay in [("clients", range(args.threads), 0),
                                 ("peers", range(args.threads, 2 * args.threads + 2), args.round_trip)]:
        routes = [f"{host_of(server.name)}:{server.port + offset}:{delay}"
                  for server in cluster.servers for offset in offsets]
        stack.callback(Process(f"proxy-{name}", 0, [sys.executable, script, *routes], cluster.folder).start().kill)


def run(args, folder):
    cores = Cores(args)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(gimbal_cluster(
            args, cores, folder, budget_for(args.keys * RECORD_BYTES), flags_of=behind_proxy,
            before_init=lambda cluster: start_proxies(args, cluster, stack)))
        shuttle = Shuttle.find(cluster, [TARGET])
        generator = Generator(args, cores, folder, cluster[TARGET].address, "--value-size", 20,
                              "--range", f"{shuttle.slots},keys={args.keys}", connections=8)
        generator.load()
        move = cluster.admin("move", shuttle.slots, "--to", TARGET, "--max-rate", "64K", "--no-wait", "--ownership-first")
        summary = generator.run("reads", "--rate", args.rate, "--writes", 0, "--warmup", 0,
                                "--duration", args.seconds)
        time.sleep(REPORT_SECONDS)
        move = cluster.http(f"/v1/moves/{move['id']}")

    reads = summary["phases"]["before"]["reads"]
    return [{
        "reads a second; failed": (reads["count"] / args.seconds, reads["failed"]),
        "keys pulled a second": move["priority_keys"] / args.seconds,
        "pull messages a second": move["priority_pulls"] / args.seconds,
        "read latency us: p50 / p99 / max": (reads["p50_us"], reads["p99_us"], reads["max_us"]),
        "p99 us of the worst second; when": (
            summary["worst_second"]["all"]["p99_us"], summary["worst_second"]["all"]["at_seconds"]),
    }]
