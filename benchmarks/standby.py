"""The lag of a standby far from its source, what it costs the source, and how long a switch takes.

The source gets only writes. A server keeps its changes for an hour after the first reader, so the
phase with no follower comes first. It needs user namespaces.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from harness import GIMBAL, Cluster, Process, key_in, repeating
from harness.standby import Follower, lag_of

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster

Row = dict[str, Any]
RELAY = "127.0.0.2"


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=6, threads=2, generators=4, server_flags="--busy-poll off")
    parser.add_argument("--rate", type=int, default=25_000, help="writes a second for each server")
    parser.add_argument("--round-trip", type=float, default=80, help="in ms")
    parser.add_argument("--keys", type=int, default=1_000_000, help="in all")
    parser.add_argument("--seconds", type=float, default=10, help="of each phase")


def distant_follower(source: Cluster, standby: Cluster) -> Follower:
    """The source announces itself as localhost, which only the follower takes for the relay."""
    hosts = standby.folder / "hosts"
    hosts.write_text(f"{RELAY} localhost\n")
    follower = Follower(source, standby)
    seeds = follower.command.index("--source") + 1
    follower.command[seeds] = follower.command[seeds].replace("127.0.0.1", RELAY)
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    follower.command[:0] = ["unshare", "-Urm", "sh", "-c", script, str(hosts)]
    return follower


def cpu_seconds(processes: list[Process]) -> float:
    return sum(process.cpu_seconds() for process in processes)


def digest_of(cluster: Cluster) -> tuple[int, int]:
    command = [GIMBAL, "changes", "--snapshot", "--once", "--servers", cluster["s1"].address]
    lines = map(json.loads, subprocess.check_output(command).splitlines())
    hashes = [hash((str(line["key"]), str(line["value"]))) for line in lines if "key" in line]
    return len(hashes), sum(hashes)


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    cores = Cores(args)
    unpinned = Cores(argparse.Namespace(**{**vars(args), "no_pin": True}))
    memory = budget_for(3 * args.keys * RECORD_BYTES / args.servers + 1e9)
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(
            gimbal_cluster(args, cores, folder, memory, lambda _: ["--announce-host", "localhost"]))
        standby = stack.enter_context(gimbal_cluster(args, unpinned, folder, memory))
        routes = [f"{RELAY}:{server.port + shard}:{args.round_trip}"
                  for server in source.servers for shard in range(args.threads)]
        script = Path(__file__).with_name("rig") / "delay_proxy.py"
        stack.callback(Process("relay", 0, [sys.executable, script, *routes], folder).start().kill)
        address = source["s1"].address
        generator = Generator(args, cores, folder, address, "--keys", args.keys, connections=32)
        generator.load()
        writer, reader = source.client(), standby.client()
        follower = distant_follower(source, standby)
        delays: list[float] = []
        lags: list[float] = []

        def probe() -> None:
            key, mark = key_in(len(delays) * 997 % 16384, "probe"), str(time.monotonic())
            assert writer.call("SET", key, mark) == "OK"
            began = time.monotonic()
            while follower_runs and reader.call("GET", key) != mark:
                time.sleep(0.002)
            delays.append(time.monotonic() - began)
            time.sleep(0.01 if follower_runs else 0.1)

        def scrape() -> None:
            lags.append(lag_of(standby))
            time.sleep(0.1)

        def phase(name: str) -> Row:
            groups = {"source": source.servers, "standby": standby.servers}
            groups["follower"] = [follower] * follower_runs
            before = {group: cpu_seconds(ones) for group, ones in groups.items()}
            began = time.monotonic()
            delays.clear()
            lags.clear()
            traffic = ("--writes", 1, "--rate", args.rate * args.servers, "--client", "gimbal",
                       "--warmup", 0, "--duration", args.seconds)
            with repeating(probe, scrape):
                summary = generator.run(name, *traffic, quiet=True)["phases"]["before"]
            row = {"phase": name, "writes/s": summary["served_per_second"],
                   "p99 us": summary["writes"]["p99_us"]}
            for group, ones in groups.items():
                used = cpu_seconds(ones) - before[group]
                row[f"{group} cores"] = used / (time.monotonic() - began)
            if follower_runs:
                row["probe: median / max ms"] = (1e3 * statistics.median(delays), 1e3 * max(delays))
                row["metric: median / max ms"] = (1e3 * statistics.median(lags), 1e3 * max(lags))
            return row

        follower_runs = False
        phase("warming")
        rows = [phase("alone")]
        began = time.monotonic()
        follower.start().wait_ready()
        print(f"The first copy took {time.monotonic() - began:.1f} s.")
        follower_runs = True
        rows += [phase("followed"), phase("followed again")]
        began = time.monotonic()
        follower.switch()
        print(f"The switch took {time.monotonic() - began:.2f} s.")
        assert digest_of(source) == digest_of(standby), "the standby differs"
    return rows
