"""A move, a drain and a double crash among many servers of one core, which share this machine's CPUs.

`gimbal check` judges every answer meanwhile. The servers queue for their CPUs, so the latencies are
those of a crowded host, and not of separate machines.
"""

import contextlib
import signal
import subprocess

from harness import GIMBAL

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, shell
from .rig.gimbal import Shuttle, await_command, budget_for, gimbal_cluster

COPIES = 3
# Room for the copies of the servers that leave.
HEADROOM = 1.2


def define(parser):
    parser.set_defaults(servers=60, threads=1, generators=7)
    add = parser.add_argument
    add("--records", type=int, default=1_000_000, help="owned by each server")
    add("--load", type=float, default=0.5, help="as a share of saturation")
    add("--steady", type=float, default=5, help="seconds before each event")


def moves(cluster):
    shuttle = Shuttle.find(cluster)
    return ["--moving", shuttle.slots, "--repeat", 2, *shuttle.event_flags()]


def drain(cluster):
    return ["--no-control", "--event", shell(GIMBAL, "drain", cluster.servers[-1].name, "--at", cluster.at, "--json")]


def double_crash(cluster, victims):
    """The time after the event is the repair."""
    kill = shell("kill", "-KILL", *(cluster[name].pid for name in victims))
    return ["--no-control", "--event", f"{kill}; {await_command(cluster, *victims)}", "--settle", await_command(cluster)]


@contextlib.contextmanager
def checked(cluster, report):
    with report.open("w") as out:
        check = subprocess.Popen([GIMBAL, "check", "--cluster", cluster["s1"].address, "--seconds", "3600",
                                  "--rate", "2000", "--available-within-ms", "2000"], stdout=out)
    try:
        yield
    finally:
        check.send_signal(signal.SIGINT)
        check.wait()
    if check.returncode != 0:
        raise SystemExit(f"a promise was broken; see {report}")


def describe(name, rate, phases):
    def across(figure):
        return tuple(figure(phases[phase]) for phase in ("before", "during", "after"))

    return {
        "event": name,
        "keys/s offered": rate,
        "seconds: before / during / after": across(lambda phase: phase["seconds"]),
        "p50 us, likewise": across(lambda phase: phase["all"]["p50_us"]),
        "p99 us, likewise": across(lambda phase: phase["all"]["p99_us"]),
        "longest outage of any slots, ms": max(phase["outage_ms"] for phase in phases.values()),
        "failed requests": sum(phase["all"]["failed"] for phase in phases.values()),
    }


def run(args, folder):
    cores = Cores(args, crowded=True)
    memory = budget_for(args.records * COPIES * HEADROOM * RECORD_BYTES)
    with gimbal_cluster(args, cores, folder, memory) as cluster:
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records * args.servers,
                              connections=128)
        generator.load()
        rate = args.load * generator.saturation("uniform")

        def measure(name, event_flags):
            with checked(cluster, folder / f"{name}-check.txt"):
                summary = generator.run(name, "--rate", rate, "--maps", 14, "--before", args.steady, *event_flags)
            return describe(name, rate, summary["phases"])

        rows = [measure("moves", moves(cluster)), measure("drain", drain(cluster))]
        tablet = cluster.tablet(0)
        victims = [tablet["owner"], tablet["backups"][0]]
        rows.append(measure("double-crash", double_crash(cluster, victims)))
        for name in victims:
            cluster[name].kill()
    return rows
