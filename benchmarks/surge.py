"""What is served during and after a surge to several times what the links or the CPUs can do.

links  Each server has 40 Mbit/s both ways, and values have 4 KB, so that the CPUs are mostly idle.
cpus   Packets cost the servers more CPU time, as in `overload`.

A request is served if it is answered within the 2 s that its client waits, repeats included. The
capacity is the highest rate at which none fails, and the typical auction takes at most 20 ms; or
150 ms through gateways, which gather requests, and send an auction's values over one link. Each
surge has a fresh cluster, which runs at half of the capacity before and after it.
"""

import argparse
import contextlib
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import NetworkedCluster

from .overload import STEP_SECONDS, Row, late_share, offer, with_costly_packets
from .rig.cores import Cores
from .rig.generator import Generator
from .rig.gimbal import gateways_of, gimbal_cluster

MEGABITS = 40
TYPICAL_US_MAX = {"stock": 20_000, "gimbal": 20_000, "plain": 150_000}
CALM_STEPS, STEPS_AFTER = 6, 24
# For each server, in keys a second.
FIRST_RATE = {"links": 300, "cpus": 4000}
CLIENTS = {"links": 32, "cpus": 500}


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--limit", nargs="+", choices=CLIENTS, default=list(CLIENTS),
                        help="what runs out")
    kinds = ["stock", "gimbal", "plain"]
    parser.add_argument("--kinds", nargs="+", choices=kinds, default=kinds, help="of clients")
    parser.add_argument("--times", nargs="+", type=float, default=[5], help="the capacity")
    parser.add_argument("--seconds", type=float, default=60, help="of each surge")
    parser.add_argument("--capacity", type=float, help="in keys a second, in place of a search")
    parser.add_argument("--clients", type=int, help="in place of 32 for links, and 500 for CPUs")
    parser.add_argument("--value-size", type=int, help="in place of 4000 for links, 200 for CPUs")
    parser.set_defaults(servers=9, threads=1, generators=10, no_disk=True)


@contextlib.contextmanager
def loaded(args: argparse.Namespace, cores: Cores, folder: Path, limit: str,
           kind: str) -> Iterator[tuple[NetworkedCluster, Generator]]:
    options: dict[str, Any] = {"kind": NetworkedCluster, "gateways": kind == "plain"}
    with (gimbal_cluster(args, cores, folder, "1G", **options) if limit == "links"
          else with_costly_packets(args, cores, folder, 60, **options)) as cluster:
        clients = args.clients or CLIENTS[limit]
        size = args.value_size or (4000 if limit == "links" else 200)
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", 50_000,
                              "--value-size", size, connections=clients * args.threads)
        generator.command = cluster.admin_host.command(*generator.command)
        generator.load()
        generator.command += ["--auction", 40, "--maps", clients, "--timeout", 2]
        if kind == "plain":
            generator.command += ["--servers", gateways_of(cluster.servers)]
        for name in cluster.server_names if limit == "links" else []:
            cluster.network.cap(name, MEGABITS)
        yield cluster, generator


def capacity(generator: Generator, kind: str, first_rate: float) -> float:
    def is_sustained(step: tuple[float, Row]) -> bool:
        typical_us = step[1]["auctions"]["p50_us"]
        return not step[1]["all"]["failed"] and typical_us <= TYPICAL_US_MAX[kind]

    for lowest in itertools.count(0, 12):
        rates = [first_rate * 1.06**(lowest + step // 2) for step in range(28)]
        steps = list(zip(rates, offer(generator, "ramp", kind, rates)))[1::2]
        if not is_sustained(steps[-1]):
            return max((rate for rate, _ in filter(is_sustained, steps)), default=rates[0] / 1.06)
    raise AssertionError


def surge(generator: Generator, kind: str, most: float, times: float, seconds: float) -> Row:
    length = int(seconds / STEP_SECONDS)
    steps = offer(generator, f"{kind}-{times}", kind,
                  [most / 2] * CALM_STEPS + [most * times] * length + [most / 2] * STEPS_AFTER)
    before, during = steps[:CALM_STEPS], steps[CALM_STEPS:][:length]
    after = steps[CALM_STEPS + length:]
    late_max = 0.1 + 2 * max(map(late_share, before))
    unwell = [count for count, step in enumerate(after, 1)
              if step["all"]["failed"] or late_share(step) > late_max]

    def share(series: str) -> float:
        served = sum(step[series]["count"] - step[series]["failed"] for step in during)
        return float(100 * times * served / sum(step[series]["count"] for step in during))

    return {
        "capacity, keys/s": most,
        "served, % of it": share("all"),
        "whole auctions": share("auctions"),
        "on time": 100 * times * (1 - sum(map(late_share, during)) / length),
        "normal after, s": ("not seen" if STEPS_AFTER in unwell
                            else max(unwell, default=0) * STEP_SECONDS),
        "generator's p99 lag, ms": max(step["send_lag"]["p99_us"] for step in during) / 1e3,
    }


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    cores, rows = Cores(args), []
    for limit, kind in itertools.product(args.limit, args.kinds):
        most = args.capacity
        if not most:
            with loaded(args, cores, folder, limit, kind) as (_, generator):
                most = capacity(generator, kind, FIRST_RATE[limit] * args.servers)
        for times in args.times:
            with loaded(args, cores, folder, limit, kind) as (cluster, generator):
                row = surge(generator, kind, most, times, args.seconds)
                rows.append({"case": f"{limit} {kind} {times}x", **row,
                             "changes of members": cluster["c1"].log().count("repair: slots")})
    return rows
