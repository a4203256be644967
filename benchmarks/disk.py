"""What the disk costs in throughput and in p99, and how fast a restart loads it.

The same cluster runs without a --data-dir and then with one. Every server holds every record.
"""

import argparse
import re
import time

from .rig.cores import Cores, confined_to
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster

SHAPES = {"1 write in 9": [], "half writes": ["--writes", 0.5]}


def define(parser):
    parser.add_argument("--keys", type=int, default=3_000_000, help="of 22 bytes, with 200-byte values")
    parser.add_argument("--seconds", type=float, default=8, help="of each measurement")
    parser.add_argument("--load", type=float, default=0.5, help="for the p99, as a share of the diskless saturation")
    parser.set_defaults(servers=3, background_cpus=1)


def measure_restart(cores, cluster):
    cluster.admin("shutdown")
    for server in cluster.servers:
        server.wait()
    began = time.monotonic()
    for index, server in enumerate(cluster.servers):
        with confined_to(cores.of_server(index)):
            server.start()
    status = cluster.wait_settled()
    seconds = time.monotonic() - began
    loads = re.findall(r"loaded (\d+) records in ([\d.]+) s", "".join(s.log() for s in cluster.servers))
    rates = [int(records) / float(took) for records, took in loads]
    disk = status["servers"][0]["disk"]
    return {"records a second a shard: least / most": (min(rates), max(rates)),
            "seconds until healthy": seconds,
            "disk over keys and values": disk["bytes"] / disk["records_loaded"] / RECORD_BYTES}


def run(args, folder):
    cores, saturation, p99, restarts = Cores(args), {}, {}, {}
    for case in ("memory", "disk"):
        own = argparse.Namespace(**{**vars(args), "no_disk": case == "memory"})
        with gimbal_cluster(own, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
            generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.keys, connections=64)
            generator.load()
            if case == "disk":
                restarts["restart, as loaded"] = measure_restart(cores, cluster)
            for at, (shape, flags) in enumerate(SHAPES.items()):
                saturation[case, shape] = generator.saturation(f"{case}-{at}", *flags, seconds=args.seconds / 2)
                paced = generator.run(f"{case}-{at}-paced", *flags, "--duration", args.seconds,
                                      "--rate", int(args.load * saturation["memory", shape]), quiet=True)
                p99[case, shape] = paced["phases"]["before"]["all"]["p99_us"]
            if case == "disk":
                for server in cluster.servers:
                    server.log_path.write_text("")
                restarts["restart, after the writes"] = measure_restart(cores, cluster)

    def compare(figures, shape):
        return figures["memory", shape], figures["disk", shape], figures["disk", shape] / figures["memory", shape]

    return [*({"case": shape, "keys/s: memory / disk / ratio": compare(saturation, shape),
               "p99 us: memory / disk / ratio": compare(p99, shape)} for shape in SHAPES),
            *({"case": case, **figures} for case, figures in restarts.items())]
