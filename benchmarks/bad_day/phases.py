"""The steps of a run. Every machine runs each, and does the part that is its own."""

import contextlib
import dataclasses
import json
import shutil
import subprocess
import threading
import time

from harness import SLOTS

from ..rig.generator import GENERATOR
from .events import EVENTS, Interval, extra_ranges, timetable
from .history import History
from .machine import Machine, holds_by, sleep_until
from .plan import SERVER_PORTS
from .system import System
from .traffic import Traffic, window_seconds

LOAD_TRIES = 3


def start(machine: Machine, system: System, at: float) -> None:
    """Starts an empty cluster."""
    if any(map(machine.pid, ("server", "coordinator"))):
        raise SystemExit("an earlier cluster is still running: stop it first")
    shutil.rmtree(machine.scratch / "data", ignore_errors=True)
    system.form()


def stream(machine: Machine, system: System, at: float) -> None:
    """Times one bare TCP stream from the first server's machine to the spare's."""
    plan = machine.plan
    port = plan.server_port + SERVER_PORTS + 20
    if machine.server == plan.spare:
        machine.launch("iperf3", "iperf3", "--server", "--one-off", "--port", port)

    def measure() -> bool:
        command = ["iperf3", "--client", plan.spare.host, f"--port={port}", "--time=1", "--json"]
        received = json.loads(_run(*command).stdout)["end"].get("sum_received")
        if received:
            machine.save("stream", {"bytes_per_second": received["bits_per_second"] / 8})
        return bool(received)

    if machine.server == plan.members[0] and not holds_by(time.time() + 10, measure):
        raise SystemExit("iperf3 did not reach the spare's machine")


def _run(*words: object) -> subprocess.CompletedProcess:
    return subprocess.run(list(map(str, words)), capture_output=True, text=True)


def _sweep(machine: Machine, *flags: object) -> subprocess.CompletedProcess:
    """Runs `gimbal bench` over this server's machine's part of the slots."""
    plan = machine.plan
    assert machine.server
    first, end = ((machine.server.number + step) * SLOTS // len(plan.servers) for step in (0, 1))
    ranges = (word for text in extra_ranges(plan) for word in ("--range", text))
    return _run(GENERATOR, "bench", "--servers", plan.seeds, *plan.record_flags, *ranges, *flags,
                "--only", f"{first}-{end - 1}", "--threads", plan.threads, "--timeout", 30)


def load(machine: Machine, system: System, at: float) -> None:
    """Writes every record."""
    for tries_left in reversed(range(LOAD_TRIES if machine.server else 0)):
        done = _sweep(machine, "--load", "--duration", 0)
        if done.returncode == 0:
            return
        if not tries_left:
            raise SystemExit(done.stderr)
        print(f"loading again, after: {done.stderr.strip()}")


def audit(machine: Machine) -> dict:
    """Of this server's machine's part of the records."""
    done = _sweep(machine, "--verify", "--json")
    unread = {"keys": 0, "faults": 1, "examples": [done.stderr]}
    return json.loads(done.stdout) if done.stdout else unread


def verify(machine: Machine, system: System, at: float) -> None:
    """Reads every record."""
    if machine.server:
        machine.save("verify", audit(machine))


class Witness:
    """On the control machine: follows the cluster's condition, and runs `gimbal check`."""

    def __init__(self, machine: Machine, system: System, day: list[Interval]) -> None:
        self._machine, self._system, self._day = machine, system, day
        self._conditions: list[tuple] = []
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()
        self._history = None if system.check_flags is None else History(machine, system.check_flags)

    def _watch(self) -> None:
        while time.time() < self._day[-1].end:
            try:
                self._conditions.append((time.time(), *self._system.condition()))
            except OSError:
                self._conditions.append((time.time(), False, []))
            time.sleep(window_seconds(self._machine.plan))

    def finish(self) -> dict:
        self._watcher.join()
        outages = ((server, when.start, when.end) for when in self._day
                   for server in EVENTS[when.name].victims(self._system))
        return {"plan": dataclasses.asdict(self._machine.plan), "conditions": self._conditions,
                "check": self._history.judge(outages) if self._history else "not run"}


def play(machine: Machine, system: System, at: float) -> None:
    """Sends traffic through the events, from the Unix time --at."""
    if not machine.plan.rate or not at:
        raise SystemExit("play needs a --rate and an --at")
    day = timetable(machine.plan, at)
    traffic = Traffic(machine, day) if machine.is_client else None
    witness = Witness(machine, system, day) if machine.is_control else None
    notes = []
    for when in day:
        sleep_until(when.start)
        try:
            if witness:
                system.begin_event()
            EVENTS[when.name].play(machine, system, when)
        except OSError as error:
            machine.note(f"NOT PLAYED: {error}")
        notes.append(machine.take_notes())
    # The last window must be whole.
    sleep_until(day[-1].end + window_seconds(machine.plan))
    result = {"traffic": traffic and traffic.finish(), "witness": witness and witness.finish()}
    notes[-1] += machine.take_notes()
    machine.save(f"play-{at:.0f}", {"at": at, "notes": notes, **result})


def stop(machine: Machine, system: System, at: float) -> None:
    """Ends the processes, and deletes their data."""
    machine.kill_all()
    with contextlib.suppress(OSError):
        machine.drop_packets([], 0)
    holds_by(time.time() + 10, lambda: not machine.pid("server") and not machine.pid("etcd"))
    shutil.rmtree(machine.scratch / "data", ignore_errors=True)


PHASES = {phase.__name__: phase for phase in (start, stream, load, play, verify, stop)}
