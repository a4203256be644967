"""What a write costs the servers over its three copies, and how long it takes.

  auctions  each shard has 25,000 reads and 3,100 writes a second from many clients, as in a large
            cluster. A write's cost is what it adds to the same reads without writes.
  lone      1,000 writes a second, and nothing else
  serial    a few clients, each of which waits for every write
  loop      50 clients, each of which waits for every request; one in nine is a write
  pipeline  batches of 100 writes, as fast as they go
  large     the same for single writes of 100 KB

A case is one of those, then /gimbal or /stock for the client, and for auctions perhaps /RATE, the
keys a second of each shard. Gimbal's client gives every write a ONCE name.
"""

import argparse
import contextlib
import re
import statistics
import time
import urllib.request
from pathlib import Path
from typing import Any

from harness import GIMBAL, Cluster

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, size
from .rig.gimbal import budget_for, gimbal_cluster
from .rig.turns import in_turns

Figures = dict[str, Any]

CASES = ["auctions/gimbal", "auctions/stock", "lone/stock", "serial/stock", "loop/stock",
         "pipeline/stock", "pipeline/gimbal", "large/stock"]
FLAGS = {
    "lone": "--writes 1 --rate 1000",
    "serial": "--writes 1 --concurrency 1",
    "loop": "--concurrency 50 --connections 50",
    "pipeline": "--writes 1 --batch 100 --concurrency 32",
    "large": "--writes 1 --value-size 100000 --range 0-16382,keys=2000 --concurrency 16",
}
# An auction of 40 keys on 60 servers puts so many in a message.
KEYS_PER_MESSAGE = {"gimbal": 2.6, "stock": 1.3}
WRITE_SHARE = 1 / 9
# For the outcomes of ONCE, and the large values.
SPARE_BYTES = 1_000_000_000


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=3, threads=1, generators=8, no_disk=True,
                        server_flags="--busy-poll off")
    add = parser.add_argument
    add("cases", nargs="*", default=CASES)
    add("--programs", nargs="+", type=Path, default=[GIMBAL], help="their clusters take turns")
    add("--disk", dest="no_disk", action="store_false", help="give the servers a --data-dir")
    add("--keys", type=int, default=1_000_000, help="in all")
    add("--clients", type=int, default=500, help="for each shard of a server, in auctions")
    add("--rounds", type=int, default=3, help="of each case")
    add("--seconds", type=float, default=2, help="of each measurement")


def segments_sent() -> int:
    """By all of this machine's TCP connections."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def busy_seconds(cluster: Cluster) -> float:
    """What the shards spent on their input, which leaves out polling, sleeping and waking."""
    urls = (f"http://127.0.0.1:{cluster.http_port(s.name)}/metrics" for s in cluster.servers)
    pages = b"".join(urllib.request.urlopen(url).read() for url in urls)
    return sum(map(float, re.findall(rb"^gimbal_busy_seconds_total\S* (\S+)", pages, re.M)))


def observe(args: argparse.Namespace, cluster: Cluster, generator: Generator, name: str,
            *flags: object) -> Figures:
    """The generator's figures, with the servers' CPUs and the packets a second."""
    def counts() -> list[float]:
        cpu = sum(server.cpu_seconds() for server in cluster.servers)
        return [time.monotonic(), cpu, segments_sent(), busy_seconds(cluster)]

    with generator.driven(name, "--warmup", 0.7, *flags) as tell:
        tell("before")
        before = counts()
        time.sleep(args.seconds)
        seconds, cpu, packets, busy = (now - then for now, then in zip(counts(), before))
    phase = generator.summary(name)["phases"]["before"]
    if phase["all"]["failed"] > 0:
        raise SystemExit(f"requests failed in {name}")
    return {**phase, "cpus": cpu / seconds, "packets": packets / seconds, "busy": busy / seconds}


def auction_flags(args: argparse.Namespace, client: str) -> list[object]:
    # Gimbal's client reads from any of the three copies.
    asked = args.servers / 3 if client == "gimbal" else args.servers / 2
    clients = args.clients * args.threads
    return ["--auction", round(KEYS_PER_MESSAGE[client] * asked), "--zipf", 0.8,
            "--maps", clients, "--connections", clients]


def measure(args: argparse.Namespace, cluster: Cluster, generator: Generator, case: str,
            name: str) -> Figures:
    kind, client, *words = case.split("/")
    reads = {"cpus": 0.0, "packets": 0.0, "busy": 0.0}
    if kind == "auctions":
        rate = size(words[0] if words else "28K") * args.servers * args.threads
        flags = ["--client", client, *auction_flags(args, client)]
        reads = observe(args, cluster, generator, f"{name}-reads", *flags,
                        "--rate", rate * (1 - WRITE_SHARE), "--writes", 0)
        mixed = observe(args, cluster, generator, name, *flags, "--rate", rate)
    else:
        mixed = observe(args, cluster, generator, name, "--client", client, *FLAGS[kind].split())
    writes = mixed["writes"]["count"] / mixed["seconds"]
    return {"writes/s": writes,
            "CPU us": 1e6 * (mixed["cpus"] - reads["cpus"]) / writes,
            "busy us": 1e6 * (mixed["busy"] - reads["busy"]) / writes,
            "packets": (mixed["packets"] - reads["packets"]) / writes,
            "p50 us": mixed["writes"]["p50_us"],
            "p99 us": mixed["writes"]["p99_us"],
            "reads' p99": mixed.get("reads", {}).get("p99_us", 0.0),
            "% CPU": 100 * mixed["cpus"] / args.servers / args.threads}


def run(args: argparse.Namespace, folder: Path) -> list[Figures]:
    cores, rigs, rows = Cores(args), [], []
    memory = budget_for(args.keys * RECORD_BYTES * 3 / args.servers + SPARE_BYTES)
    with contextlib.ExitStack() as stack:
        for program in args.programs:
            def cluster_of(*shape: Any) -> Cluster:
                cluster = Cluster(*shape)
                cluster.program = Path(program).resolve()
                return cluster

            cluster = stack.enter_context(
                gimbal_cluster(args, cores, folder, memory, kind=cluster_of))
            generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys,
                                  connections=32 * args.threads)
            generator.load()
            rigs.append((cluster, generator))
        for case in args.cases:
            def once(index: int, turn: int) -> Figures:
                return measure(args, *rigs[index], case, f"{case.replace('/', '-')}-{index}-{turn}")

            for index, rounds in in_turns(args.rounds, once, range(len(rigs))).items():
                row = {name: tuple(float(one[name]) for one in rounds) for name in rounds[0]}
                rows.append({"case": case, "program": index + 1, **row})
    return rows


def brief(rows: list[Figures]) -> str:
    """The medians of the rounds."""
    names = list(rows[0])[2:]
    lines = [f"{row['case']} {row['program']}: "
             + " ".join(f"{statistics.median(row[name]):.4g}" for name in names) for row in rows]
    return "\n".join([", ".join(names), *lines])
