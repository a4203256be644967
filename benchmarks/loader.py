"""The p99 of single requests to one server, beside a job that sends it pipelines of 1,000 writes.

The job runs as it is, and marked as batch. Each round has a spell without it.
Figures are medians of the rounds.
"""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .rig.cores import Cores, cpus_flag
from .rig.generator import Generator
from .rig.gimbal import gimbal_cluster, owned_ranges

Row = dict[str, Any]


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pipelines", type=int, nargs="+", default=[1, 16, 200], help="of the job")
    parser.add_argument("--rate", type=int, default=20_000,
                        help="single requests a second; a ninth write")
    parser.add_argument("--clients", type=int, default=2000, help="that send those")
    parser.add_argument("--seconds", type=float, default=1.5, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=3, help="of each measurement")
    parser.set_defaults(servers=3, threads=1, generators=2)


def measure(args: argparse.Namespace, lookups: Generator, job: Generator, pipelines: int,
            is_batch: bool) -> Row:
    name = f"{pipelines}{'-batch' * is_batch}"

    def load() -> float:
        summary = job.run(f"job-{name}", "--writes", 1, "--batch", 1000, "--concurrency", pipelines,
                          *["--yield"] * is_batch, "--warmup", 0.3, "--duration", args.seconds,
                          connections=pipelines, quiet=True)
        return float(summary["phases"]["before"]["served_per_second"])

    alone, beside = load(), []
    with lookups.driven(name, "--rate", args.rate) as say, ThreadPoolExecutor() as pool:
        for turn in range(args.rounds):
            say(f"event {turn}\nbefore")
            time.sleep(args.seconds)
            say("during")
            running = pool.submit(load)
            time.sleep(args.seconds)
            say("unmeasured")
            beside.append(running.result())
    rounds = [event["phases"] for event in lookups.summary(name)["events"]]

    def p99(series: str) -> tuple[float, float, float]:
        before, during = (statistics.median(float(one[phase][series]["p99_us"]) for one in rounds)
                          for phase in ("before", "during"))
        return before, during, during / before

    return {"pipelines": name,
            "reads' p99, us: without / with / ratio": p99("reads"), "writes'": p99("writes"),
            "job, K writes/s: alone / beside them": (alone / 1e3,
                                                     statistics.median(beside) / 1e3)}


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, "2G") as cluster:
        def generator(index: int, ranges: list[str]) -> Generator:
            cores.generator_flags = cpus_flag(cores.generators[index::2])
            return Generator(args, cores, folder, cluster["s1"].address, *ranges,
                             connections=args.clients)

        lookups = generator(0, owned_ranges(cluster, "s1", 10_000))
        job = generator(1, owned_ranges(cluster, "s1", 100_000, skipped_slots=1))
        lookups.load()
        return [measure(args, lookups, job, pipelines, is_batch)
                for pipelines in args.pipelines for is_batch in (False, True)]
