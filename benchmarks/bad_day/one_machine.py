"""A bad day in five minutes: how many auctions are late through each kind of trouble.

Its events are steady, viral, regions, move, drain, reload, restart, crashes, packet-loss, zone-loss
and zone-return. Each machine is a network namespace. Without a --rate it first finds the cluster's
capacity, and uses 70% of that. For a trial: --servers 6 --records 1M --rate 20K --unit 2.
"""

import argparse
import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness.network import Network, why_unavailable

from ..rig.cores import USABLE, confined_to
from .cpu_watch import CpuWatch, Watched
from .events import timetable
from .plan import ZONES, Plan
from .report import LATE_PERCENT_GOAL, Day

# For etcd, the coordinator, the bulk loader and the generators' bookkeeping.
CONTROL_CPUS = 3
# What pinned servers get however large the machine is, so that their fixed rates mean the same.
PINNED_CPUS = 18
# From a command to the day's start: for Python to start, and the clients to connect.
LEAD_SECONDS = 3.5
# Capacity is the highest rate at which requests keep this p99, and auctions their goal.
P99_US_MAX = 3000
LOAD_SHARE = 0.7
FIRST_RATE, RATE_STEP, RATE_TRIES = 100_000, 1.5, 8
TRIAL_UNIT_SECONDS = 1.5
# The kernel gives even the idle class a turn now and then, and lets that last until its next tick,
# 4 ms later. So this offers the CPU back every few tens of microseconds.
SPINNER = "import os\nwhile True: os.sched_yield(); sum(range(2000))"


