"""Runs one case: builds its cluster, finds its rate, and interleaves its periods."""

import argparse
import contextlib
import copy
import dataclasses
import functools
import random
import shlex
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from harness import Cluster, Process, SecureCluster

from ..rig.api import Api
from ..rig.cores import Cores, confined_to, cpus_flag
from ..rig.generator import Generator
from ..rig.gimbal import budget_for, gimbal_cluster, with_disks
from ..rig.links import LinkedCluster
from ..rig.recording import Recording
from ..rig.workloads import WORKLOADS
from .cases import Case
from .cold_memory import WarmPages
from .gauges import Gauges
from .movers import Mover, make_mover
from .periods import Kind, Periods
from .rate import Rate, first_rate
from .series import figures, run_series, sham
from .verdict import WINDOW_SECONDS, judge

# A sham or a rest is as long as the mean step of the mover, within these limits.
PERIOD_SECONDS_MIN, PERIOD_SECONDS_MAX = 0.1, 3.0


@dataclasses.dataclass
class Target:
    """A running cluster, and how the generator reaches it."""

    api: Api
    address: str
    generator_cores: Cores
    client_flags: Sequence[object] = ()
    servers: Sequence[Process] = ()


def _kind_of_cluster(case: Case) -> Callable[..., Cluster]:
    if case.link:
        return functools.partial(LinkedCluster, megabytes_per_second=case.link)
    return SecureCluster if case.tls else Cluster


@contextlib.contextmanager
def _target(args: argparse.Namespace, cores: Cores, folder: Path, case: Case) -> Iterator[Target]:
    if args.at:
        if case.disk or case.tls or case.cold or case.link or case.client == "proxy":
            raise SystemExit(f"{case.name}: with --at, the cluster is as you started it")
        api = Api(["--at", args.at, *shlex.split(args.admin_flags)])
        yield Target(api, api.servers()[0]["address"], cores)
        return
    # Tiny records take twice their size.
    memory = budget_for(2e6 * (case.mb + args.staying_mb))
    with gimbal_cluster(with_disks(args, case.disk), cores, folder, memory,
                        kind=_kind_of_cluster(case)) as cluster:
        entry = cluster.servers[0]
        if case.client == "proxy":
            half = len(cores.generators) // 2
            with confined_to(cores.generators[:half]):
                entry = cluster.add_proxy("--threads", max(1, half))
            cores = copy.copy(cores)
            cores.generator_flags = cpus_flag(cores.generators[half:]) or cores.generator_flags
        yield Target(Api(cluster.admin_flags), entry.address, cores, cluster.client_flags,
                     cluster.servers)


def _interleave(seconds: float, api: Api, mover: Mover, periods: Periods, rate: Rate,
                warm_pages: WarmPages | None) -> None:
    """Rounds of a step, a sham and a rest in random order, until time is up and a move ends."""
    deadline, steps = time.monotonic() + seconds, 0
    order = [Kind.MOVE, Kind.SHAM, Kind.REST]
    while not steps or time.monotonic() < deadline or not mover.is_between_moves:
        if warm_pages:
            periods.begin(Kind.UNMEASURED)
            warm_pages.take()
        for kind in order:
            if kind is Kind.MOVE:
                mover.step(periods)
                steps += 1
                continue
            mean_step = periods.seconds_moving / steps
            length = min(max(mean_step, PERIOD_SECONDS_MIN), PERIOD_SECONDS_MAX)
            if kind is Kind.SHAM:
                sham(api, periods, length)
            else:
                periods.begin(kind)
                time.sleep(length)
        rate.correct(periods.latest_rest())
        random.shuffle(order)
    periods.finish()


def measure(args: argparse.Namespace, cores: Cores, folder: Path, case: Case) -> dict:
    workload, name = WORKLOADS[case.workload], case.name.replace("/", "-").replace(".", "_")
    warm_pages = WarmPages() if case.cold else None
    with _target(args, cores, folder, case) as target:
        gauges = Gauges(target.api, target.servers)
        mover = make_mover(case, target.api, args.staying_mb, args.freeing)
        mover.prepare()
        generator = Generator(args, target.generator_cores, folder, target.address,
                              *workload.records.flags, *mover.key_flags, *target.client_flags)
        generator.load()
        with generator.driven(
                name, *workload.flags, "--rate", first_rate(case), "--maps", case.maps,
                "--client", "gimbal" if case.client == "gimbal" else "stock",
                "--connections", args.connections, "--window", WINDOW_SECONDS,
                "--save", folder / f"{name}.run") as tell:
            rate, periods = Rate(case, tell), Periods(tell, gauges)
            rate.find(gauges)
            if case.kind == "each":
                run_series(case, target.api, mover, periods)
            else:
                _interleave(args.seconds, target.api, mover, periods, rate, warm_pages)
        if args.at:
            mover.put_back()
    recording = Recording(folder / f"{name}.run")
    cut = periods.cut(recording)
    row = judge(cut, periods.bytes_moved, recording)
    if case.kind == "each":
        row |= figures(case, cut, periods.ways)
    if warm_pages:
        row["fresh pages, MB/s"] = warm_pages.fault_bytes_per_second / 1e6
    return {"case": case.name, **row}
