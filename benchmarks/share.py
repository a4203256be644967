"""One server's share of a large cluster: 50 M records, 200,000 reads and 25,000 writes a second.

In the first row one server owns every record, and two back it up. In a large cluster each server does
all three jobs, so in the second each owns a third of the records, and takes that many requests for them.
"""

import time

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, UNEVEN_VALUES, Generator
from .rig.gimbal import budget_for, gimbal_cluster


def define(parser):
    parser.add_argument("--keys", type=int, default=50_000_000, help="about 13 GB on each of three servers")
    parser.add_argument("--rate", type=int, default=225_000, help="unpipelined, 8 reads for each write")
    parser.add_argument("--seconds", type=float, default=10, help="of the measurement")
    parser.set_defaults(servers=3, threads=4, background_cpus=1)


def measure(args, cluster, generator, name, rate):
    began, before = time.monotonic(), [server.cpu_seconds() for server in cluster.servers]
    summary = generator.run(name, "--rate", rate, "--maps", 100, "--duration", args.seconds, quiet=True)
    took = time.monotonic() - began
    steady = summary["phases"]["before"]
    return {"owned by": name,
            "records / shards": (args.keys, args.threads),
            "keys/s served": steady["served_per_second"],
            "p50 / p99 / p99.9, us": tuple(steady["all"][f"{p}_us"] for p in ("p50", "p99", "p999")),
            "p99 of writes": steady["writes"]["p99_us"],
            "CPUs busy in each": tuple((server.cpu_seconds() - was) / took
                                       for server, was in zip(cluster.servers, before))}


def run(args, folder):
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys, *UNEVEN_VALUES)
        generator.load()
        spread = measure(args, cluster, generator, "all", args.rate * args.servers)
        cluster.admin("move", "0-16383", "--to", "s1")
        return [measure(args, cluster, generator, "s1", args.rate), spread]
