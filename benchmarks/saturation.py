"""The most that Gimbal and Redis Cluster serve on the same CPUs, with three copies each.

Gimbal answers a write when all three copies have it; Redis answers before it replicates.
"""

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster
from .rig.redis import redis_cluster

SHAPES = {"unpipelined": [], "40-key batches": ["--batch", 40]}


def define(parser):
    parser.add_argument("--keys", type=int, default=2_000_000, help="read 8 times for each write")
    parser.add_argument("--seconds", type=float, default=4, help="of each measurement")
    # Few enough shards that the generator, which spends about as much on a request, is not the limit.
    parser.set_defaults(servers=3, generators=22)


def measure(args, cores, folder, system, address):
    generator = Generator(args, cores, folder, address, "--keys", args.keys, connections=1)
    generator.load()
    return {shape: generator.saturation(f"{system}-{shape.split()[0]}", *flags, seconds=args.seconds)
            for shape, flags in SHAPES.items()}


def run(args, folder):
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
        gimbal = measure(args, cores, folder, "gimbal", cluster["s1"].address)
    with redis_cluster(args, cores, folder) as primaries:
        redis = measure(args, cores, folder, "redis", primaries[0].address)
    return [{f"on {args.servers * args.threads} CPUs": shape, "Gimbal, keys/s": gimbal[shape],
             "Redis, keys/s": redis[shape], "ratio": gimbal[shape] / redis[shape]} for shape in SHAPES]
