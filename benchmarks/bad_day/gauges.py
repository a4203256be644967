"""What a machine and its processes use, sampled through the day."""

import contextlib
import threading
import time
from pathlib import Path

from .machine import Machine
from .system import System
from .traffic import window_seconds


def _cpu_ticks() -> dict[str, int]:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return {"ticks": sum(ticks), "idle_ticks": ticks[3] + ticks[4], "stolen_ticks": ticks[7]}


class Gauges:
    def __init__(self, machine: Machine, system: System) -> None:
        self._machine, self._system = machine, system
        self._samples: list[dict[str, float]] = []
        self._finished = threading.Event()
        self._sampler = threading.Thread(target=self._sample, daemon=True)
        self._sampler.start()

    def _sample(self) -> None:
        while not self._finished.wait(window_seconds(self._machine.plan)):
            sample = {"at": time.time(), **_cpu_ticks()}
            with contextlib.suppress(OSError):
                for name in ("server", "coordinator", "etcd"):
                    sample.update(self._machine.usage(name))
                if self._machine.server:
                    sample.update(self._system.metrics(self._machine.server))
            self._samples.append({name: round(value, 3) for name, value in sample.items()})

    def finish(self) -> list[dict[str, float]]:
        self._finished.set()
        self._sampler.join()
        return self._samples


def growth(samples: list[dict[str, float]], counter: str, start: float, end: float) -> float:
    """A counter begins again when its process does."""
    seen = [(each["at"], each[counter]) for each in samples if counter in each]
    return sum(max(after - before, 0) for (_, before), (at, after) in zip(seen, seen[1:])
               if start < at <= end)
