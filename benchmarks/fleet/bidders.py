"""One machine's share of the bidders. They sleep when idle, since the network needs the CPUs."""

import contextlib
import math
import os
import subprocess
from collections.abc import Sequence

from ..bad_day.machine import Machine
from ..rig.generator import GENERATOR
from ..rig.recording import Recording
from .settings import Settings

# A gateway has answered or given up by then.
PATIENCE_SECONDS = 2.5
READ_BACK_SECONDS_MAX = 120
REMEMBERED_KEYS = 4_000_000


class Bidders:
    """They send from now until finish(), and record from the Unix second `origin`."""

    def __init__(self, machine: Machine, settings: Settings, rate: float, origin: int,
                 flags: Sequence[object]) -> None:
        self._machine, plan = machine, machine.plan
        kind, count = plan.kind_of(machine.index), math.ceil(plan.bidders / plan.clients)
        self._recording = machine.scratch / "generator.run"
        self._recording.unlink(missing_ok=True)
        self._process = machine.launch(
            "generator", GENERATOR, "bench", "--client", kind,
            "--servers", plan.gateways if kind == "plain" else plan.seeds,
            "--patience", PATIENCE_SECONDS, "--auction", 40, "--batch", settings.writes_together,
            *plan.record_flags, "--zipf", plan.zipf, "--rate", rate / plan.clients,
            "--threads", min(settings.generator_threads, count), "--maps", count,
            "--connections", count, "--driven", "--start-at", origin, "--window", 1,
            "--remember", REMEMBERED_KEYS, *flags,
            "--save", self._recording, *settings.bench_flags.split(), stdin=subprocess.PIPE)

    def set_rate(self, rate: float) -> None:
        assert self._process.stdin
        with contextlib.suppress(BrokenPipeError):
            line = f"rate {rate / self._machine.plan.clients}\n"
            os.write(self._process.stdin.fileno(), line.encode())

    def finish(self) -> dict | None:
        """Its windows go by the Unix second."""
        assert self._process.stdin
        self._process.stdin.close()
        try:
            self._process.wait(READ_BACK_SECONDS_MAX)
            recording = Recording(self._recording)
        except (subprocess.TimeoutExpired, OSError):
            self._process.kill()
            self._machine.note(f"LOST: {self._machine.last_words('generator')}")
            return None
        return {"windows": {round(recording.started_at + window.start): window.tally.encode()
                            for window in recording.windows},
                "wrong": recording.wrong_answers, "read back": recording.keys_read_back,
                "examples": recording.examples}
