"""What it costs when a server goes away and comes back, under Zipf auctions of Gimbal's client.

  restart       `gimbal restart`
  maintenance   `gimbal maintenance`, SIGTERM, and a start 10 s later
  sigterm       SIGTERM, a start and `gimbal rebalance`
  crash         SIGKILL, a start 1.5 s later and `gimbal rebalance`
  reboot        SIGKILL, a start once the repair has ended, and `gimbal rebalance`
  slow          a tenth of its CPU time for 6 s
  pause         no CPU time for 1.5 s

Each case gets a fresh cluster.
"""

import argparse
import mmap
import os
import re
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import COPIES, Cluster, members, starving, wait_until

from .rig.cores import Cores, confined_to
from .rig.generator import RECORD_BYTES, Generator, size
from .rig.gimbal import budget_for, gimbal_cluster
from .rig.workloads import WORKLOADS

VICTIM = "s1"


def define(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--event", nargs="+", choices=EVENTS, default=list(EVENTS), help="see above")
    add("--size", type=size, default=size("1G"), help="held by each server")
    add("--rate", type=int, default=50_000, help="keys a second")
    parser.set_defaults(servers=6, threads=1, background_cpus=1)


def restart(cluster: Cluster) -> None:
    cluster.admin("restart", VICTIM)


def maintenance(cluster: Cluster) -> None:
    cluster.admin("maintenance", VICTIM)
    cluster[VICTIM].kill(signal.SIGTERM)
    time.sleep(10)
    cluster[VICTIM].start()


def await_repair(cluster: Cluster) -> None:
    wait_until(lambda: all(VICTIM not in members(tablet) and tablet["state"] == "ok"
                           for tablet in cluster.status()["tablets"]), "the repair", timeout=3600)
    cluster.admin("balancer", "on")


def stop_and_start(how: signal.Signals,
                   meanwhile: Callable[[Cluster], None]) -> Callable[[Cluster], None]:
    def event(cluster: Cluster) -> None:
        cluster[VICTIM].signal(how, spares_the_witness=True)
        cluster[VICTIM].wait(timeout=3600)
        meanwhile(cluster)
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


EVENTS = {"restart": restart, "maintenance": maintenance,
          "sigterm": stop_and_start(signal.SIGTERM, lambda cluster: None),
          "crash": stop_and_start(signal.SIGKILL, lambda cluster: time.sleep(1.5)),
          "reboot": stop_and_start(signal.SIGKILL, await_repair), "slow": slow, "pause": pause}


def copied_bytes(cluster: Cluster) -> float:
    """By the processes that run now. Nothing is copied before the event."""
    addresses = (f"{one.host.address}:{cluster.http_port(one.name)}" for one in cluster.servers)
    pages = (cluster.request(address, "GET", "/metrics")[1] for address in addresses)
    return sum(float(line.split()[-1]) for page in pages for line in page.splitlines()
               if line.startswith("gimbal_filled_bytes_total"))


def load_seconds(cluster: Cluster) -> float:
    """Of the victim's slowest shard, the last time that it started."""
    loads = re.findall(r"loaded \d+ records in ([\d.]+) s", cluster[VICTIM].log())
    return max(map(float, loads[-cluster.threads:]), default=0.0)


def read_seconds(folder: Path) -> float:
    """For only reading its files past the cache, four at a time."""
    def read(paths: list[Path]) -> None:
        with mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS) as buffer:
            buffer.madvise(mmap.MADV_HUGEPAGE)
            for path in paths:
                with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
                    file.readinto(buffer)

    files, began = sorted(folder.glob("*/*.log")), time.monotonic()
    with ThreadPoolExecutor(4) as readers:
        list(readers.map(read, (files[first::4] for first in range(4))))
    return time.monotonic() - began


def held_bytes(cluster: Cluster) -> int:
    time.sleep(2)  # Sizes are reported once a second.
    return sum(t["bytes"] for t in cluster.status()["tablets"] if VICTIM in members(t))


def measure(name: str, cluster: Cluster, cores: Cores, generator: Generator,
            rate: int) -> dict[str, Any]:
    held = held_bytes(cluster)
    load = [*WORKLOADS["zipf"].flags, "--auction", 40, "--client", "gimbal", "--rate", rate]
    with generator.driven(name, *load) as tell:
        tell(f"event {name}")
        tell("before")
        time.sleep(3)
        tell("during")
        with confined_to(cores.of_server(0)):
            EVENTS[name](cluster)
        cluster.wait_admitted()
        cluster.wait_healthy()
    phases = generator.summary(name)["phases"]
    before, during = phases["before"], phases["during"]
    row = {
        "case": name,
        "MB held: before / after": (held / 1e6, held_bytes(cluster) / 1e6),
        "copied, over what it held": copied_bytes(cluster) / held,
        "seconds until healthy": during["seconds"],
        "p99 us: before / during": (before["all"]["p99_us"], during["all"]["p99_us"]),
        "failed requests": during["all"]["failed"],
    }
    cluster[VICTIM].kill()
    seconds = (load_seconds(cluster), read_seconds(cluster.folder / VICTIM))
    return {**row, "seconds to load / to read": seconds}


def run(args: argparse.Namespace, folder: Path) -> list[dict[str, Any]]:
    cores, rows = Cores(args), []
    total = args.size * args.servers // COPIES
    memory = budget_for(total * COPIES / (args.servers - 1))
    for name in args.event:
        with gimbal_cluster(args, cores, folder, memory) as cluster:
            generator = Generator(args, cores, folder, cluster.servers[-1].address,
                                  "--keys", total // RECORD_BYTES)
            generator.load()
            rows.append(measure(name, cluster, cores, generator, args.rate))
    return rows
