"""Doubles the servers under load, and drains the new ones again.

Keys are spread evenly, so what is copied is counted in slots. The least possible is half of all
copies when growing, and what the new servers hold when draining.
"""

from harness import COPIES, GIMBAL, SLOTS

from .rig.balancing import peak, peak_requests, steps
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, shell
from .rig.gimbal import add_server, budget_for, gimbal_cluster

SLOT_COPIES = COPIES * SLOTS


def define(parser):
    parser.set_defaults(servers=10, threads=1, background_cpus=1)
    parser.add_argument("--keys", type=int, default=5_000_000, help="how many")
    parser.add_argument("--rate", type=int, default=200_000, help="keys a second")
    parser.add_argument("--rounds", type=int, default=3, help="of growing and draining")
    parser.add_argument("--steady", type=float, default=5, help="seconds before each")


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
    first = args.servers // 2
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
