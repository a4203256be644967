"""How long a full server takes to restart under Zipf auctions, and where that time goes.

Only the server's own tablets get records, so that one machine has room for their three copies.
With --redis it times a Redis process for each shard, which saves and loads its part of as much.
"""

import argparse
import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from harness import Cluster, Connection, PortBlock, Process, members, wait_until

from .comeback import VICTIM, copied_bytes, held_bytes
from .rig.cores import USABLE, Cores, confined_to
from .rig.generator import RECORD_BYTES, Generator, size
from .rig.gimbal import gateways_of, gimbal_cluster
from .rig.workloads import WORKLOADS

# The last line of the server's log with these words ends the step.
STEPS = {"handed over": "its tablets are handed over", "exec": r"starting \S+ again",
         "loaded": r"shard \d+ loaded"}


def define(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--size", type=size, default=size("2G"), help="of the server's keys and values")
    add("--rate", type=int, default=200_000, help="keys a second")
    add("--client", nargs="+", choices=["gimbal", "stock", "plain"], default=["gimbal"],
        help="each in turn")
    add("--restarts", type=int, default=3, help="for each client")
    add("--room", type=float, default=1.8, help="each server's --memory, in times --size")
    add("--redis", metavar="PROGRAM", help="time this redis-server instead")
    parser.set_defaults(servers=4, threads=4, background_cpus=1, generators=4)


class LargeVictim(Cores):
    """The first server also gets the CPUs that are left over, as on a machine of its own."""

    def of_server(self, index: int) -> list[int]:
        taken = self.servers + self.generators
        left_over = [cpu for cpu in USABLE if self.servers and cpu not in taken]
        return super().of_server(index) + (left_over if index == 0 else [])


def steps_in(log: str, began: float) -> dict[str, float]:
    lines = log.splitlines()
    ends = {step: [line for line in lines if re.search(words, line)]
            for step, words in STEPS.items()}
    return {step: datetime.fromisoformat(found[-1].split()[0]).timestamp() - began
            for step, found in ends.items() if found}


def restart_once(name: str, cluster: Cluster, generator: Generator,
                 load: list[Any]) -> dict[str, Any]:
    server, held = cluster[VICTIM], held_bytes(cluster)
    probes = f"{server.host.address}:{cluster.http_port(VICTIM)}"
    own_page = cluster.request(probes, "GET", "/metrics")[1]
    forgotten = sum(map(float, re.findall(r"^gimbal_filled_bytes_total\S* (\S+)", own_page, re.M)))
    copied_before, logged = copied_bytes(cluster) - forgotten, len(server.log())
    # As a pool or a monitor leaves one.
    idle = cluster.connect_gateway(VICTIM) if cluster.gateways else contextlib.nullcontext()
    with idle, generator.driven(name, *load) as tell:
        tell("event restart")
        tell("before")
        time.sleep(3)
        tell("during")
        began = time.time()
        cluster.admin("restart", VICTIM)
        cluster.wait_admitted([server])
        cluster.wait_healthy()
        healthy = time.time() - began
    phases = generator.summary(name)["phases"]
    before, during = phases["before"]["all"], phases["during"]["all"]
    steps = steps_in(server.log()[logged:], began)
    sums = re.findall(r"their check\w* took ([0-9.]+) s", server.log()[logged:])
    row = {"case": name, "GB held": held / 1e9,
           f"s until {' / '.join(STEPS)} / healthy":
               (*(steps.get(step, 0.0) for step in STEPS), healthy),
           "s of checksums": sum(map(float, sums)),
           "% copied": 100 * (copied_bytes(cluster) - copied_before) / held,
           "p99 us: before / during": (before["p99_us"], during["p99_us"]),
           "failed": during["failed"]}
    # One that has handed its data over is empty.
    if held_bytes(cluster) < held / 2:
        cluster.admin("rebalance")
    return row


def time_redis(args: argparse.Namespace, cores: Cores, folder: Path) -> list[dict[str, Any]]:
    ports = PortBlock(args.threads)
    command = [args.redis, "--bind", "127.0.0.1", "--dir", folder, "--save", "",
               "--enable-debug-command", "local", "--rdbcompression", "no"]
    nodes = [Process(f"r{i}", port, [*command, "--port", port, "--dbfilename", f"{i}.rdb"], folder)
             for i, port in enumerate(ports.take(1) for _ in range(args.threads))]

    def call(node: Process, *words: Any) -> Any:
        try:
            with Connection(node.port) as connection:
                return connection.call(*words)
        except (OSError, EOFError):
            return None

    def start(node: Process) -> None:
        node.start()
        wait_until(lambda: call(node, "PING") == "PONG", "Redis to load", timeout=3600)

    def stop(node: Process) -> None:
        call(node, "SHUTDOWN", "SAVE")
        node.wait(timeout=3600)

    def seconds(step: Any) -> float:
        began = time.time()
        list(pool.map(step, nodes))
        return time.time() - began

    keys = args.size // RECORD_BYTES // args.threads
    with confined_to(cores.of_server(0)), ThreadPoolExecutor(args.threads) as pool:
        try:
            seconds(start)
            seconds(lambda node: call(node, "DEBUG", "POPULATE", keys, "a-key-prefix--", 200))
            return [{"case": f"redis-{turn}",
                     "s to save / to load": (seconds(stop), seconds(start))}
                    for turn in range(args.restarts)]
        finally:
            for node in nodes:
                node.kill()
            for dump in folder.glob("*.rdb"):
                dump.unlink()
            ports.release()


def run(args: argparse.Namespace, folder: Path) -> list[dict[str, Any]]:
    cores = LargeVictim(args)
    if args.redis:
        return time_redis(args, cores, folder)
    memory = f"{int(args.size * args.room / 2**20) + 768}M"
    gateways = "plain" in args.client
    with gimbal_cluster(args, cores, folder, memory, gateways=gateways) as cluster:
        own = [one["slots"] for one in cluster.status()["tablets"] if VICTIM in members(one)]
        keys = args.size // RECORD_BYTES // len(own)
        ranges = [word for first, last in own
                  for word in ("--range", f"{first}-{last},keys={keys}")]
        seed = cluster.servers[-1].address
        Generator(args, cores, folder, seed, *ranges).load()
        rows = []
        for client in args.client:
            at = gateways_of(cluster.servers) if client == "plain" else seed
            generator = Generator(args, cores, folder, at, *ranges, connections=64)
            load = [*WORKLOADS["zipf"].flags, "--auction", 40, "--client", client,
                    "--rate", args.rate]
            rows += [restart_once(f"{client}-{turn}", cluster, generator, load)
                     for turn in range(args.restarts)]
        return rows
