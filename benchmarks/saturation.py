"""The most that Gimbal and Redis Cluster serve on the same CPUs, with three copies each.

Gimbal answers a write when all three copies have it; Redis answers before it replicates. The floor
has no store, no copies and no writes, so it shows what the kernel leaves for any store.
"""

import contextlib

from .rig import floors
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster
from .rig.redis import redis_cluster

SHAPES = {"unpipelined": [], "40-key batches": ["--batch", 40]}
SYSTEMS = ["gimbal", "redis", "floor"]


def define_load(parser):
    parser.add_argument("--keys", type=int, default=2_000_000, help="read 8 times for each write")
    parser.add_argument("--seconds", type=float, default=4, help="of each measurement")
    # Few enough shards that the generator, which spends about as much on a request, is not the limit.
    parser.set_defaults(servers=3, generators=22)


def define(parser):
    define_load(parser)
    parser.add_argument("--system", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="which to measure")


@contextlib.contextmanager
def serving(system, args, cores, folder):
    """Yields an address."""
    if system == "gimbal":
        with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
            yield cluster["s1"].address
    elif system == "redis":
        with redis_cluster(args, cores, folder) as primaries:
            yield primaries[0].address
    else:
        with floors.floor_server(args, cores, folder) as server:
            yield server.address


def measure(system, args, cores, folder):
    with serving(system, args, cores, folder) as address:
        writes = ["--writes", 0] if system == "floor" else []
        generator = Generator(args, cores, folder, address, "--keys", args.keys, *writes, connections=1)
        if system != "floor":
            generator.load()
        return {shape: generator.saturation(f"{system}-{shape.split()[0]}", *flags, seconds=args.seconds)
                for shape, flags in SHAPES.items()}


def run(args, folder):
    cores = Cores(args)
    most = {system: measure(system, args, cores, folder) for system in args.system}
    compared = [system for system in most if system != "redis" and "redis" in most]
    return [{f"on {args.servers * args.threads} CPUs": shape,
             **{f"{system}, keys/s": most[system][shape] for system in most},
             **{f"{system} over redis": most[system][shape] / most["redis"][shape] for system in compared}}
            for shape in SHAPES]
