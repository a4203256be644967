"""Changing one element of a large collection: the rate over Redis's, and what it does to other keys.

The goals are half of Redis's rate, and a p99 of other keys on the same shard within 1.5 times what it is otherwise.
Both systems have three copies and no disks. Gimbal answers when its backups have a write, and Redis does not wait.
"""

import contextlib
import multiprocessing
import random
import statistics
import subprocess
import time

from harness import Connection, key_in

from .rig.cores import Cores, confined_to
from .rig.generator import Generator
from .rig.gimbal import gimbal_cluster, with_disks
from .rig.redis import redis_cluster

# redis-benchmark puts a random number of twelve digits in the place of this.
RANDOM = "__rand_int__"
CHANGES = {
    "SET": ("SET", key_in(0, RANDOM), 1),
    "HINCRBY": ("HINCRBY", key_in(0, "hash"), RANDOM, 1),
    "ZINCRBY": ("ZINCRBY", key_in(0, "sorted"), 97, RANDOM),
    "BITFIELD": ("BITFIELD", key_in(0, "bits"), "INCRBY", "u8", "#777", 1),
}


def define(parser):
    add = parser.add_argument
    add("--elements", type=int, nargs="+", default=[10_000, 100_000],
        help="Measure collections of each of these sizes.")
    add("--requests", type=int, default=100_000, help="Send this many requests to measure each rate.")
    add("--depths", type=int, nargs="+", default=[1, 16],
        help="Measure with each of these numbers of requests in flight on each of 50 connections.")
    add("--changes", type=int, default=1000, help="Change this many elements a second while the other keys are timed.")
    add("--rate", type=int, default=20_000, help="Send this many requests a second for the other keys.")
    add("--seconds", type=float, default=2, help="Measure each p99 for this many seconds.")
    add("--rounds", type=int, default=3, help="Repeat each measurement this many times.")
    parser.set_defaults(servers=3, threads=1, background_cpus=2, generators=2)


def fill(port, count):
    with Connection(port) as client:
        for first in range(0, count, 1000):
            names = [f"{number:012}" for number in range(first, min(first + 1000, count))]
            client.call("HSET", key_in(0, "hash"), *(word for name in names for word in (name, 0)))
            client.call("ZADD", key_in(0, "sorted"), *(word for name in names for word in (int(name), name)))
        client.call("SET", key_in(0, "bits"), "x" * count)


def rate_of(args, cores, port, change, count, depth):
    command = ["redis-benchmark", "-p", port, "-n", args.requests * (1 if depth == 1 else 3), "-P", depth, "-r", count,
               "--csv", *change]
    with confined_to(cores.generators):
        output = subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout
    return float(output.splitlines()[-1].split('","')[1])


def _change_steadily(port, change, count, rate):
    with Connection(port) as client:
        due = time.monotonic()
        while True:
            client.call(*(str(word).replace(RANDOM, f"{random.randrange(count):012}") for word in change))
            due += 1 / rate
            time.sleep(max(0, due - time.monotonic()))


@contextlib.contextmanager
def changing(*arguments):
    process = multiprocessing.Process(target=_change_steadily, args=arguments, daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def measure(args, cores, ports, generator, name, count):
    def p99():
        summary = generator.run(f"{name}-{count}", "--rate", args.rate, "--warmup", 0.3, "--duration", args.seconds, quiet=True)
        return summary["phases"]["before"]["all"]["p99_us"]

    row = {"change": name, "elements": count}
    for depth in args.depths:
        rounds = [[rate_of(args, cores, port, CHANGES[name], count, depth) for port in ports] for _ in range(args.rounds)]
        redis, gimbal = map(statistics.median, zip(*rounds))
        row |= {f"depth {depth}: Redis": redis, f"depth {depth}: Gimbal": gimbal, f"depth {depth}: ratio": gimbal / redis}
    alone, beside = [], []
    for _ in range(args.rounds):
        alone.append(p99())
        with changing(ports[1], CHANGES[name], count, args.changes):
            beside.append(p99())
    alone, beside = statistics.median(alone), statistics.median(beside)
    return row | {"p99 us: alone": alone, "p99 us: beside": beside, "p99: ratio": beside / alone}


def brief(rows):
    return "\n".join(" ".join(f"{value:.2f}" if isinstance(value, float) and value < 100 else str(value).split(".")[0]
                              for value in row.values()) for row in rows)


def run(args, folder):
    cores, rows = Cores(args), []
    with (redis_cluster(args, cores, folder) as primaries,
          gimbal_cluster(with_disks(args, False), cores, folder, "1G") as cluster):
        tablet = cluster.tablet(0)
        ports = [primaries[0].port, cluster.connect("s1").call("CLUSTER", "SLOTS")[0][2][1]]
        # The other keys are in the collections' own tablet.
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", 100_000,
                              "--range", "{}-{}".format(*tablet["slots"]), connections=20)
        generator.load()
        for count in args.elements:
            for port in ports:
                fill(port, count)
            rows += [measure(args, cores, ports, generator, name, count) for name in CHANGES]
    return rows
