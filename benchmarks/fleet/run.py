"""What every stage works with."""

import contextlib
import json
import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from ..bad_day.gimbal_system import Gimbal
from ..bad_day.history import History
from ..bad_day.machine import Machine, sleep_until
from ..bad_day.plan import Server
from . import profiler, report
from .balancer import Balancer
from .bidders import Bidders
from .meeting import Meeting
from .report import Period
from .sampler import Sampler
from .settings import Settings

# For the generators to connect, and the queues to reach their lengths.
WARM_UP_SECONDS = 2
# A load or a reading has reached its pace by then.
PROFILE_AFTER_SECONDS = 20

# A period's name, its rate, and its length in seconds or what each machine does in it.
Step = tuple[str, float, int | Callable[[], None]]


class Run:
    def __init__(self, machine: Machine, settings: Settings, results: Path) -> None:
        self.machine, self.plan, self.settings = machine, machine.plan, settings
        self.system, self.meeting = Gimbal(machine), Meeting(machine)
        is_in_charge = machine.is_control and not settings.no_balancer
        self.balancer = Balancer(self.system.api if is_in_charge else None, self.record)
        self._sampler = Sampler(self.system)
        self._results = results / "fleet.jsonl"
        self.began = self.meeting.gather(None, lambda _: time.time())
        # Of the present stage, in Unix time.
        self.deadline = math.inf
        # What one bare stream carries, in bytes a second.
        self.stream = math.nan
        # The highest rate that it is known to bear.
        self.capacity: float = self.plan.rate
        # Known only on the control machine.
        self.is_sound = True

    def deadline_of(self, operation: str) -> float:
        return min(time.time() + self.settings.limits[operation], self.deadline)

    def has_time_for(self, seconds: float) -> bool:
        """Every machine must ask, and all get the same answer."""
        return self.meeting.gather(None, lambda _: time.time() + seconds < self.deadline)

    def record(self, row: dict, text: str) -> None:
        """On the control machine."""
        print(f"[{time.time() - self.began:.0f} s] {text}", flush=True)
        with self._results.open("a") as file:
            file.write(json.dumps(row) + "\n")

    def save_samples(self) -> None:
        self.machine.save(f"samples-{self.began:.0f}", self._sampler.table())
        if profiles := profiler.read_profiles(self.machine):
            self.machine.save(f"profiles-{self.began:.0f}", profiles)

    def _profile(self, name: str, after_seconds: float) -> None:
        server, every = self.machine.server, self.settings.profile_every
        if server and every and server.number % every == 0:
            profiler.profile(self.machine, name, after_seconds)

    def _gather(self, periods: Sequence[Period], conclude: Callable[[list], Any],
                **more: object) -> Any:
        machine = self.machine
        # The last sample has been taken by then.
        sleep_until(periods[-1].end + 0.3)
        role = "client" if machine.is_client else "server" if machine.server else "control"
        samples = self._sampler.samples()
        part: dict = {"name": machine.server.name if machine.server else f"{role} {machine.index}",
                      "role": role, "notes": machine.take_notes(), "traffic": None, **more,
                      "digests": [report.digest(samples, period) for period in periods]}
        return self.meeting.gather(json.loads(json.dumps(part)), conclude)

    def time_on_servers(self, name: str, work: Callable[[], bool]) -> bool:
        """Reports when half of the servers' machines had done it, 90% and the last.

        Their use is that up to the half, while all still had work. Returns whether all did it.
        """
        sleep_until(start := self.meeting.next_second())
        self._profile(name, PROFILE_AFTER_SECONDS)
        with self.balancer.unless_it_hinders(name, self.deadline):
            is_done = not self.machine.server or work()
            took = time.time() - start if self.machine.server else None
            ends = self.meeting.gather(took, lambda all: report.ends(list(filter(None, all))))
        periods = [Period(name, 0, start, start + math.ceil(ends[end]))
                   for end in ("half s", "the last s")]

        def conclude(parts: list[dict]) -> bool:
            whole, early = report.machines(parts, 1), report.machines(parts, 0)
            unfinished = sum(not part["is done"] for part in parts)
            row = {"name": name, "at": start, **ends, "UNFINISHED": unfinished, **whole,
                   "servers": early["servers"], "clients": {}, "by machine": early["by machine"],
                   "took": {part["name"]: part["took"] for part in parts if part["took"]}}
            self.record(row, "\n  ".join([report.text(row), *_notes(parts)]))
            return not unfinished

        return self._gather(periods, conclude, took=took, **{"is done": is_done})

    @contextlib.contextmanager
    def recording_a_history(
            self, outages: Callable[[], Iterable[tuple[Server, float, float]]] = list
    ) -> Iterator[None]:
        """It is judged after the block, and kept with the results if it fails."""
        history = History(self.machine, []) if self.machine.is_control else None
        yield
        if history:
            verdict = history.judge(outages())
            self.is_sound &= verdict == "passed"
            self.record({"name": "history", "verdict": verdict}, f"gimbal check {verdict}")
            if verdict != "passed":
                history.keep_in(self._results.with_name(f"failed-check-{time.time():.0f}"))

    def under_traffic(self, steps: Sequence[Step], reads_back: bool = False,
                      flags: Sequence[object] = ()) -> list[dict]:
        """Plays them without a break. Returns for each if it was `borne`, and `share served`."""
        machine = self.machine
        start = self.meeting.next_second() + WARM_UP_SECONDS
        bidders = (Bidders(machine, self.settings, steps[0][1], start,
                           [*flags, *["--read-back"] * reads_back]) if machine.is_client else None)
        periods = []
        for name, rate, what in steps:
            sleep_until(start)
            if bidders:
                bidders.set_rate(rate)
            if isinstance(what, int) and what > profiler.SECONDS + 2:
                self._profile(f"{name}-{rate / 1e6:g}M", 2)
            end = start + what if isinstance(what, int) else self._perform(name, what)
            periods.append(Period(name, rate, start, end))
            start = end
        # A generator drops the window in which it stops.
        sleep_until(start + 0.3)
        return self._gather(periods, lambda parts: self._conclude(periods, parts),
                            traffic=bidders and bidders.finish())

    def _perform(self, name: str, action: Callable[[], None]) -> int:
        try:
            # Crashed servers come back in any case, since later stages need them.
            if not self.has_time_for(0) and name != "return":
                raise OSError("the stage was out of time")
            action()
        except OSError as error:
            self.machine.note(f"NOT PLAYED, {name}: {error}")
        return self.meeting.next_second()

    def _conclude(self, periods: Sequence[Period], parts: list[dict]) -> list[dict]:
        rows = [report.account(period, parts, self.plan.clients) | report.machines(parts, at)
                for at, period in enumerate(periods)]
        for row in rows:
            self.record(row, report.text(row))
        traffic = [part["traffic"] for part in parts if part["traffic"]]
        checks = {name: sum(each[name] for each in traffic) for name in ("wrong", "read back")}
        by_wrong = sorted(traffic, key=lambda each: -each["wrong"])
        examples = list(dict.fromkeys(text[:160] for each in by_wrong for text in each["examples"]))
        self.is_sound &= checks["wrong"] == 0
        if (notes := _notes(parts)) or examples or any(checks.values()):
            self.record({"name": "checks", **checks, "notes": notes, "examples": examples},
                        "\n  ".join([f"answers: {report.line(checks)}", *notes, *examples[:3]]))
        return [{"borne": report.is_borne(row, self.settings.p99_ms),
                 "share served": row["served M/s"] / row["offered M/s"]} for row in rows]


def _notes(parts: list[dict]) -> list[str]:
    return list(dict.fromkeys(text for part in parts for text in part["notes"]))
