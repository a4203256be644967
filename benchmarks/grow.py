"""Adds servers under load, and drains the new ones again.

Keys are spread evenly, so what is copied is counted in slots. The least possible is the new servers'
share of all copies when growing, and what they hold when draining.
"""

from harness import COPIES, GIMBAL, SLOTS

from .rig.balancing import peak, peak_requests, steps
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, shell
from .rig.gimbal import add_server, budget_for, gimbal_cluster

SLOT_COPIES = COPIES * SLOTS


def define(parser):
    parser.set_defaults(servers=10, threads=1, background_cpus=1)
    parser.add_argument("--added", type=int,
                        help="Add this many of the servers later. Without it, half of them are added.")
    parser.add_argument("--keys", type=int, default=5_000_000, help="Load this many keys.")
    parser.add_argument("--rate", type=int, default=200_000, help="Send this many keys a second.")
    parser.add_argument("--rounds", type=int, default=3, help="Grow and drain this many times.")
    parser.add_argument("--steady", type=float, default=5,
                        help="Measure steady traffic for this many seconds before each event.")


def measure(args, cluster, generator, name, commands, least_share):
    """`commands` are admin commands, which run in turn."""
    steps_before = len(steps(cluster))
    event = " && ".join(shell(GIMBAL, *command, "--at", cluster.at) for command in commands)
    phases = generator.run(name, "--rate", args.rate, "--before", args.steady, "--maps", 32,
                           "--event", f"({event}) >/dev/null", quiet=True)["phases"]
    return {
        "case": name,
        "seconds": phases["during"]["seconds"],
        "copied, over the least possible": sum(steps(cluster)[steps_before:]) / (least_share * SLOT_COPIES),
        "largest over the mean: records / requests": (peak(cluster, "records"), peak_requests(cluster)),
        "steps": len(steps(cluster)) - steps_before,
        "p99 us: steady / during / control": tuple(phases[phase]["all"]["p99_us"]
                                                   for phase in ("before", "during", "control")),
        "failed requests": phases["during"]["all"]["failed"],
    }


def run(args, folder):
    cores = Cores(args)
    first = args.servers - args.added if args.added else args.servers // 2
    memory = budget_for(COPIES * args.keys * RECORD_BYTES / first)
    with gimbal_cluster(args, cores, folder, memory, servers=first) as cluster:
        generator = Generator(args, cores, folder, cluster.servers[0].address, "--keys", args.keys)
        generator.load()
        added = [add_server(args, cores, cluster).name for _ in range(args.servers - first)]
        drains = [["drain", name, *wait] for wait in (["--no-wait"], []) for name in added]
        rows = []
        for turn in range(1, args.rounds + 1):
            rows.append(measure(args, cluster, generator, f"grow-{turn}", [["rebalance"]], len(added) / args.servers))
            records = {server["name"]: server["records"] for server in cluster.status()["servers"]}
            rows.append(measure(args, cluster, generator, f"drain-{turn}", [*drains, ["rebalance"]],
                                sum(records[name] for name in added) / sum(records.values())))
            for name in added:
                cluster.admin("drain", name, "--cancel")
    return rows
