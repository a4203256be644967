"""Whether writes go on when one zone of three is lost, and how full the other servers get.

Kestrel overwrites each record once in 2,000 s. At --speed 30, a minute stands for half an hour.
The zone's servers are killed together. The default cluster needs 9 GB.
"""

import argparse
from pathlib import Path
from typing import Any

from .rig.cores import Cores
from .rig.generator import Generator, shell
from .rig.gimbal import gimbal_cluster

ZONES = 3
# With its header and its place in the index.
STORED_RECORD_BYTES = 255
OVERWRITES_OF_A_RECORD_PER_SECOND = 1 / 2000


def define(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--full", nargs="+", type=float, default=[0.68, 0.6], help="records, over memory")
    add("--memory-mib", type=int, default=1024, help="of each server")
    add("--speed", type=float, default=30, help="of the overwrites, as a multiple of Kestrel's")
    add("--seconds", type=int, default=60, help="without the zone")
    parser.set_defaults(servers=9, threads=1, generators=2, no_disk=True)


def zone_flags(name: str) -> list[str]:
    return ["--zone", f"z{int(name[1:]) % ZONES}"]


def measure(args: argparse.Namespace, cores: Cores, folder: Path, full: float) -> dict[str, Any]:
    keys = int(args.servers * args.memory_mib * 2**20 * full / 3 / STORED_RECORD_BYTES)
    with gimbal_cluster(args, cores, folder, f"{args.memory_mib}M", zone_flags) as cluster:
        seed = cluster["s1"].address
        generator = Generator(args, cores, folder, seed, "--keys", keys, connections=8)
        generator.load()
        cluster.admin("balancer", "on")
        lost = cluster.servers[ZONES - 1::ZONES]
        kill = shell("kill", "-KILL", *(server.pid for server in lost))
        phases = generator.run(
            f"{full:.0%}-full", "--writes", 1, "--batch", 200, "--before", 3, "--no-control",
            "--rate", keys * OVERWRITES_OF_A_RECORD_PER_SECOND * args.speed,
            "--event", f"{kill}; sleep {args.seconds}")["phases"]
        for server in lost:
            server.kill()
        status = cluster.status()
    shares = [one["memory_used"] / one["memory_budget"]
              for one in status["servers"] if one["state"] == "up"]
    short = sum(one["slots"][1] - one["slots"][0] + 1
                for one in status["tablets"] if one["copies_missing"])
    return {
        "case": f"{full:.0%} full",
        "writes without the zone": phases["during"]["all"]["count"],
        "refused or failed": phases["during"]["all"]["failed"],
        "% full in the end, least / most": (100 * min(shares), 100 * max(shares)),
        "% of slots short of a complete copy": 100 * short / 16384,
    }


def run(args: argparse.Namespace, folder: Path) -> list[dict[str, Any]]:
    cores = Cores(args)
    return [measure(args, cores, folder, full) for full in args.full]
