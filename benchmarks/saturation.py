"""The most that Gimbal and Redis Cluster serve on the same CPUs, with three copies each.

Gimbal answers a write when all three copies have it; Redis answers before it replicates, and saves
nothing. The floor has no store, no copies and no writes, so it shows what the kernel leaves for any
store. The systems take turns, and figures are medians of the rounds.
"""

import contextlib
import statistics

from .rig import floors
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator
from .rig.gimbal import budget_for, gimbal_cluster, with_disks
from .rig.redis import redis_cluster
from .rig.turns import in_turns, spread

SHAPES = {"unpipelined": [], "40-key batches": ["--batch", 40]}
SYSTEMS = ["gimbal", "diskless", "redis", "floor"]


def define_load(parser):
    parser.add_argument("--keys", type=int, default=2_000_000, help="read 8 times for each write")
    parser.add_argument("--seconds", type=float, default=2, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=5, help="of each measurement")
    # Few enough shards that the generator, which spends about as much on a request, is not the limit.
    parser.set_defaults(servers=3, generators=22)


def define(parser):
    define_load(parser)
    parser.add_argument("--system", nargs="+", choices=SYSTEMS, default=SYSTEMS,
                        help="which to measure; diskless is Gimbal without a --data-dir")


@contextlib.contextmanager
def serving(system, args, cores, folder):
    """Yields an address."""
    if system == "redis":
        with redis_cluster(args, cores, folder) as primaries:
            yield primaries[0].address
    elif system == "floor":
        with floors.floor_server(args, cores, folder) as server:
            yield server.address
    else:
        own = with_disks(args, system == "gimbal" and not args.no_disk)
        with gimbal_cluster(own, cores, folder, budget_for(args.keys * RECORD_BYTES)) as cluster:
            yield cluster["s1"].address


def measure_shape(args, generators, shape):
    def measure(system, turn):
        return generators[system].saturation(f"{system}-{shape.split()[0]}-{turn}", *SHAPES[shape],
                                             seconds=args.seconds)

    most = in_turns(args.rounds, measure, args.system)
    compared = [system for system in most if system != "redis" and "redis" in most]
    return {f"on {args.servers * args.threads} CPUs": shape,
            **{f"{system}, keys/s": statistics.median(most[system]) for system in most},
            **{f"{system} over redis: median / least / most":
               spread([own / redis for own, redis in zip(most[system], most["redis"])]) for system in compared}}


def run(args, folder):
    cores, generators = Cores(args), {}
    with contextlib.ExitStack() as stack:
        for system in args.system:
            address = stack.enter_context(serving(system, args, cores, folder))
            writes = ["--writes", 0] if system == "floor" else []
            generators[system] = Generator(args, cores, folder, address, "--keys", args.keys, *writes, connections=1)
            if system != "floor":
                generators[system].load()
        return [measure_shape(args, generators, shape) for shape in SHAPES]
