"""What a record costs in resident memory, and how overwrites fare when memory is nearly full.

Three servers, so that each holds every record.
"""

import time

from harness import wait_until

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, UNEVEN_VALUES, Generator
from .rig.gimbal import budget_for, gimbal_cluster

# For the buffers of the load to go back.
SETTLING_SECONDS = 8


def define(parser):
    parser.add_argument("--keys", type=int, default=10_000_000, help="of 22 bytes, with 200-byte values")
    parser.add_argument("--full", type=float, default=0.85, help="the share of the budget that they take")
    parser.add_argument("--seconds", type=float, default=20, help="of overwriting")
    parser.set_defaults(servers=3, generators=6)


def measure(args, cores, folder, name, memory):
    with gimbal_cluster(args, cores, folder, memory) as cluster:
        server = cluster["s1"]
        empty = server.resident_bytes()
        generator = Generator(args, cores, folder, server.address, "--keys", args.keys, connections=32)
        generator.load()
        time.sleep(SETTLING_SECONDS)
        loaded = server.resident_bytes()
        status = wait_until(lambda: (s := cluster.server_status("s1"))["records"] == args.keys and s)
        writes = generator.run(name, "--writes", 1, *UNEVEN_VALUES, "--batch", 40, "--duration", args.seconds)
        overwritten = server.resident_bytes()
        generator.run(f"{name}-check", "--writes", 0, "--batch", 40, "--duration", 2, quiet=True)
    steady = writes["phases"]["before"]
    return status["memory_used"], {
        "case": name,
        "budget / accounted, MB": (status["memory_budget"] / 1e6, status["memory_used"] / 1e6),
        "resident MB: empty / loaded / overwritten": (empty / 1e6, loaded / 1e6, overwritten / 1e6),
        "resident bytes beyond a record's key and value": loaded / args.keys - RECORD_BYTES,
        "resident over keys and values": loaded / args.keys / RECORD_BYTES,
        "overwrites a second": steady["served_per_second"],
        "times that each key was overwritten": steady["all"]["count"] / args.keys,
        "refused or failed": steady["all"]["failed"],
        "closed-loop p99 / longest, ms": (steady["all"]["p99_us"] / 1e3, steady["all"]["max_us"] / 1e3),
    }


def run(args, folder):
    cores = Cores(args)
    used, roomy = measure(args, cores, folder, "roomy", budget_for(args.keys * RECORD_BYTES))
    _, full = measure(args, cores, folder, f"{args.full:.0%}-full", int(used / args.full))
    return [roomy, full]
