"""What one hot key does to the others, and how much it can take.

  others/read, others/write  Auctions of 40 other keys run on six servers of one thread, and then
                             4,000 stock clients ask for one key as fast as it is served.
  rate/stock, rate/gimbal    One key gets 500,000 reads and 60,000 writes a second from 4,000
                             clients, one to a message, on three servers of eight threads.
  rate/plain                 The same through those servers' gateways.
"""

import argparse
import copy
import time
from pathlib import Path
from typing import Any

from harness import Cluster

from .rig.cores import Cores, cpus_flag
from .rig.generator import Generator, size
from .rig.gimbal import gateways_of, gimbal_cluster
from .rig.recording import Recording, Tally

Figures = dict[str, Any]

CASES = ["others/read", "others/write", "rate/stock", "rate/gimbal", "rate/plain"]
SHAPES = {"others": {"servers": 6, "threads": 1}, "rate": {"servers": 3, "threads": 8}}
HOT_SLOT = 16383
HOT_KEY = ["--range", f"{HOT_SLOT}-{HOT_SLOT},keys=1"]
OTHER_KEYS = ["--range", f"0-{HOT_SLOT - 1},keys=100000"]
CALM_SECONDS = 2
WINDOW_SECONDS = 0.1
# With more of a window's auctions late, the others have not been relieved yet.
RELIEVED_PERCENT = 10


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=None, threads=None, no_disk=True)
    add = parser.add_argument
    add("--cases", nargs="+", default=CASES, choices=CASES)
    add("--clients", type=int, default=4000, help="of the hot key")
    add("--reads", type=size, default="500K", help="a second, in the rate cases")
    add("--writes", type=size, default="60K", help="likewise")
    add("--seconds", type=float, default=6, help="for which the key is hot")


def on_generators(cores: Cores, part: slice) -> Cores:
    some = copy.copy(cores)
    if len(cores.generators) > 1:
        some.generator_flags = cpus_flag(cores.generators[part])
    return some


def measure_others(args: argparse.Namespace, cores: Cores, cluster: Cluster, folder: Path,
                   verb: str) -> Figures:
    address = cluster["s1"].address
    others = Generator(args, on_generators(cores, slice(1)), folder, address, *OTHER_KEYS,
                       connections=20 * args.threads)
    hot = Generator(args, on_generators(cores, slice(1, None)), folder, address, *HOT_KEY,
                    connections=args.clients * args.threads)
    others.load()
    hot.load()
    of_others, of_key = folder / f"others-{verb}.run", folder / f"key-{verb}.run"
    with others.driven(of_others.stem, "--auction", 40, "--rate", 40_000, "--maps", 20,
                       "--window", WINDOW_SECONDS, "--save", of_others) as tell:
        tell("before")
        time.sleep(CALM_SECONDS)
        key = hot.run(of_key.stem, "--concurrency", args.clients, "--writes", int(verb == "write"),
                      "--warmup", 0, "--duration", args.seconds, "--save", of_key, quiet=True)

    recording = Recording(of_others)
    began = Recording(of_key).started_at - recording.started_at
    windows = recording.between(began, began + args.seconds)
    late = [at + 1 for at, window in enumerate(windows) if window.late_percent > RELIEVED_PERCENT]
    before = Tally(recording.between(began - CALM_SECONDS, began))
    after = Tally(recording.between(began + 1, began + args.seconds))
    return {"the key's requests/s": key["phases"]["before"]["served_per_second"],
            "others relieved after, s": max(late, default=0) * WINDOW_SECONDS,
            "% late: before / from 1 s": (before.late_percent, after.late_percent),
            "their p99 us": (before.p99_us("auctions"), after.p99_us("auctions")),
            "others' writes' p99 us": (before.p99_us("writes"), after.p99_us("writes"))}


def measure_rate(args: argparse.Namespace, cores: Cores, cluster: Cluster, folder: Path,
                 client: str) -> Figures:
    # If there are CPUs for only two servers, the first and the third share theirs.
    cluster.admin("move", f"{HOT_SLOT}-{HOT_SLOT}", "--to", "s2")
    hot = Generator(args, cores, folder, cluster["s1"].address, *HOT_KEY,
                    connections=args.clients * args.threads)
    hot.load()
    rate = args.reads + args.writes
    if client == "plain":
        hot = Generator(args, cores, folder, gateways_of(cluster.servers), *HOT_KEY,
                        connections=args.clients * args.threads)
    summary = hot.run(f"rate-{client}", "--client", client, "--maps", args.clients, "--rate", rate,
                      "--writes", args.writes / rate, "--duration", args.seconds, quiet=True)
    phase = summary["phases"]["before"]
    return {"the key's requests/s": phase["served_per_second"],
            "failed": phase["all"]["failed"],
            **{f"{series}: p50 / p99 us": (phase[series]["p50_us"], phase[series]["p99_us"])
               for series in ("reads", "writes", "send_lag") if series in phase}}


def run(args: argparse.Namespace, folder: Path) -> list[Figures]:
    rows = []
    for case in args.cases:
        kind, variant = case.split("/")
        shape = {name: getattr(args, name) or usual for name, usual in SHAPES[kind].items()}
        shaped = argparse.Namespace(**{**vars(args), **shape})
        cores = Cores(shaped, crowded=True)
        with gimbal_cluster(shaped, cores, folder, "2G", gateways=variant == "plain") as cluster:
            cluster.admin("balancer", "on")
            measure = measure_others if kind == "others" else measure_rate
            rows.append({"case": case, **measure(shaped, cores, cluster, folder, variant)})
    return rows
