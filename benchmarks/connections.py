"""What 4,000 connections cost a server: p99 against 100 at the same rate, and memory when idle."""

import contextlib
import statistics

from harness import Connection, key_in

from .rig.cores import Cores
from .rig.floors import floor_server
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster


def define(parser):
    parser.add_argument("--keys", type=int, default=2_000_000, help="read 8 times for each write")
    parser.add_argument("--few", type=int, default=100, help="clients, each connected to every shard")
    parser.add_argument("--many", type=int, default=4000, help="likewise")
    parser.add_argument("--maps", type=int, default=4000, help="the most copies of the map that they keep between them")
    parser.add_argument("--rate", type=int, default=40_000, help="unpipelined requests a second, for each shard")
    parser.add_argument("--seconds", type=float, default=2, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=5, help="of few and many in turn")
    parser.set_defaults(servers=3, threads=1)


def bytes_for_each_idle(cluster, count):
    """Each connection has been used, so it keeps whatever buffers it is going to."""
    server = cluster["s1"]
    slot = next(tablet["slots"][0] for tablet in cluster.status()["tablets"] if tablet["owner"] == "s1")
    requests = [("SET", key_in(slot), "x" * 200)] + [("GET", key_in(slot))] * 15
    before = server.resident_bytes()
    with contextlib.ExitStack() as held:
        for _ in range(count):
            assert held.enter_context(Connection(server.port)).pipeline(requests)[0] == "OK"
        return (server.resident_bytes() - before) / count


def compare(args, generator, name, *flags):
    """Each figure is the median of the rounds."""
    def measure(clients, turn):
        return generator.run(f"{name}-{clients}-{turn}", *flags, "--maps", min(clients, args.maps),
                             "--duration", args.seconds, "--rate", args.rate * args.servers * args.threads,
                             connections=clients, quiet=True)["phases"]["before"]

    few, many = zip(*((measure(args.few, turn), measure(args.many, turn)) for turn in range(args.rounds)))

    def both(series, figure):
        return tuple(statistics.median(float(run[series][figure]) for run in runs) for runs in (few, many))

    p99 = both("all", "p99_us")
    return {"server": name, f"p50 us: {args.few} / {args.many}": both("all", "p50_us"), "p99 us": p99,
            "ratio": p99[1] / p99[0], "p99 of the generator's own lag": both("send_lag", "p99_us")}


def run(args, folder):
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys, connections=32)
        generator.load()
        print(f"Resident bytes for each idle connection: {bytes_for_each_idle(cluster, args.many):.0f}")
        rows = [compare(args, generator, "gimbal"), compare(args, generator, "gimbal-reads", "--writes", 0)]
    with floor_server(args, cores, folder) as floor:
        return [*rows, compare(args, Generator(args, cores, folder, floor.address), "floor-reads", "--writes", 0)]
