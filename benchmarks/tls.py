"""What TLS and credentials on every connection cost, in throughput and in the servers' CPU time.

CPU time is the steadier of the two on a machine that has other work.
"""

import copy

from harness import Cluster, SecureCluster

from . import saturation
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, shell
from .rig.gimbal import budget_for, gimbal_cluster

define = saturation.define_load

IN_FLIGHT_PER_SHARD = 16


def cpu_seconds(cluster):
    return sum(server.cpu_seconds() for server in cluster.servers)


def measure(args, cores, folder, kind):
    args = copy.copy(args)
    with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES), kind=kind) as cluster:
        if kind is SecureCluster:
            args.bench_flags += " " + shell(*cluster.secrets.client_flags())
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys, connections=1)
        generator.load()
        in_flight = IN_FLIGHT_PER_SHARD * generator.shards
        for shape, flags in saturation.SHAPES.items():
            before = cpu_seconds(cluster)
            summary = generator.run(f"{kind.__name__}-{shape.split()[0]}", *flags, "--concurrency", in_flight,
                                    "--warmup", 0, "--duration", args.seconds, quiet=True, connections=in_flight)
            rate = summary["phases"]["before"]["served_per_second"]
            yield {"run": f"{shape}, {'TLS' if kind is SecureCluster else 'plain'}", "keys/s": rate,
                   "server CPU, us a key": (cpu_seconds(cluster) - before) * 1e6 / (rate * args.seconds)}


def run(args, folder):
    cores = Cores(args)
    return [row for kind in (Cluster, SecureCluster) for row in measure(args, cores, folder, kind)]