def _pinned(plan: Plan, cpus: list[int]) -> list[list[int]]:
    """The spare has the last CPU. The others each serve one zone, so a lost zone lends no time."""
    count = min(len(plan.members), (len(cpus) - 1) // len(ZONES) * len(ZONES))
    if not count or plan.threads != 1:
        raise SystemExit("pinned servers have one thread each, and need four CPUs: use --no-pin")
    if count < min(len(plan.members), PINNED_CPUS):
        print(f"The servers have only {count} CPUs, so this day does not compare with others.")
    own = cpus[-1 - min(count, PINNED_CPUS):-1]
    return [*([own[server.number % len(own)]] for server in plan.members), cpus[-1:]]


def _cpus(args: argparse.Namespace, plan: Plan) -> list[list[int]]:
    """For each machine."""
    generators = min(args.generators, (len(USABLE) - CONTROL_CPUS) // 2)
    if plan.no_pin:
        return [[]] * len(plan.addresses)
    if generators < plan.clients:
        raise SystemExit("there are too few CPUs to pin anything: use --no-pin")
    control, shared = USABLE[:CONTROL_CPUS], USABLE[CONTROL_CPUS:-generators]
    servers = _pinned(plan, shared) if args.pin_servers else [shared] * len(plan.servers)
    control += [cpu for cpu in shared if not any(cpu in cpus for cpus in servers)]
    os.sched_setaffinity(0, control)
    clients = (control[:1] + USABLE[-generators:][at::plan.clients] for at in range(plan.clients))
    return [control, *clients, *servers]


class Stage:
    def __init__(self, args: argparse.Namespace, folder: Path, network: Network) -> None:
        self._results, self._scratch = folder, folder / "machines"
        self._hosts = [network.add_host(f"m{at}") for at in range(args.clients + args.servers + 2)]
        # Servers that share CPUs must not spin on them.
        sleeping = "--busy-poll off " if args.system == "gimbal" else ""
        self.plan = Plan.parse(args, hosts=",".join(host.address for host in self._hosts),
                               server_flags=sleeping + args.server_flags,
                               router=network.router.holder.pid if args.pin_servers else 0)
        timetable(self.plan, 0)  # Refuses unknown events before anything has started.
        self._cpus = _cpus(args, self.plan)
        self._spun = {cpu for cpus in [self._cpus[0], *self._cpus[1 + args.clients:]]
                      for cpu in cpus if args.pin_servers}

    @contextlib.contextmanager
    def cpus_awake(self) -> Iterator[None]:
        """A virtual CPU that halts must wait for the host to wake it. These yield to any thread."""
        with contextlib.ExitStack() as spinners:
            for cpu in self._spun:
                with confined_to([cpu]):
                    spinner = spinners.enter_context(subprocess.Popen([
                        "setpriv", "--pdeathsig", "KILL", "chrt", "--idle", "0",
                        sys.executable, "-c", SPINNER]))
                spinners.callback(spinner.kill)
            yield

    def _watch(self) -> CpuWatch:
        plan = self.plan
        has_gateway_thread = bool(plan.gateway_port) and not 0 < len(self._cpus[-1]) <= plan.threads
        threads = plan.threads + has_gateway_thread if plan.system == "gimbal" else 1
        return CpuWatch({
            server.host: Watched(self._scratch / f"{plan.system}-{index}/server.pid",
                                 self._cpus[index], threads)
            for index, server in enumerate(plan.servers, 1 + plan.clients)}, USABLE)

    def run(self, phase: str, *flags: object) -> None:
        """The same command on every machine at once."""
        commands = []
        for index, (host, cpus) in enumerate(zip(self._hosts, self._cpus)):
            with confined_to(cpus):
                commands.append(subprocess.Popen(host.command(
                    sys.executable, "-m", __package__, phase, *self.plan.flags, *flags,
                    "--index", index, "--results", self._results, "--scratch", self._scratch)))
        if any([command.wait() for command in commands]):
            raise SystemExit(f"{phase} failed; the logs are in {self._scratch}")

    def play(self, rate: float, *flags: object) -> Day:
        at = time.time() + LEAD_SECONDS
        if not flags and "zone-loss" in self.plan.events:
            import json
            t0 = next(w.start for w in timetable(self.plan, at) if w.name == "zone-loss")
            (self._results / "t0.json").write_text(json.dumps([t0, [c or [0] for c in self._cpus]]))
            if os.environ.get("TRACE"):
                subprocess.Popen(["perf", "record", "-q", "-g", "-k", "CLOCK_REALTIME", "-e", "cpu-clock",
                                  "-F", "2000", "-m", "1024", "-N", "-B", "-o", self._results / "perf.data",
                                  "-C", ",".join(map(str, USABLE)), "sleep", str(t0 - time.time() + 1.3)])
        with self._watch() as watch:
            self.run("play", "--at", at, "--rate", round(rate), *flags)
        return Day(self._results, f"play-{at:.0f}", watch)

    def bears(self, rate: float) -> bool:
        trial = self.play(rate, "--events", "steady", "--unit", TRIAL_UNIT_SECONDS)
        tallies, row = trial.tallies(), trial.rows()[0]
        print(f"{rate / 1e3:.0f}K keys/s:", ", ".join(
            f"p99 {each.p99_us():.0f} us and {each.late_percent:.2f}% late" for each in tallies)
            + f"; busiest {row['busiest %']}%, stolen {row['stolen %']}%, lag {row['lag ms']} ms")
        return all(each.p99_us() <= P99_US_MAX and each.late_percent <= LATE_PERCENT_GOAL
                   for each in tallies)

    def capacity(self) -> float:
        low, high, rate = 0.0, math.inf, float(FIRST_RATE)
        for _ in range(RATE_TRIES):
            # Twice, since one stall of the machine would make the whole day easier.
            low, high = (rate, high) if self.bears(rate) or self.bears(rate) else (low, rate)
            rate = (low * RATE_STEP if math.isinf(high) else
                    math.sqrt(low * high) or high / RATE_STEP)
        if not low:
            raise SystemExit("the cluster bore no rate that was tried: give a --rate")
        print(f"The capacity is {low:,.0f} keys/s.")
        return low


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=60, threads=1, generators=10)
    parser.add_argument("--pin-servers", action="store_true", help="each to one CPU")
    Plan.define(parser, but=("hosts", "router", "threads", "no_disk", "no_pin", "server_flags"))


def _play_day(stage: Stage) -> Day:
    keeps_records = stage.plan.system != "floor"
    stage.run("stream")
    stage.run("start")
    if keeps_records:
        stage.run("load")
    with stage.cpus_awake():
        # The first traffic sets the balancer to work, so it is not judged.
        stage.play(stage.plan.rate or FIRST_RATE, "--events", "steady",
                   "--unit", stage.plan.unit / 2)
        day = stage.play(stage.plan.rate or LOAD_SHARE * stage.capacity())
    if keeps_records:
        stage.run("verify")
    return day


def run(args: argparse.Namespace, folder: Path) -> list[dict]:
    if why := why_unavailable():
        raise SystemExit(f"bad-day {why}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.closing(Network(folder)) as network:
        stage = Stage(args, folder, network)
        try:
            day = _play_day(stage)
        finally:
            stage.run("stop")
    day.draw().rename(folder / "day.svg")
    if not day.is_sound():
        raise SystemExit(day.text())
    return [*day.rows(), {**day.checks(), "causes": day.causes, "text": day.text()}]


def render(rows: list[dict]) -> str:
    return rows[-1]["text"]
