"""What the disk costs in throughput and in p99, and how fast a restart loads it.

Two clusters, one with a --data-dir and one without, take turns on the same CPUs. Every server holds
every record. Figures are medians of the rounds.
"""

import re
import statistics
from operator import itemgetter

from harness import wait_until

from .rig.cores import Cores, confined_to
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster, with_disks
from .rig.turns import compare, in_turns, spread

SHAPES = {"1 write in 9": [], "half writes": ["--writes", 0.5], "40-key batches": ["--batch", 40]}
IN_FLIGHT_PER_SHARD = 32


def define(parser):
    parser.add_argument("--keys", type=int, default=3_000_000, help="of 22 bytes, with 200-byte values")
    parser.add_argument("--seconds", type=float, default=3, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=5, help="of each measurement")
    parser.add_argument("--load", type=float, default=0.5, help="for the p99, as a share of the diskless saturation")
    parser.set_defaults(servers=3, background_cpus=1)


def measure_restart(args, cores, cluster):
    """One server at a time, as if each had a disk of its own."""
    cluster.admin("shutdown")
    for server in cluster.servers:
        server.wait()
    by_clock, by_cpu = [], []
    for index, server in enumerate(cluster.servers):
        def loads():
            found = re.findall(r"loaded (\d+) records in ([\d.]+) s", server.log())
            return len(found) == args.threads and found

        server.log_path.write_text("")
        with confined_to(cores.of_server(index)):
            server.start()
        by_clock += [int(records) / float(took) / 1e6 for records, took in wait_until(loads, "the load")]
        by_cpu.append(args.keys / server.cpu_seconds() / 1e6)
    disk = cluster.wait_settled()["servers"][0]["disk"]
    return {"M records/s a shard: median / least / most": spread(by_clock),
            "M records a CPU second, all threads": spread(by_cpu),
            "disk over keys and values": disk["bytes"] / disk["records_loaded"] / RECORD_BYTES}


def measure_shape(args, generators, shape):
    def rounds(name, *flags, **options):
        def measure(case, turn):
            return generators[case].run(f"{shape}-{name}-{case}-{turn}", *SHAPES[shape], *flags, "--warmup", 0.3,
                                        "--duration", args.seconds, quiet=True, **options)["phases"]["before"]
        return in_turns(args.rounds, measure, list(generators))

    in_flight, rate_in = IN_FLIGHT_PER_SHARD * args.servers * args.threads, itemgetter("served_per_second")
    saturated = rounds("saturated", "--concurrency", in_flight, connections=in_flight)
    paced = rounds("paced", "--rate", int(args.load * statistics.median(map(rate_in, saturated["memory"]))))
    return {"case": shape, **compare("keys/s", saturated, rate_in),
            **compare("p99 us", paced, lambda phase: phase["all"]["p99_us"]),
            **compare("p99.9 us", paced, lambda phase: phase["all"]["p999_us"])}


def run(args, folder):
    cores = Cores(args)

    def start(disks):
        return gimbal_cluster(with_disks(args, disks), cores, folder, budget_for(args.keys * RECORD_BYTES))

    with start(disks=False) as memory, start(disks=True) as disk:
        generators = {case: Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys, connections=64)
                      for case, cluster in {"memory": memory, "disk": disk}.items()}
        generators["disk"].load()
        as_loaded = measure_restart(args, cores, disk)
        generators["memory"].load()
        # Until the stream is as long as it gets, and is being swept, as on a server that has run for long.
        for case, generator in generators.items():
            generator.run(f"{case}-aging", "--writes", 1, "--batch", 40, "--rate", 500_000,
                          "--warmup", 0, "--duration", 1.5 * args.keys / 500_000, quiet=True)
        aged = measure_restart(args, cores, disk)
        shapes = [measure_shape(args, generators, shape) for shape in SHAPES]
    return [*shapes, {"case": "restart, as loaded", **as_loaded}, {"case": "restart, overwritten", **aged}]
