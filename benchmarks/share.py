"""One server's share of a large cluster: 50 M records, 200,000 reads and 25,000 writes a second.

One server owns every record and two back it up. In a large cluster each server does all three jobs,
so it needs the sum of their CPU time.
"""

import time

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster


def define(parser):
    parser.add_argument("--keys", type=int, default=50_000_000, help="about 13 GB on each of three servers")
    parser.add_argument("--rate", type=int, default=225_000, help="unpipelined, 8 reads for each write")
    parser.add_argument("--seconds", type=float, default=10, help="of the measurement")
    parser.set_defaults(servers=3, threads=6, background_cpus=1, generators=8)


def run(args, folder):
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
        cluster.admin("move", "0-16383", "--to", "s1")
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys)
        generator.load()
        began, before = time.monotonic(), [server.cpu_seconds() for server in cluster.servers]
        summary = generator.run("steady", "--rate", args.rate, "--maps", 100, "--duration", args.seconds)
        took = time.monotonic() - began
        busy = tuple((server.cpu_seconds() - was) / took for server, was in zip(cluster.servers, before))
    steady = summary["phases"]["before"]
    return [{"records / shards": (args.keys, args.threads),
             "keys/s served": steady["served_per_second"],
             "p50 / p99 / p99.9, us": tuple(steady["all"][f"{p}_us"] for p in ("p50", "p99", "p999")),
             "CPUs busy: the owner / its backups": busy}]
