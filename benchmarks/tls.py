"""What TLS and credentials on every connection cost, in throughput and in the servers' CPU time.

Two clusters, one plain and one secure, take turns on the same CPUs. Figures are medians of the rounds.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter

from harness import Cluster, SecureCluster

from . import saturation
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster
from .rig.turns import compare, in_turns

KINDS = {"plain": Cluster, "TLS": SecureCluster}
IN_FLIGHT_PER_SHARD = 16
# For the handshakes.
WARMUP = 0.7


def define(parser):
    saturation.define_load(parser)


def cores_busy(cluster, after, seconds):
    def cpu_seconds():
        return sum(server.cpu_seconds() for server in cluster.servers)

    time.sleep(after)
    before = cpu_seconds()
    time.sleep(seconds)
    return (cpu_seconds() - before) / seconds


def measure_shape(args, clusters, generators, shape):
    in_flight = IN_FLIGHT_PER_SHARD * args.servers * args.threads

    def measure(case, turn):
        with ThreadPoolExecutor() as pool:
            busy = pool.submit(cores_busy, clusters[case], WARMUP + args.seconds / 4, args.seconds * 3 / 4)
            summary = generators[case].run(f"{case}-{shape.split()[0]}-{turn}", *saturation.SHAPES[shape],
                                           "--concurrency", in_flight, "--warmup", WARMUP, "--duration", args.seconds,
                                           quiet=True, connections=in_flight)
        rate = summary["phases"]["before"]["served_per_second"]
        return rate, busy.result() * 1e6 / rate

    figures = in_turns(args.rounds, measure, list(KINDS))
    return {"case": shape, **compare("keys/s", figures, itemgetter(0)),
            **compare("server CPU, us a key", figures, itemgetter(1))}


def run(args, folder):
    cores, clusters, generators = Cores(args), {}, {}
    with contextlib.ExitStack() as stack:
        for case, kind in KINDS.items():
            cluster = clusters[case] = stack.enter_context(
                gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES), kind=kind))
            generators[case] = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys,
                                         *cluster.client_flags, connections=1)
            generators[case].load()
        return [measure_shape(args, clusters, generators, shape) for shape in saturation.SHAPES]
