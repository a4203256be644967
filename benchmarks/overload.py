"""What is answered within 10 ms while clients ask for more than the servers can do, and afterwards.

lookups   4,000 stock clients send single requests to one server.
auctions  500 clients run auctions of 40 keys on all servers.
storm     The same at 85% of saturation, with a surge of one second.

Saturation is the most that stock clients get on time as their rate rises. Packets are made to
cost the servers more CPU time, so that the generator can keep up.
"""

import argparse
import contextlib
import dataclasses
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import Cluster

from .rig.cores import Cores
from .rig.generator import Generator
from .rig.gimbal import gimbal_cluster, owned_ranges

Row = dict[str, Any]
STEP_SECONDS = 0.5
# A step with fewer of its auctions late than this is well.
LATE_SHARE_MAX = 0.05


@dataclasses.dataclass(frozen=True)
class Case:
    clients: int
    auction: int
    packet_us: int
    # Keys a second at which the search for the saturation begins.
    first_rate: int
    kinds: tuple[str, ...]
    # Both are multiples of the saturation.
    calm: float
    surges: tuple[float, ...]
    surge_seconds: float


CASES = {
    "lookups": Case(4000, 1, 10, 12_000, ("stock",), 0.5, (1.2, 2, 5), 4),
    "auctions": Case(500, 40, 60, 25_000, ("stock", "gimbal"), 0.5, (2,), 4),
    "storm": Case(500, 40, 60, 25_000, ("stock", "gimbal"), 0.85, (2,), 1),
}


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--case", nargs="+", choices=CASES, default=list(CASES),
                        help="which to run")
    parser.add_argument("--packet-us", type=int, help="in place of the case's own")
    parser.set_defaults(servers=6, threads=1, generators=8)


@contextlib.contextmanager
def with_costly_packets(args: argparse.Namespace, cores: Cores, folder: Path,
                        microseconds: int, kind: type[Cluster] = Cluster,
                        gateways: bool = False) -> Iterator[Cluster]:
    library = (folder / f"packet_cost_{microseconds}.so").resolve()
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC",
                    f"-DPACKET_NS={microseconds * 1000}", "-o", library,
                    Path(__file__).parent / "rig/packet_cost.c"], check=True)

    def costly(*shape: Any) -> Cluster:
        cluster = kind(*shape)
        cluster.environment["LD_PRELOAD"] = str(library)
        return cluster

    with gimbal_cluster(args, cores, folder, "1G", kind=costly, gateways=gateways) as cluster:
        yield cluster


def offer(generator: Generator, name: str, kind: str, rates: list[float]) -> list[Row]:
    """Each rate for one step. Returns what became of the requests that were due in each."""
    with generator.driven(name, "--client", kind, "--rate", rates[0], "--warmup", 3) as say:
        for step, rate in enumerate(rates):
            say(f"rate {rate:.0f}\nevent {step}\nduring")
            time.sleep(STEP_SECONDS)
    return [event["phases"]["during"] for event in generator.summary(name)["events"]]


def late_share(step: Row) -> float:
    return float(step["late_auctions"] / max(1, step["auctions"]["count"]))


def saturation(generator: Generator, name: str, case: Case) -> float:
    rates = [case.first_rate * 1.12**step for step in range(12)]
    while True:
        steps = offer(generator, f"{name}-ramp", "stock", rates)
        if late_share(steps[-1]) > LATE_SHARE_MAX:
            timely = [rate for rate, step in zip(rates, steps)
                      if late_share(step) <= LATE_SHARE_MAX]
            if not timely:
                raise SystemExit(f"{name}: late at every rate; the machine is too busy")
            return max(timely)
        rates = [rate * 1.12**8 for rate in rates]


def surge(generator: Generator, name: str, case: Case, kind: str, most: float,
          times: float) -> Row:
    calm, length = [most * case.calm] * 4, int(case.surge_seconds / STEP_SECONDS)
    rates = calm + [most * times] * length + calm * 2
    steps = offer(generator, f"{name}-{kind}-{times}", kind, rates)
    during, after = steps[len(calm):][:length], steps[len(calm) + length:]
    unwell = [count for count, step in enumerate(after, 1) if late_share(step) > LATE_SHARE_MAX]
    reads = sum(step["reads"]["count"] for step in during)
    return {
        "case": f"{name} {kind} {times}x",
        "saturation, keys/s": float(most),
        "on time, % of saturation": 100 * times * (1 - sum(map(late_share, during)) / length),
        "well after, s": max(unwell, default=0) * STEP_SECONDS,
        "attempts for a read": 1 + sum(step["hedges"] + step["retries"] for step in during) / reads,
        "slowest answer, ms": max(step["all"]["max_us"] for step in steps) / 1e3,
        "failed": sum(step["all"]["failed"] for step in steps),
        "generator's p99 lag, ms": max(step["send_lag"]["p99_us"] for step in steps) / 1e3,
    }


def run(args: argparse.Namespace, folder: Path) -> list[Row]:
    cores, rows = Cores(args), []
    for name in args.case:
        case = CASES[name]
        with with_costly_packets(args, cores, folder, args.packet_us or case.packet_us) as cluster:
            keys = owned_ranges(cluster, "s1", 10_000) if case.auction == 1 else ["--keys=100000"]
            generator = Generator(args, cores, folder, cluster["s1"].address, *keys,
                                  connections=case.clients * args.threads)
            generator.load()
            generator.command += ["--auction", case.auction, "--maps", case.clients]
            most = saturation(generator, name, case)
            for kind in case.kinds:
                for times in case.surges:
                    rows.append(surge(generator, name, case, kind, most, times))
                    blamed = cluster.events("is down") + cluster.events("is limping")
                    rows[-1]["servers blamed"] = len(blamed)
    return rows
