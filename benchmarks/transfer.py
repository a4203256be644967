"""The speed of import, backup, restore and flush, and what they cost the auctions beside them."""

import argparse
import json
import random
import resource
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import GIMBAL, encode

from .rig.cores import Cores
from .rig.generator import Generator, shell
from .rig.gimbal import gimbal_cluster

Row = dict[str, Any]
FORMATS = ("csv", "jsonl", "hset", "set")


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--records", type=int, default=2_000_000, help="of about 130 bytes")
    parser.add_argument("--inputs", type=Path, help="a folder that keeps the files between runs")
    parser.add_argument("--rate", type=int, default=28_000, help="keys a second for each shard")
    parser.set_defaults(servers=6, threads=1, generators=8)


def line_of(ending: str, row: dict[str, str]) -> bytes:
    key, *values = row.values()
    if ending == "set":
        return encode("SET", key, " ".join(values))
    if ending == "hset":
        return encode("HSET", *[word for pair in row.items() for word in pair][1:])
    text = json.dumps(row) if ending == "jsonl" else ",".join([key, *values])
    return f"{text}\n".encode()


def make_input(folder: Path, ending: str, records: int) -> Path:
    file = folder / f"{records}.{ending}"
    if file.exists():
        return file
    with file.open("wb") as out:
        out.write(b"id,name,score,segments\n" if ending == "csv" else b"")
        for _ in range(records):
            n = random.getrandbits(64)
            row = {"id": f"user:{n:016x}", "name": f"Name {n % 99991}", "score": f"{n % 1000}.50"}
            out.write(line_of(ending, row | {"segments": random.randbytes(10 + n % 49).hex()}))
    return file


def cpu_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    inputs = {end: make_input(args.inputs or folder, end, args.records) for end in FORMATS}
    file, parts, cores = folder / "backup", folder / "parts", Cores(args)
    rows: dict[str, Row] = {}
    memory = f"{512 + args.records * 1500 // args.servers // 2**20}M"
    with gimbal_cluster(args, cores, folder, memory) as cluster:
        address = cluster["s1"].address

        def tool(*words: Any) -> list[Any]:
            return [GIMBAL, *words, "--servers", address, "--json"]

        def alone(name: str, *words: Any) -> None:
            began, cpu = time.monotonic(), cpu_seconds()
            output = subprocess.run(tool(*words), check=True, capture_output=True).stdout
            took, cpu = time.monotonic() - began, cpu_seconds() - cpu
            assert json.loads(output)["records"] == args.records
            rows[name] = {
                "tool": name,
                "records/s": args.records / took,
                "per CPU second": args.records / cpu,
            }

        for ending in FORMATS:
            alone(ending, "import", "--file", inputs[ending])
            if ending == "csv":
                alone("backup", "backup", file)
                alone("backup, 4 parts", "backup", parts, "--parts", "4")
            alone("flush", "flush", "--yes")
        for name, path in (("restore", file), ("restore, 4 parts", parts)):
            alone(name, "restore", path)
            alone("flush", "flush", "--yes")

        generator = Generator(args, cores, folder, address, "--keys", 200_000, connections=16)
        generator.load()
        traffic = ("--client", "gimbal", "--auction", 40, "--rate", args.rate * generator.shards)
        for name, command in {
            "restore": tool("restore", file),
            "backup": tool("backup", file),
            "set": tool("import", "--file", inputs["set"]),
        }.items():
            event = ("--no-control", "--after", 0, "--event", shell(*command) + " >/dev/null 2>&1")
            phases = generator.run(name, *traffic, *event, quiet=True)["phases"]
            before, during = (phases[when]["auctions"]["p99_us"] for when in ("before", "during"))
            rows[name] |= {
                "beside auctions": args.records / phases["during"]["seconds"],
                "their p99 before / during, us": (before, during),
                "ratio": during / before,
            }
    file.unlink()
    shutil.rmtree(parts)
    return list(rows.values())
