"""The speed of import, export, backup, restore and flush, and what they cost auctions.

Speeds are in millions of records a second. With --redis the same files of commands also go through
`redis-cli --pipe`.
"""

import argparse
import json
import multiprocessing
import os
import random
import resource
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import GIMBAL, encode, wait_until
from harness.ports import PortBlock

from .rig.cores import Cores, confined_to
from .rig.generator import Generator, shell
from .rig.gimbal import budget_for, gimbal_cluster

Row = dict[str, Any]
COMMANDS = ("set", "hset", "hincrby")
IMPORTS = (*COMMANDS, "jsonl", "csv")
# These go by the keys of the last import.
OTHERS = ("export", "backup", "flush", "rdb", "restore")
RECORD_BYTES = 130
AUCTIONS_KEYS = 200_000


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--records", type=int, default=4_000_000, help="in each file")
    parser.add_argument("--only", nargs="+", default=[*IMPORTS, *OTHERS], help="what to time")
    parser.add_argument(
        "--beside", nargs="*", default=["hset", "backup", "restore"], help="to time beside auctions"
    )
    parser.add_argument(
        "--rate", type=int, default=28_000, help="the auctions' keys a second, for each shard"
    )
    parser.add_argument("--inputs", type=Path, help="a folder that keeps the files between runs")
    parser.add_argument("--redis", type=Path, help="a folder with redis-server and redis-cli")
    parser.set_defaults(servers=6, threads=2, generators=8)


def line_of(kind: str, draw: random.Random, records: int) -> bytes:
    n = draw.getrandbits(64)
    if kind == "hincrby":
        # A thousandth of the keys get a tenth of the commands.
        return encode(
            "HINCRBY", f"campaign:{int(records * draw.random() ** 3)}", f"hour:{n % 24}", n % 1000
        )
    row = {
        "id": f"user:{n:016x}",
        "name": f"Name {n % 99991}",
        "score": f"{n % 1000}.50",
        "segments": draw.randbytes(10 + n % 49).hex(),
    }
    key, *values = row.values()
    if kind == "set":
        return encode("SET", key, " ".join(values))
    if kind == "hset":
        return encode("HSET", *[word for pair in row.items() for word in pair][1:])
    return f"{json.dumps(row) if kind == 'jsonl' else ','.join(row.values())}\n".encode()


def some_lines(kind: str, count: int, records: int) -> bytes:
    draw = random.Random()
    return b"".join(line_of(kind, draw, records) for _ in range(count))


def make_input(folder: Path, kind: str, records: int) -> Path:
    file = folder / f"{records}.{kind}"
    if not file.exists():
        shares = [
            (kind, min(100_000, records - done), records) for done in range(0, records, 100_000)
        ]
        with multiprocessing.Pool() as pool, file.open("wb") as out:
            out.writelines(
                [b"id,name,score,segments\n" * (kind == "csv"), *pool.starmap(some_lines, shares)]
            )
            os.fsync(out)
    return file


def timed(command: Sequence[Any], **how: Any) -> tuple[bytes, float, float]:
    """Its output, its seconds, and those of its CPUs."""
    began, cpu = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = subprocess.run(list(map(str, command)), capture_output=True, **how)
    assert result.returncode == 0, result.stderr
    return (
        result.stdout,
        time.monotonic() - began,
        sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu,
    )


def pipe_into_redis(programs: Path, file: Path) -> float:
    """Seconds, for a fresh server with no replica and no disk."""
    ports = PortBlock()
    command = [
        f"{programs}/redis-server",
        "--bind",
        "127.0.0.1",
        "--port",
        str(ports.first),
        "--save",
        "",
    ]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as server, file.open(
        "rb"
    ) as commands:
        cli = [f"{programs}/redis-cli", "-p", str(ports.first)]
        try:
            wait_until(
                lambda: subprocess.run([*cli, "PING"], capture_output=True).returncode == 0, "Redis"
            )
            return timed([*cli, "--pipe"], stdin=commands)[1]
        finally:
            server.kill()
            ports.release()


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    inputs = {
        kind: make_input(args.inputs or folder, kind, args.records)
        for kind in IMPORTS
        if kind in args.only
    }
    words: dict[str, list[Any]] = {
        kind: ["import", "--file", file] for kind, file in inputs.items()
    }
    backup, rdb = folder / "backup", folder / "export.rdb"
    words |= {
        "export": ["export", rdb],
        "rdb": ["import", "--file", rdb],
        "backup": ["backup", backup],
        "restore": ["restore", backup],
        "flush": ["flush", "--yes"],
    }
    rows: dict[str, Row] = {name: {"what": name} for name in args.only}
    cores = Cores(args)
    memory = budget_for(2 * 3 * args.records * RECORD_BYTES // args.servers)
    with gimbal_cluster(args, cores, folder, memory) as cluster:

        def tool(name: str) -> list[Any]:
            return [GIMBAL, *words[name], "--servers", cluster["s1"].address, "--json"]

        for name in args.only:
            if words[name][0] in ("import", "restore"):
                timed(tool("flush"))
            # With no auctions, the tool has their CPUs.
            with confined_to(cores.generators):
                output, seconds, cpu = timed(tool(name))
                if args.redis and name in COMMANDS:
                    rows[name]["--pipe"] = (
                        args.records / 1e6 / pipe_into_redis(args.redis, inputs[name])
                    )
            assert json.loads(output)["records"] == args.records
            rows[name] |= {
                "speed": args.records / 1e6 / seconds,
                "for each CPU": args.records / 1e6 / cpu,
            }

        timed(tool("flush"))
        generator = Generator(
            args, cores, folder, cluster["s1"].address, "--keys", AUCTIONS_KEYS, connections=16
        )
        traffic = ("--client", "gimbal", "--auction", 40, "--rate", args.rate * generator.shards)
        # A restore of this would undo the auctions' own writes.
        words["backup"] = ["backup", folder / "backup of the auctions"]
        for name in args.beside:
            timed(tool("flush"))
            if name in ("backup", "export"):
                timed(tool("restore"))
            generator.load()
            event = (
                "--no-control",
                "--after",
                0,
                "--event",
                shell(*tool(name)) + " >/dev/null 2>&1",
            )
            phases = generator.run(name, *traffic, *event, quiet=True)["phases"]
            before, during = (phases[when]["auctions"]["p99_us"] for when in ("before", "during"))
            rows[name] |= {
                "beside auctions": args.records / 1e6 / phases["during"]["seconds"],
                "p99 before / during, us": (before, during),
                "ratio": during / before,
            }
    for file in (backup, rdb, words["backup"][1]):
        file.unlink(missing_ok=True)
    return list(rows.values())
