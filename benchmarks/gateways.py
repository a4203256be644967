"""Auctions of 40 Zipf keys, and one write in nine, at rising rates: through gateways, and directly.

  gateway  Plain clients, spread over the servers' gateways.
  proxy    The same, with a `gimbal proxy` beside each server. This is all that 0.3.0 has.
  client   Gimbal's C++ client, connected to every server.

The servers are in three zones, and share this machine's CPUs. Plain clients all enter in one zone,
so that 100,000 auctions a second are a gateway's full rate. Each way is taken up to the first rate
whose p99 passes --p99-ms. To measure another release, name its program in $GIMBAL.
"""

import argparse
import math
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import Cluster, Process

from .auctions import AUCTION_KEYS, cpus_busy
from .rig.bad_link import enter_private_network
from .rig.cores import Cores, confined_to
from .rig.generator import Generator, size
from .rig.gimbal import gateways_of, gimbal_cluster
from .rig.table import show

Figures = dict[str, Any]

WAYS = ["gateway", "proxy", "client"]
ZONES = 3
# With the writes that go beside it.
KEYS_OF_AN_AUCTION = 45
CALM_SECONDS = 1.5


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=60, threads=1, generators=10, no_disk=True,
                        server_flags="--busy-poll off")
    add = parser.add_argument
    add("--ways", nargs="+", choices=WAYS, default=["gateway", "client"])
    add("--auctions", nargs="+", type=size, help="a second",
        default=[size(rate) for rate in "1K 10K 15K 20K 30K 40K 60K 80K 100K 140K".split()])
    add("--p99-ms", type=float, default=30, help="of the auctions")
    add("--records", type=size, default="3M", help="in all")
    add("--clients", type=int, default=300, help="each direct one has a connection to every server")
    add("--all-zones", action="store_true", help="spread the plain clients over every gateway")
    add("--seconds", type=float, default=3, help="of each rate")


def zone_of(server: str) -> list[str]:
    return ["--zone", f"z{int(server[1:]) % ZONES}"]


def packets_sent() -> int:
    """In this network namespace, with TCP's bare acknowledgements."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def entries(args: argparse.Namespace, cluster: Cluster) -> list[Process]:
    return cluster.servers if args.all_zones else cluster.servers[::ZONES]


def flags_for(way: str, args: argparse.Namespace, cluster: Cluster) -> list[Any]:
    if way == "client":
        return [cluster["s1"].address, "--client", "gimbal", "--maps", args.clients]
    proxies = ",".join(proxy.address for proxy in cluster.proxies)
    return [proxies if way == "proxy" else gateways_of(entries(args, cluster)), "--client", "plain"]


def measure(args: argparse.Namespace, cluster: Cluster, generator: Generator, way: str,
            rate: int) -> Figures:
    name = f"{way}-{rate}"
    groups = [[process.pid for process in group] for group in (cluster.servers, cluster.proxies)]
    with generator.driven(name, "--rate", rate * KEYS_OF_AN_AUCTION) as tell:
        time.sleep(CALM_SECONDS)
        tell("before")
        packets = packets_sent()
        servers, proxies, bidders = cpus_busy(args.seconds, *groups, [generator.pid])
        packets = packets_sent() - packets
        tell("unmeasured")
    phase = generator.summary(name)["phases"]["before"]
    # A generator that has fallen behind by the whole period has recorded nothing in it.
    auctions = phase.get("auctions", {"p50_us": math.inf, "p99_us": math.inf})
    return {
        "way": way,
        "auctions/s": rate,
        "p50 ms": auctions["p50_us"] / 1e3,
        "p99 ms": auctions["p99_us"] / 1e3,
        "packets": packets / args.seconds / rate,
        "servers' us": 1e6 * servers / rate,
        "proxies' us": 1e6 * proxies / rate if way == "proxy" else 0,
        "bidders' CPUs": bidders,
    }


def climb(args: argparse.Namespace, cores: Cores, cluster: Cluster, folder: Path,
          way: str) -> Iterator[Figures]:
    if way == "proxy":
        for server in entries(args, cluster):
            with confined_to(cores.of_server(cluster.servers.index(server))):
                cluster.add_proxy(*zone_of(server.name), seeds=[server])
    generator = Generator(args, cores, folder, *flags_for(way, args, cluster), "--keys",
                          args.records, "--zipf", 0.8, "--auction", AUCTION_KEYS, "--other-writers",
                          connections=args.clients * args.threads)
    for rate in args.auctions:
        yield (row := measure(args, cluster, generator, way, rate))
        if row["p99 ms"] > args.p99_ms:
            break
    for proxy in cluster.proxies:
        proxy.pause()


def run(args: argparse.Namespace, folder: Path) -> list[Figures]:
    enter_private_network()
    cores = Cores(args, crowded=True)
    with gimbal_cluster(args, cores, folder, "1G", zone_of,
                        gateways="gateway" in args.ways) as cluster:
        Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records).load()
        return [row for way in args.ways for row in climb(args, cores, cluster, folder, way)]


def render(rows: list[Figures]) -> str:
    """A line for each rate. Packets and CPU time are for one auction, with its writes."""
    lines = [list(rows[0]), *([show(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    return "\n".join(" ".join(map(str.rjust, line, widths)) for line in lines)
