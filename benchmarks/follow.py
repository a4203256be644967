"""Moving in from a running Redis: the time of a copy, and the lag and the pause of following.

The source is one Redis with its default settings, whose keys are hashes of three fields. While it
is followed, redis-benchmark changes a field of random keys. The lag is the tool's own figure.
"""

import argparse
import contextlib
import re
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import GIMBAL, Connection, Process, wait_until
from harness.ports import PortBlock

from .rig.cores import Cores, confined_to
from .rig.gimbal import budget_for, gimbal_cluster
from .transfer import RECORD_BYTES, timed

Row = dict[str, Any]
FILL = """for i = tonumber(ARGV[1]), tonumber(ARGV[2]) do
  redis.call('HSET', string.format('user:%012d', i),
             'name', 'Name ' .. i % 99991, 'score', i % 1000,
             'segments', string.sub(redis.sha1hex(i) .. redis.sha1hex(-i), 1, 20 + i % 60))
end"""


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--redis", type=Path, required=True, help="a folder with its programs")
    parser.add_argument("--keys", type=int, nargs="+", default=[10_000, 4_000_000], help="cases")
    parser.add_argument("--pipeline", type=int, default=1, help="of the writer's two connections")
    parser.add_argument("--seconds", type=float, default=11, help="of following")
    parser.add_argument("--only-copy", action="store_true", help="for a program that cannot follow")
    parser.set_defaults(servers=6, threads=2, generators=10)


@contextlib.contextmanager
def redis_with(args: argparse.Namespace, folder: Path, keys: int) -> Iterator[Any]:
    ports = PortBlock()
    command = [args.redis / "redis-server", "--bind", "127.0.0.1", "--port", ports.first,
               "--save", "", "--dir", folder]
    server = Process(f"redis-{keys}", ports.first, command, folder).start()
    try:
        wait_until(lambda: "Ready to accept" in server.log(), "Redis")
        with Connection(server.port) as connection:
            for first in range(0, keys, 100_000):
                connection.call("EVAL", FILL, 0, first, min(first + 100_000, keys) - 1)
        yield server
    finally:
        server.kill()
        ports.release()


def following(args: argparse.Namespace, folder: Path, source: Any, keys: int,
              command: list[Any]) -> Row:
    writer = Process("writer", 0, [
        args.redis / "redis-benchmark", "-p", source.port, "-c", 2, "-P", args.pipeline, "-r", keys,
        "-n", 10**9, "-q", "HINCRBY", "user:__rand_int__", "score", 1], folder).start()
    tool = Process(f"follow-{keys}", 0, [*command, "--follow", "--overwrite"], folder)

    def counts() -> list[float]:
        with Connection(source.port) as connection:
            calls = re.findall(r"hincrby:calls=(\d+)", connection.call("INFO", "commandstats"))
        return [time.monotonic(), int(calls[0]), tool.cpu_seconds(), source.cpu_seconds()]

    try:
        began = time.monotonic()
        tool.start()
        wait_until(lambda: "Ready" in tool.log() or not tool.running(), "the copy", timeout=600)
        ready = counts()
        time.sleep(args.seconds)
        seconds, writes, own_cpu, sources_cpu = (now - then for now, then in zip(counts(), ready))
        lags = re.findall(r"Following: lag (\S+) s", tool.log())
        began_to_cut = time.monotonic()
        tool.signal(signal.SIGUSR1)
        assert tool.wait(timeout=600) == 0, tool.log()
    finally:
        writer.kill()
        tool.kill()
    [(pause, equal)] = re.findall(r"(\S+) s after writes stopped. (\d+) keys", tool.log())
    return {
        "ready after, s": ready[0] - began,
        "writes a second": writes / seconds,
        "lag every 5 s, s": tuple(map(float, lags)),
        "CPUs: tool / source": (own_cpu / seconds, sources_cpu / seconds),
        "cut-over / its pause, s": (time.monotonic() - began_to_cut, float(pause)),
        "keys found equal": int(equal),
    }


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    cores, rows = Cores(args), []
    for keys in args.keys:
        memory = budget_for(2 * 3 * keys * RECORD_BYTES // args.servers)
        with gimbal_cluster(args, cores, folder, memory) as cluster, confined_to(
            cores.generators
        ), redis_with(args, folder, keys) as source:
            command = [GIMBAL, "import", "--redis", source.address,
                       "--servers", cluster["s1"].address]
            _, seconds, cpu = timed(command)
            rows.append({"keys": keys, "copy: s / the tool's CPU s": (seconds, cpu)})
            if not args.only_copy:
                timed([GIMBAL, "flush", "--yes", *command[-2:]])
                rows[-1] |= following(args, folder, source, keys, command)
    return rows
