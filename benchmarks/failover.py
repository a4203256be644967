"""What clients see when servers are killed or paused, and while their copies are replaced.

  kill, kill-two   the outage for stock clients, then p99 and speed during re-replication
  auction-kill, auction-pause   auctions of Gimbal's client that are late in the next 5 s

Each case gets a fresh cluster.
"""

import itertools

from harness import COPIES

from .rig import floors
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, shell, size
from .rig.gimbal import await_command, budget_for, gimbal_cluster
from .rig.workloads import WORKLOADS


def define(parser):
    add = parser.add_argument
    add("--fault", nargs="+", choices=FAULTS, default=list(FAULTS), help="see above")
    add("--size", nargs="+", type=size, default=[size("100M"), size("5G")], help="held by each server")
    add("--keys", nargs="+", choices=["uniform", "zipf"], default=["uniform"], help="their popularity")
    add("--load", type=float, default=0.5, help="as a share of saturation, scaled down to the survivors")
    parser.set_defaults(background_cpus=1)


def offered_rate(args, generator, name, workload, victims):
    return generator.saturation(name, *workload) * args.load * (args.servers - victims) / args.servers


def outage_and_repair(victim_count):
    def measure(args, cluster, generator, name, workload, stream):
        victims = cluster.servers[:victim_count]
        lost_bytes = sum(cluster.server_status(victim.name)["records"] for victim in victims) * RECORD_BYTES
        kill = shell("kill", "-KILL", *(victim.pid for victim in victims))
        rate = offered_rate(args, generator, name, workload, victim_count)
        phases = generator.run(
            name, *workload, "--rate", rate, "--maps", 28, "--before", 3,
            "--event", f"{kill}; {await_command(cluster, *(victim.name for victim in victims))}",
            "--settle", await_command(cluster))["phases"]
        for victim in victims:
            victim.kill()
        # Counted from the kill, since filling starts before the failover is seen to be over.
        speed = lost_bytes / (phases["during"]["seconds"] + phases["after"]["seconds"])
        return rate, phases, {
            "re-replication: seconds after the failover": phases["after"]["seconds"],
            "re-replication: MB/s; over a bare stream": (speed / 1e6, speed / stream),
            "p99 us: steady / re-replicating / afterwards": tuple(
                phases[phase]["all"]["p99_us"] for phase in ("before", "after", "control")),
            "p99 re-replicating over steady": phases["after"]["ratios"]["all"]["p99"],
        }
    return measure


def late_auctions(signal):
    def measure(args, cluster, generator, name, workload, stream):
        workload = [*workload, "--auction", 40]
        victim = cluster.servers[0]
        rate = offered_rate(args, generator, name, workload, 1)
        phases = generator.run(
            name, *workload, "--client", "gimbal", "--rate", rate, "--maps", 28, "--before", 3,
            "--event", f"kill -{signal} {victim.pid}; sleep 5", "--no-control")["phases"]
        victim.kill()
        return rate, phases, {"auctions late %: steady / in the next 5 s": tuple(
            100 * phases[phase]["late_auctions"] / phases[phase]["auctions"]["count"]
            for phase in ("before", "during"))}
    return measure


FAULTS = {
    "kill": outage_and_repair(1),
    "kill-two": outage_and_repair(2),
    "auction-kill": late_auctions("KILL"),
    "auction-pause": late_auctions("STOP"),
}


def run(args, folder):
    cores = Cores(args)
    stream = floors.stream_speed(cores, folder)
    cases = []
    for held, fault, keys in itertools.product(args.size, args.fault, args.keys):
        name = f"{fault}-{keys}-{held // 10**6}MB"
        total = held * args.servers // COPIES
        with gimbal_cluster(args, cores, folder, budget_for(total * COPIES / (args.servers - 2))) as cluster:
            generator = Generator(args, cores, folder, cluster.servers[-1].address,
                                  "--keys", total // RECORD_BYTES)
            generator.load()
            rate, phases, figures = FAULTS[fault](args, cluster, generator, name, WORKLOADS[keys].flags, stream)
        cases.append({
            "case": name,
            "keys/s offered": rate,
            "longest outage of any slots, ms": max(phase["outage_ms"] for phase in phases.values()),
            "failed requests": sum(phase["all"]["failed"] for phase in phases.values()),
            **figures,
        })
    return cases
