"""What the change feed costs the servers and the auctions, and how fast it is.

The auctions run with no reader, with one, and then after it has gone, while the servers still keep
their writes. That lasts an hour, so each of the rounds has a new cluster.
"""

import argparse
import contextlib
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import GIMBAL, Cluster

from .rig.cores import Cores, confined_to
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster
from .transfer import timed
from .writes import busy_seconds, observe

Row = dict[str, Any]
PROBES = 40
# A sixteenth of it is for the writes that are kept.
SPARE_BYTES = 2_000_000_000


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--keys", type=int, default=2_000_000, help="in all")
    parser.add_argument("--rate", type=int, default=28_000, help="keys a second, for each shard")
    parser.add_argument("--writes", type=float, default=1 / 9, help="their share")
    parser.add_argument("--seconds", type=float, default=5, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=3, help="each has a new cluster")
    parser.set_defaults(servers=6, threads=2, generators=8)


@contextlib.contextmanager
def reading(command: list[Any]) -> Iterator[Any]:
    """Yields the lines of the probe's key."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as reader:
        grep = ["grep", "--line-buffered", "-F", '"key":"probe"']
        with subprocess.Popen(grep, stdin=reader.stdout, stdout=subprocess.PIPE) as probes:
            try:
                assert reader.stderr and reader.stderr.readline() == b"Up to date.\n"
                yield probes.stdout
            finally:
                reader.terminate()
    assert reader.returncode == 0, "the reader has met a gap"


def delays_ms(cluster: Cluster, lines: Any) -> tuple[float, float]:
    """From a write's reply to its line: the median and the longest."""
    client, delays = cluster.client(), []
    for number in range(PROBES):
        time.sleep(number % 10 * 0.005)
        assert client.call("SET", "probe", number) == "OK"
        began = time.monotonic()
        assert f'"value":"{number}"'.encode() in lines.readline()
        delays.append(1000 * (time.monotonic() - began))
    return statistics.median(delays), max(delays)


def lines_a_second(cluster: Cluster, command: list[Any]) -> tuple[int, float, float, float]:
    """The lines; millions a second, and for each CPU; and the shards' microseconds for each."""
    busy = busy_seconds(cluster)
    count, seconds, cpu = timed(["bash", "-c", 'set -o pipefail; "$@" | wc -l', "-", *command])
    lines = int(count)
    spent = busy_seconds(cluster) - busy
    return lines, lines / seconds / 1e6, lines / cpu / 1e6, spent / lines * 1e6


def one_round(args: argparse.Namespace, cores: Cores, folder: Path, number: int) -> Row:
    memory = budget_for(3 * args.keys * RECORD_BYTES // args.servers + SPARE_BYTES)
    with gimbal_cluster(args, cores, folder, memory) as cluster:
        address = cluster["s1"].address
        flags = ("--keys", args.keys, "--zipf", 0.8, "--writes", args.writes)
        generator = Generator(args, cores, folder, address, *flags, connections=16)
        generator.load()
        traffic = ("--client", "gimbal", "--auction", 40, "--rate", args.rate * generator.shards)
        row: Row = {"round": number}

        def measure(name: str) -> None:
            seen = observe(args, cluster, generator, f"{name}-{number}", *traffic)
            row[f"{name}: busy CPUs / auctions' p50 / p99 / writes' p99, us"] = (
                seen["busy"], seen["auctions"]["p50_us"], seen["auctions"]["p99_us"],
                seen["writes"]["p99_us"])

        changes = [GIMBAL, "changes", "--servers", address]
        resumed = [*changes, "--cursor", folder / f"cursor-{number}"]
        measure("none")
        with reading(resumed) as probes:
            measure("reader")
            row["delay, ms: median / longest"] = delays_ms(cluster, probes)
        measure("kept")
        with confined_to(cores.generators):
            for name, command in ("catching up", resumed), ("snapshot", [*changes, "--snapshot"]):
                row[f"{name}: lines / M a second / for each CPU / shards' us each"] = (
                    lines_a_second(cluster, [*command, "--once"]))
    return row


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    cores = Cores(args)
    return [one_round(args, cores, folder, number) for number in range(1, args.rounds + 1)]
