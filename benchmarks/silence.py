"""What Zipf auctions see when machines fall silent, for good or for a moment.

  silent    one server stops, and closes no connection; the figures are of the next 1.5 s
  unsteady  the same after two stalls, which make the verdict slower
  stalls    every server stops for 50 to 500 ms, at random times

A case is one of those, and then /gimbal or /stock for the client. Each gets a fresh cluster.
"""

import argparse
import random
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import COPIES, Cluster

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, size
from .rig.gimbal import budget_for, gimbal_cluster

Tell = Callable[[str], None]


def define(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("cases", nargs="*", help="see above",
        default=[f"{fault}/{client}" for fault in FAULTS for client in ("gimbal", "stock")])
    add("--records", type=size, default=size("1M"), help="in the whole cluster")
    add("--rate", type=size, default=size("200K"), help="keys a second")
    add("--seconds", type=float, default=60, help="of stalls")
    add("--stall-every", type=float, default=10, help="mean seconds between one server's stalls")
    add("--seed", type=int, default=1, help="of the stalls")


def stall(cluster: Cluster, index: int, seconds: float) -> None:
    cluster.servers[index].pause()
    time.sleep(seconds)
    cluster.servers[index].resume()


def silent(args: argparse.Namespace, cluster: Cluster, tell: Tell) -> None:
    tell("during")
    cluster.servers[0].pause()
    time.sleep(1.5)


def unsteady(args: argparse.Namespace, cluster: Cluster, tell: Tell) -> None:
    tell("unmeasured")
    for index in (1, 2):
        stall(cluster, index, 0.4)
        time.sleep(2)
        cluster.wait_healthy()
    silent(args, cluster, tell)


def stalls(args: argparse.Namespace, cluster: Cluster, tell: Tell) -> None:
    dice = random.Random(args.seed)
    timetable: list[tuple[float, Callable[[], None]]] = []
    for server in cluster.servers:
        at = 0.0
        while (at := at + dice.expovariate(1 / args.stall_every)) < args.seconds:
            timetable.append((at, server.pause))
            at += dice.uniform(0.05, 0.5)
            timetable.append((at, server.resume))
    tell("during")
    start = time.monotonic()
    for at, act in sorted(timetable, key=lambda entry: entry[0]):
        time.sleep(max(0, start + at - time.monotonic()))
        act()
    time.sleep(max(0, start + args.seconds - time.monotonic()))


FAULTS = {"silent": silent, "unsteady": unsteady, "stalls": stalls}


def filled_bytes(cluster: Cluster) -> float:
    ports = (cluster.http_port(server.name) for server in cluster.servers if server.running())
    text = "".join(cluster.request(f"127.0.0.1:{port}", "GET", "/metrics")[1] for port in ports)
    return sum(map(float, re.findall(r"^gimbal_filled_bytes_total\S* (\S+)", text, re.M)))


def last_epoch(cluster: Cluster) -> int:
    return max(int(tablet["epoch"]) for tablet in cluster.status()["tablets"])


def measure(args: argparse.Namespace, cluster: Cluster, generator: Generator,
            case: str) -> dict[str, Any]:
    fault, client = case.split("/")
    epoch = last_epoch(cluster)
    with generator.driven(f"{fault}-{client}", "--auction", 40, "--zipf", 0.99, "--client", client,
                          "--rate", args.rate, "--maps", 28) as tell:
        tell("before")
        time.sleep(2)
        FAULTS[fault](args, cluster, tell)
        tell("unmeasured")
        if fault != "stalls":
            cluster.servers[0].kill()
    phases = generator.summary(f"{fault}-{client}")["phases"]
    before, during = phases["before"]["auctions"], phases["during"]
    return {
        "case": case,
        "auctions before, us: p50 / p99": (before["p50_us"], before["p99_us"]),
        "auctions: late / all": (during["late_auctions"], during["auctions"]["count"]),
        "slowest, ms: read / write": (during["reads"]["max_us"] / 1e3,
                                      during["writes"]["max_us"] / 1e3),
        "failed requests": during["all"]["failed"],
        "epochs spent / MB copied": (last_epoch(cluster) - epoch, filled_bytes(cluster) / 1e6),
    }


def run(args: argparse.Namespace, folder: Path) -> list[dict[str, Any]]:
    for case in args.cases:
        if not re.fullmatch(f"({'|'.join(FAULTS)})/(gimbal|stock)", case):
            raise SystemExit(f"there is no case {case}; see --help")
    cores = Cores(args, crowded=True)
    memory = budget_for(args.records * RECORD_BYTES * COPIES / (args.servers - 1))
    rows = []
    for case in args.cases:
        with gimbal_cluster(args, cores, folder, memory) as cluster:
            generator = Generator(args, cores, folder, cluster.servers[-1].address,
                                  "--keys", args.records, connections=28 * args.threads)
            generator.load()
            rows.append(measure(args, cluster, generator, case))
    return rows
