"""The rate of each kind of command, directly and through the proxy, over that of Valkey.

Valkey has a primary and two replicas, and each of its writes or pipelines of writes ends with
WAIT 2. All of Gimbal's keys are in one slot, so one thread of each system does the work, on the
same CPU. They take turns. A small collection has 16 elements, and there are 1,000 of them.
valkey-benchmark sends the load; it stops at an error, but does not check the answers.
"""

import argparse
import contextlib
import statistics
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import COPIES, Connection, Error, PortBlock, Process, wait_until

from .rig import table
from .rig.cores import Cores, confined_to
from .rig.gimbal import gimbal_cluster
from .rig.turns import in_turns

SMALL_KEYS, SMALL_ELEMENTS = 1000, 16
COUNTER = "return(redis.call('INCR',KEYS[1]))"
# For each kind: the command that adds an element, a read, and the writes that are timed together.
# K is the key, E an element, and N a number.
KINDS = {
    "string": ("SET K N", "GET K", "SET K N"),
    "hash": ("HSET K E N", "HGET K E", "HSET K E N"),
    "expiring": ("HSETEX K EX 3600 FIELDS 1 E N", "HGET K E", "HSETEX K EX 3600 FIELDS 1 E N"),
    "set": ("SADD K E", "SISMEMBER K E", "SREM K E ; SADD K E"),
    "sorted-set": ("ZADD K N E", "ZRANK K E", "ZADD K N E"),
    "list": ("RPUSH K E", "LRANGE K 0 9", "RPUSH K E ; LPOP K"),
    "bitmap": ("APPEND K x", "GETBIT K 99", "BITFIELD K INCRBY u8 96 1"),
    "sketch": ("PFADD K E", "PFCOUNT K", "PFADD K E"),
    "script": ("SET K 1", "EVAL_RO return(redis.call('GET',KEYS[1])) 1 K", f"EVAL {COUNTER} 1 K"),
}
ONLY_SMALL = ("string", "script")


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--valkey", type=Path, required=True, help="the folder of its programs")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS), help="to time")
    parser.add_argument("--elements", type=int, default=100_000, help="of a large collection")
    parser.add_argument("--clients", type=int, default=50, help="each waits for its answers")
    parser.add_argument("--depth", type=int, default=1, help="of their pipelines")
    parser.add_argument("--requests", type=int, default=100_000, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=3, help="of each system in turn")
    parser.set_defaults(servers=COPIES, threads=1, generators=2, no_disk=True)


def replicas_online(port: int) -> int:
    with contextlib.suppress(OSError), Connection(port) as primary:
        return primary.call("INFO", "replication").count("state=online")
    return 0


@contextlib.contextmanager
def valkey(args: argparse.Namespace, cores: Cores, folder: Path) -> Iterator[Process]:
    """Yields the primary."""
    ports = PortBlock(COPIES)
    nodes: list[Process] = []
    try:
        for index in range(COPIES):
            port = ports.take(1)
            role = ["--replicaof", "127.0.0.1", nodes[0].port] if nodes else []
            with confined_to(cores.of_server(index)):
                nodes.append(Process(f"valkey{index}", port, [
                    args.valkey / "valkey-server", "--bind", "127.0.0.1", "--port", port,
                    "--dir", folder, "--dbfilename", f"{index}.rdb", "--save", "",
                    "--repl-diskless-sync-delay", 0, *role], folder).start())
        wait_until(lambda: replicas_online(nodes[0].port) == COPIES - 1, "Valkey's replicas")
        yield nodes[0]
    finally:
        for node in nodes:
            node.kill()
        ports.release()


def words_of(template: str, key: str, element: str, number: object) -> list[str]:
    return [{"K": key, "E": element, "N": str(number)}.get(word, word) for word in template.split()]


def fill(port: int, template: str, keys: list[str], elements: int) -> None:
    requests = [words_of(template, key, f"e{index:012}", f"{index:012}")
                for key in keys for index in range(elements)]
    with Connection(port) as connection:
        for first in range(0, len(requests), 1000):
            for reply in connection.pipeline(requests[first:first + 1000]):
                if isinstance(reply, Error):
                    raise SystemExit(f"{template}: {reply}")


def time_one(args: argparse.Namespace, cores: Cores, port: int, server: Process,
             words: list[str], choices: int, waits: bool) -> tuple[float, float]:
    """Commands a second, and the server's microseconds of CPU for each."""
    pipeline = ([*words, ";"] * args.depth)[:-1]
    timed = pipeline.count(";") + 1
    sent = timed + waits
    used = server.cpu_seconds()
    with confined_to(cores.generators[:1]):
        report = subprocess.run(list(map(str, [
            args.valkey / "valkey-benchmark", "-p", port, "-c", args.clients, "-r", choices,
            "-n", args.requests * sent // timed, "--csv", "--", *pipeline,
            *([";", "WAIT", 2, 0] if waits else [])])), capture_output=True, text=True)
    if report.returncode != 0:
        raise SystemExit(f"{words}: {report.stderr}")
    rate = float(report.stdout.splitlines()[-1].split('","')[1])
    return rate * timed / sent, (server.cpu_seconds() - used) * 1e6 / args.requests


def time_kind(args: argparse.Namespace, cores: Cores, systems: dict[str, tuple[int, Process]],
              kind: str, size: str) -> Iterator[dict]:
    add, read, write = KINDS[kind]
    name = f"{{t}}{kind}-{size}"
    if size == "large":
        keys, elements, choices = [name], args.elements, args.elements
        key, element = name, "e__rand_1st__"
    else:
        keys = [f"{name}{index:012}" for index in range(SMALL_KEYS)]
        elements, choices = SMALL_ELEMENTS, SMALL_KEYS
        key, element = f"{name}__rand_1st__", f"e{SMALL_ELEMENTS // 2:012}"
    for system in ("valkey", "direct"):
        fill(systems[system][0], add, keys, elements)
    for template in (read, write):
        words = words_of(template, key, element, "__rand_int__")
        figures = in_turns(args.rounds, lambda system, _: time_one(
            args, cores, *systems[system], words, choices,
            waits=system == "valkey" and template == write), list(systems))
        rate, cpu = ({system: statistics.median(run[which] for run in runs)
                      for system, runs in figures.items()} for which in (0, 1))
        yield {"kind": f"{size} {kind}",
               "command": "+".join(one.split()[0] for one in template.split(";")),
               "Valkey's a second": rate["valkey"],
               "direct": rate["direct"] / rate["valkey"], "proxy": rate["proxy"] / rate["valkey"],
               "CPU us: primary / owner": (cpu["valkey"], cpu["direct"])}


def run(args: argparse.Namespace, folder: Path) -> list[dict]:
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, "2G") as cluster, valkey(args, cores, folder) as peer:
        with confined_to(cores.generators[1:2]):
            proxy = cluster.add_proxy()
        slot = cluster.connect("s1").call("CLUSTER", "KEYSLOT", "t")
        owner = cluster[cluster.tablet(slot)["owner"]]
        systems = {"valkey": (peer.port, peer), "direct": (owner.port, owner),
                   "proxy": (proxy.port, owner)}
        return [row for kind in args.kinds
                for size in (["small"] if kind in ONLY_SMALL else ["small", "large"])
                for row in time_kind(args, cores, systems, kind, size)]


def render(rows: list[dict]) -> str:
    lines = [list(rows[0]), *([table.show(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)
