"""What every stage works with."""

import json
import statistics
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from ..bad_day.gimbal_system import Gimbal
from ..bad_day.machine import Machine, sleep_until
from . import report
from .bidders import Bidders
from .meeting import Meeting
from .report import Period
from .sampler import Sampler
from .settings import Settings

# For the generators to connect, and the queues to reach their lengths.
WARM_UP_SECONDS = 2

# A period's name, its rate, and its length in seconds or what each machine does in it.
Step = tuple[str, float, int | Callable[[], None]]


class Run:
    def __init__(self, machine: Machine, settings: Settings, results: Path) -> None:
        self.machine, self.plan, self.settings = machine, machine.plan, settings
        self.system, self.meeting = Gimbal(machine), Meeting(machine)
        self._sampler = Sampler(self.system)
        self._results = results / "fleet.jsonl"
        # The highest rate that it is known to bear.
        self.capacity: float = self.plan.rate
        # Known only on the control machine.
        self.is_sound = True

    def record(self, row: dict, text: str) -> None:
        """On the control machine."""
        print(text, flush=True)
        with self._results.open("a") as file:
            file.write(json.dumps(row) + "\n")

    def _gather(self, periods: Sequence[Period], conclude: Callable[[list], Any],
                **more: object) -> Any:
        machine = self.machine
        # The last sample has been taken by then.
        sleep_until(periods[-1].end + 0.3)
        role = "client" if machine.is_client else "server" if machine.server else "control"
        part: dict = {"role": role, "notes": machine.take_notes(), "traffic": None, **more,
                      "samples": self._sampler.between(periods[0].start, periods[-1].end)}
        return self.meeting.gather(json.loads(json.dumps(part)), conclude)

    def time_on_servers(self, name: str, work: Callable[[], None]) -> None:
        """Reports when half of the servers' machines had done it, 90% and the last."""
        sleep_until(start := self.meeting.next_second())
        work()
        took = time.time() - start
        period = Period(name, 0, start, self.meeting.next_second())

        def conclude(parts: list[dict]) -> None:
            times = [part["took"] for part in parts if part["role"] == "server"]
            tenths = statistics.quantiles(times, n=10, method="inclusive")
            ends = {"half s": tenths[4], "90% s": tenths[8], "the last s": max(times)}
            use = report.account(period, parts, 0)["servers"]
            self.record({"name": name, **ends, "servers": use},
                        f"{name}: {report.line(ends)}\n  servers: {report.line(use)}")

        self._gather([period], conclude, took=took)

    def under_traffic(self, steps: Sequence[Step], reads_back: bool = False) -> list[bool]:
        """Plays them without a break. Returns for each whether its rate was borne."""
        machine = self.machine
        if machine.is_control:
            pass
        start = self.meeting.next_second() + WARM_UP_SECONDS
        bidders = (Bidders(machine, self.settings, steps[0][1], start, reads_back)
                   if machine.is_client else None)
        periods = []
        for name, rate, what in steps:
            sleep_until(start)
            if bidders:
                bidders.set_rate(rate)
            end = start + what if isinstance(what, int) else self._perform(what)
            periods.append(Period(name, rate, start, end))
            start = end
        # A generator drops the window in which it stops.
        sleep_until(start + 0.3)
        return self._gather(periods, lambda parts: self._conclude(periods, parts),
                            traffic=bidders and bidders.finish())

    def _perform(self, action: Callable[[], None]) -> int:
        try:
            action()
        except OSError as error:
            self.machine.note(f"NOT PLAYED: {error}")
        return self.meeting.next_second()

    def _conclude(self, periods: Sequence[Period], parts: list[dict]) -> list[bool]:
        rows = [report.account(period, parts, self.plan.clients) for period in periods]
        for row in rows:
            self.record(row, report.text(row))
        traffic = [part["traffic"] for part in parts if part["traffic"]]
        checks = {name: sum(each[name] for each in traffic) for name in ("wrong", "read back")}
        notes = [*dict.fromkeys(text for part in parts for text in part["notes"]),
                 *[text[:120] for each in traffic for text in each["examples"]][:2]]
        self.is_sound &= checks["wrong"] == 0
        if notes or any(checks.values()):
            self.record({"name": "checks", **checks, "notes": notes},
                        "\n  ".join([f"  answers: {report.line(checks)}", *notes]))
        return [report.is_borne(row, self.settings.p99_ms) for row in rows]
