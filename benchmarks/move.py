"""What moving a hot range does to latency, and how fast it goes.

The range goes back and forth between two loaded servers, and has half of its owner's requests.
Every combination of the lists below is run on one loaded cluster.
"""

import contextlib
import dataclasses
import itertools
import shlex
import statistics
from collections.abc import Callable

from harness import SLOTS, Cluster, SecureCluster

from .rig import floors, redis
from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, UNEVEN_VALUES, WORKLOADS, Generator, as_events, size
from .rig.gimbal import Shuttle, budget_for, gimbal_cluster

MODES = {"default": [], "new-backups": ["--new-backups"], "copy-first": ["--copy-first"]}


def define(parser):
    add = parser.add_argument
    add("--system", choices=["gimbal", "redis"], default="gimbal", help="Redis is resharded by redis-cli")
    add("--workload", nargs="+", choices=WORKLOADS, default=["zipf"], help="8 reads to a write, mostly")
    add("--client", nargs="+", choices=["stock", "gimbal"], default=["stock"], help="whose behaviour")
    add("--mode", nargs="+", choices=MODES, default=["default"], help="new-backups uses six servers")
    add("--load", nargs="+", type=float, default=[0.5], help="as a share of a stock client's saturation")
    add("--saturation", type=float, help="keys a second; by default it is measured")
    add("--size", type=size, default="1G", help="of the range's keys and values")
    add("--background", type=size, default="300M", help="of those spread over all slots")
    add("--moves", type=int, help="an even number; by default 20, or 2 for Redis")
    add("--steady", type=float, default=1.5, help="seconds before each move")
    add("--connections", type=int, default=1000, help="to each server")
    add("--maps", type=int, default=56, help="independent clients")
    add("--memory", help="of each server; by default enough")
    add("--secure", action="store_true", help="with TLS and credentials on every connection")
    add("--move-flags", default="", help="added to every gimbal move's")
    parser.set_defaults(background_cpus=1)


@dataclasses.dataclass
class Stage:
    """A running cluster, and how to move the range in it."""

    address: str
    slots: str
    owners: int  # How many servers share the slots.
    events_for: Callable  # From a mode to the generator's flags.
    # Its keys and values, counted once; `gimbal move` counts them for each copy that it makes.
    range_bytes: Callable
    client_flags: tuple = ()


@contextlib.contextmanager
def gimbal_stage(args, cores, folder):
    memory = args.memory or budget_for(args.size + args.background)
    with gimbal_cluster(args, cores, folder, memory, kind=SecureCluster if args.secure else Cluster) as cluster:
        shuttle = Shuttle.find(cluster)
        shuttle.rehearse()
        print(f"Moving {shuttle.slots} between {shuttle.source} and {shuttle.target}. Processes:",
              {server.name: server.pid for server in cluster.servers}, "at", cluster.at)
        yield Stage(cluster["s1"].address, shuttle.slots, args.servers,
                    lambda mode: shuttle.event_flags(*MODES[mode], *shlex.split(args.move_flags)),
                    lambda: sum(tablet["bytes"] for tablet in cluster.tablets(shuttle.first, shuttle.last)),
                    cluster.client_flags)


@contextlib.contextmanager
def redis_stage(args, cores, folder):
    with redis.redis_cluster(args, cores, folder) as primaries:
        count = SLOTS // len(primaries) // 2
        events = [*as_events(redis.reshard_commands(primaries, count)),
                  "--reset", redis.agreement_command(primaries)]
        yield Stage(primaries[0].address, f"0-{count - 1}", len(primaries), lambda mode: events,
                    lambda: args.size + args.background * count / SLOTS)


def describe(summary, range_bytes, stream):
    phases, events = summary["phases"], summary["events"]
    before, during, control = phases["before"], phases["during"], phases["control"]
    case = {}
    for series in ("all", "moving", "writes", "auctions"):
        if series in during["ratios"]:
            across = summary["p99_ratios_across_events"]["during"][series]
            case[f"{series}: p99 us steady / in move"] = before[series]["p99_us"], during[series]["p99_us"]
            case[f"{series}: ratio pooled / median / worst / control"] = (
                during["ratios"][series]["p99"], across["median"], across["worst"],
                control["ratios"][series]["p99"])

    outputs = [event["output"] for event in events]
    speeds = [range_bytes / event["seconds"] for event in events]
    pooled = range_bytes * len(events) / during["seconds"]
    case["all: p50 us steady / in move"] = before["all"]["p50_us"], during["all"]["p50_us"]
    case["all: p99.9 us steady / in move"] = before["all"]["p999_us"], during["all"]["p999_us"]
    case["MB in each move"] = range_bytes / 1e6
    case["MB/s pooled / median / worst"] = pooled / 1e6, statistics.median(speeds) / 1e6, min(speeds) / 1e6
    case["over a bare stream; its MB/s"] = pooled / stream, stream / 1e6
    case["longest stall ms, in move / control"] = tuple(p["moving"]["max_us"] / 1e3 for p in (during, control))
    if "auctions" in during:
        case["auctions late %, in move / control"] = tuple(
            100 * p["late_auctions"] / p["auctions"]["count"] for p in (during, control))
    if "priority_keys" in outputs[0]:
        case["median handover ms / priority keys"] = tuple(
            float(statistics.median(output[name] for output in outputs))
            for name in ("handover_ms", "priority_keys"))
    case["failed requests"] = sum(phase["all"]["failed"] for phase in phases.values())
    case["send lag p99 us, steady / in move"] = before["send_lag"]["p99_us"], during["send_lag"]["p99_us"]
    return case


def measure(args, cores, folder, stage, stream):
    # The range gets as many requests again as one owner's part of the rest.
    keys = ["--range", f"0-{SLOTS - 1},keys={args.background // RECORD_BYTES},share={stage.owners}",
            "--range", f"{stage.slots},keys={args.size // RECORD_BYTES},share=1", *UNEVEN_VALUES]
    generator = Generator(args, cores, folder, stage.address, *keys, *stage.client_flags,
                          connections=args.connections)
    generator.load()
    moves = args.moves or (2 if args.system == "redis" else 20)
    for workload in args.workload:
        # Noise only ever lowers it, and a lower load would flatter the ratios.
        saturation = args.saturation or generator.saturation(workload, *WORKLOADS[workload], tries=2)
        for client, mode, load in itertools.product(args.client, args.mode, args.load):
            name = f"{workload}-{client}-{mode}-{load * 100:.0f}"
            traffic = [*WORKLOADS[workload], "--rate", saturation * load, "--maps", args.maps]
            summary = generator.run(name, *traffic, "--client", client, "--moving", stage.slots,
                                    "--before", args.steady, "--after", 0.5,
                                    "--repeat", (moves + 1) // 2, *stage.events_for(mode))
            floor = floors.floor_reads(args, cores, folder, name, *traffic)
            steady_reads = summary["phases"]["before"]["reads"]
            yield {
                args.system: name,
                "keys/s offered / saturation": (saturation * load, saturation),
                **describe(summary, stage.range_bytes(), stream),
                "steady reads over the floor; its p99 us": (
                    steady_reads["p99_us"] / floor["p99_us"], floor["p99_us"]),
            }


def run(args, folder):
    if "new-backups" in args.mode:
        args.servers = max(args.servers, 6)
    cores = Cores(args)
    stream = floors.stream_speed(cores, folder)
    with {"gimbal": gimbal_stage, "redis": redis_stage}[args.system](args, cores, folder) as stage:
        return list(measure(args, cores, folder, stage, stream))
