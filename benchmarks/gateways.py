"""Auctions of 40 Zipf keys, and one write in nine, at rising rates: through gateways, and directly.

  gateway  Plain clients, spread over the servers' gateways.
  proxy    The same, with a `gimbal proxy` beside each server. This is all that 0.3.0 has.
  client   Gimbal's C++ client, connected to every server.
  redis    A stock client at a Redis Cluster with three copies, on the same CPUs. It is the
           `redis-server` on the PATH.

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
from .rig.redis import redis_cluster
from .rig.table import show

Figures = dict[str, Any]

WAYS = ["gateway", "proxy", "client", "redis"]
ZONES = 3
# With the writes that go beside it.
KEYS_OF_AN_AUCTION = 45
CALM_SECONDS = 1.5


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=60, threads=1, generators=10, no_disk=True,
                        server_flags="--busy-poll off")
    add = parser.add_argument
    add("--ways", nargs="+", choices=WAYS, default=["gateway", "client"],
        help="name one again for another run")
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


def gateway_seconds(processes: list[Process]) -> float:
    """The CPU time of their gateways' threads. A server with no core to spare has none."""
    threads = (thread for process in processes
               for thread in Path(f"/proc/{process.pid}/task").iterdir())
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads
               if (thread / "comm").read_text() == "gateway\n") / 1e9


def measure(args: argparse.Namespace, serving: list[Process], generator: Generator, way: str,
            rate: int) -> Figures:
    name = f"{way}-{rate}"
    with generator.driven(name, "--rate", rate * KEYS_OF_AN_AUCTION) as tell:
        time.sleep(CALM_SECONDS)
        tell("before")
        began, packets, gateways = time.monotonic(), packets_sent(), gateway_seconds(serving)
        [servers] = cpus_busy(args.seconds, [process.pid for process in serving])
        packets, gateways = packets_sent() - packets, gateway_seconds(serving) - gateways
        auctions = rate * (time.monotonic() - began)
        tell("unmeasured")
    phase = generator.summary(name)["phases"]["before"]

    def ms(series: str, figure: str) -> float:
        # A generator that has fallen behind by the whole period has recorded nothing in it.
        return float(phase[series][f"{figure}_us"]) / 1e3 if series in phase else math.inf

    return {
        "way": way,
        "auctions/s": rate,
        "p50 ms": ms("auctions", "p50"),
        "p99 ms": ms("auctions", "p99"),
        "writes'": ms("writes", "p99"),
        "lag": ms("send_lag", "p99"),
        "packets": packets / auctions,
        "CPU us": 1e6 * servers / rate,
        "gateways'": 1e6 * gateways / auctions,
    }


def climb(args: argparse.Namespace, cores: Cores, serving: list[Process], folder: Path, way: str,
          flags: list[Any]) -> Iterator[Figures]:
    generator = Generator(args, cores, folder, *flags, "--keys", args.records, "--zipf", 0.8,
                          "--auction", AUCTION_KEYS, "--other-writers",
                          connections=args.clients * args.threads)
    for rate in args.auctions:
        yield (row := measure(args, serving, generator, way, rate))
        if row["p99 ms"] > args.p99_ms:
            break


def run_gimbal(args: argparse.Namespace, cores: Cores, folder: Path,
               ways: list[str]) -> Iterator[Figures]:
    with gimbal_cluster(args, cores, folder, "1G", zone_of, gateways="gateway" in ways) as cluster:
        Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records).load()
        for way in ways:
            for server in entries(args, cluster) if way == "proxy" else []:
                with confined_to(cores.of_server(cluster.servers.index(server))):
                    cluster.add_proxy(*zone_of(server.name), seeds=[server])
            yield from climb(args, cores, [*cluster.servers, *cluster.proxies], folder, way,
                             flags_for(way, args, cluster))
            for proxy in cluster.proxies:
                proxy.pause()


def run_redis(args: argparse.Namespace, cores: Cores, folder: Path) -> Iterator[Figures]:
    """Only the primaries' CPU time is counted."""
    with redis_cluster(args, cores, folder) as primaries:
        address = primaries[0].address
        Generator(args, cores, folder, address, "--keys", args.records).load()
        for _ in range(args.ways.count("redis")):
            yield from climb(args, cores, primaries, folder, "redis",
                             [address, "--maps", args.clients])


def run(args: argparse.Namespace, folder: Path) -> list[Figures]:
    enter_private_network()
    cores = Cores(args, crowded=True)
    own_ways = [way for way in args.ways if way != "redis"]
    return [*(run_gimbal(args, cores, folder, own_ways) if own_ways else []),
            *(run_redis(args, cores, folder) if "redis" in args.ways else [])]


def render(rows: list[Figures]) -> str:
    """A line for each rate, with the p99 of the writes and of the generator's lag. Packets and CPU
    time are for one auction with its writes, and the gateways' time is a part of the whole."""
    lines = [list(rows[0]), *([show(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    return "\n".join(" ".join(map(str.rjust, line, widths)) for line in lines)
