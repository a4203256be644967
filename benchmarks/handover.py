"""The pause when ownership passes, for a small range and a large one.

The measured event is `gimbal move --no-wait`, which returns once the target owns the whole range.
All the traffic goes to the range, from stock clients.
"""

import statistics

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, size
from .rig.gimbal import Shuttle, await_command, budget_for, gimbal_cluster


def define(parser):
    parser.add_argument("--size", nargs="+", type=size, default=[size("10M"), size("5G")], help="of the range")
    parser.add_argument("--moves", type=int, default=10, help="an even number")
    parser.add_argument("--rate", type=int, default=50_000, help="keys a second")
    parser.set_defaults(generators=4, background_cpus=1)


def median_and_worst(values):
    values = list(values)
    return statistics.median(values), max(values)


def measure(args, cores, folder, range_bytes):
    with gimbal_cluster(args, cores, folder, budget_for(range_bytes)) as cluster:
        shuttle = Shuttle.find(cluster)
        shuttle.rehearse()
        generator = Generator(args, cores, folder, cluster["s1"].address,
                              "--range", f"{shuttle.slots},keys={range_bytes // RECORD_BYTES}",
                              connections=100)
        generator.load()
        events = generator.run(
            f"{range_bytes // 10**6}MB", "--rate", args.rate, "--before", 1,
            *shuttle.event_flags("--no-wait"), "--settle", await_command(cluster),
            "--repeat", (args.moves + 1) // 2)["events"]

    def longest_ms(phase):
        return median_and_worst(event["phases"][phase]["all"]["max_us"] / 1e3 for event in events)

    return {
        "range, MB": range_bytes // 10**6,
        "longest wait of a client, ms, median / worst": longest_ms("during"),
        "the same in the control": longest_ms("control"),
        "the same while filling": longest_ms("after"),
        "the servers' own handover, ms": median_and_worst(
            float(event["output"]["handover_ms"]) for event in events),
        "from the command to ownership, ms": median_and_worst(event["seconds"] * 1e3 for event in events),
    }


def run(args, folder):
    cores = Cores(args)
    return [measure(args, cores, folder, range_bytes) for range_bytes in args.size]
