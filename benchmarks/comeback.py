"""What it costs when a server goes away and comes back, under Zipf auctions of Gimbal's client.

  restart       `gimbal restart`
  maintenance   `gimbal maintenance`, SIGTERM, and a start 10 s later
  sigterm       SIGTERM, a start and `gimbal rebalance`
  crash         SIGKILL, a start at once and `gimbal rebalance`
  slow          a tenth of its CPU time for 6 s
  pause         no CPU time for 1.5 s
  lost          SIGKILL for good, so that the others repair all that it held
  rolling       `gimbal restart` of every server, a zone at a time

Each case gets a fresh cluster.
"""

import argparse
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import COPIES, Cluster, members, starving, within

from .rig import capacity
from .rig.cores import Cores, confined_to
from .rig.generator import RECORD_BYTES, Generator, size
from .rig.gimbal import budget_for, gimbal_cluster
from .rig.workloads import WORKLOADS

VICTIM = "s1"
ZONES = ("zone-a", "zone-b", "zone-c")


def define(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--event", nargs="+", choices=EVENTS, default=list(EVENTS), help="see above")
    add("--size", type=size, default=size("1G"), help="held by each server")
    add("--rate", type=int, default=50_000, help="keys a second")
    add("--load", type=float, help="as a share of capacity, whose search begins at --rate")
    parser.set_defaults(servers=6, threads=1, background_cpus=1)


def restart(cluster: Cluster) -> None:
    cluster.admin("restart", VICTIM)


def maintenance(cluster: Cluster) -> None:
    cluster.admin("maintenance", VICTIM)
    cluster[VICTIM].kill(signal.SIGTERM)
    time.sleep(10)
    cluster[VICTIM].start()


def stop_and_start(how: signal.Signals) -> Callable[[Cluster], None]:
    def event(cluster: Cluster) -> None:
        cluster[VICTIM].signal(how, spares_the_witness=True)
        cluster[VICTIM].wait(timeout=3600)
        cluster[VICTIM].start()
        cluster.wait_admitted()
        cluster.wait_healthy()
        cluster.admin("rebalance")
    return event


def slow(cluster: Cluster) -> None:
    with starving(cluster[VICTIM], stopped_ms=90, running_ms=10):
        time.sleep(6)


def pause(cluster: Cluster) -> None:
    cluster[VICTIM].pause()
    time.sleep(1.5)
    cluster[VICTIM].resume()


def lost(cluster: Cluster) -> None:
    cluster[VICTIM].signal(signal.SIGKILL, spares_the_witness=True)
    cluster[VICTIM].wait()
    within(3600, lambda: all(VICTIM not in members(tablet) and tablet["state"] == "ok"
                             for tablet in cluster.status()["tablets"]))


def rolling(cluster: Cluster) -> None:
    for zone in ZONES:
        cluster.admin("restart", zone)


EVENTS = {"restart": restart, "maintenance": maintenance, "sigterm": stop_and_start(signal.SIGTERM),
          "crash": stop_and_start(signal.SIGKILL), "slow": slow, "pause": pause, "lost": lost,
          "rolling": rolling}


def copied_bytes(cluster: Cluster) -> float:
    """By the processes that run now. Nothing is copied before the event."""
    addresses = (f"{one.host.address}:{cluster.http_port(one.name)}" for one in cluster.servers
                 if one.running())
    pages = (cluster.request(address, "GET", "/metrics")[1] for address in addresses)
    return sum(float(line.split()[-1]) for page in pages for line in page.splitlines()
               if line.startswith("gimbal_filled_bytes_total"))


def held_bytes(cluster: Cluster) -> int:
    time.sleep(2)  # Sizes are reported once a second.
    return sum(t["bytes"] for t in cluster.status()["tablets"] if VICTIM in members(t))


def zone_flags(server: str) -> list[str]:
    return ["--zone", ZONES[int(server[1:]) % len(ZONES)]]


def measure(args: argparse.Namespace, name: str, cluster: Cluster, cores: Cores,
            generator: Generator) -> dict[str, Any]:
    held = held_bytes(cluster)
    load = [*WORKLOADS["zipf"].flags, "--auction", 40, "--client", "gimbal"]
    rate = args.load * capacity.of_auctions(generator, args.rate, *load) if args.load else args.rate
    with generator.driven(name, *load, "--rate", rate) as tell:
        tell(f"event {name}")
        tell("before")
        time.sleep(3)
        tell("during")
        with confined_to(cores.of_server(0)):
            EVENTS[name](cluster)
        running = [one for one in cluster.servers if name != "lost" or one.name != VICTIM]
        cluster.wait_admitted(running)
        cluster.wait_healthy(server.name for server in running)
    affected = len(cluster.servers) if name == "rolling" else 1
    phases = generator.summary(name)["phases"]
    before, during = phases["before"], phases["during"]
    return {
        "case": name,
        "keys/s offered": rate,
        "MB held: before / after": (held / 1e6, held_bytes(cluster) / 1e6),
        "copied, over what it held": copied_bytes(cluster) / held / affected,
        "seconds until healthy": during["seconds"],
        "p99 us: before / during": (before["all"]["p99_us"], during["all"]["p99_us"]),
        "auctions: late / all": (during["late_auctions"], during["auctions"]["count"]),
        "slowest, ms: read / write": (during["reads"]["max_us"] / 1e3,
                                      during["writes"]["max_us"] / 1e3),
        "longest outage of any slots, ms": during["outage_ms"],
        "failed requests": during["all"]["failed"],
    }


def run(args: argparse.Namespace, folder: Path) -> list[dict[str, Any]]:
    cores, rows = Cores(args, crowded=True), []
    total = args.size * args.servers // COPIES
    memory = budget_for(total * COPIES / (args.servers - 1))
    for name in args.event:
        flags_of = zone_flags if name == "rolling" else lambda server: []
        with gimbal_cluster(args, cores, folder, memory, flags_of) as cluster:
            generator = Generator(args, cores, folder, cluster.servers[-1].address,
                                  "--keys", total // RECORD_BYTES)
            generator.load()
            rows.append(measure(args, name, cluster, cores, generator))
    return rows
