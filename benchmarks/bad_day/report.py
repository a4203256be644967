"""Joins what the machines saved into one account of each day that was played."""

import gzip
import json
from pathlib import Path

from ..rig.recording import Tally
from ..rig.table import show
from . import picture
from .events import Interval, timetable
from .plan import Plan
from .traffic import window_seconds

LATE_PERCENT_GOAL = 0.1


def _read(folder: Path, name: str) -> list[dict]:
    return [json.loads(gzip.decompress(path.read_bytes()))
            for path in sorted(folder.rglob(f"{name}.*.json.gz"))]


class Day:
    def __init__(self, folder: Path, name: str) -> None:
        self._folder, self._name, self._parts = folder, name, _read(folder, name)
        witnesses = [part["witness"] for part in self._parts if part["witness"]]
        if not witnesses:
            raise SystemExit(f"{folder} lacks the control machine's part of {name}")
        self._witness, self.plan = witnesses[0], Plan(**witnesses[0]["plan"])
        self._traffic = [part["traffic"] for part in self._parts if part["traffic"]]
        self._timetable = timetable(self.plan, self._parts[0]["at"])
        self._whole = Interval("day", self._timetable[0].start, self._timetable[-1].end)
        self._windows = {
            kind: [Tally(Tally.decode(each["windows"][str(number)]) for each in self._traffic
                         if each["kind"] == kind and str(number) in each["windows"])
                   for number in range(self._window_at(self._whole.end))]
            for kind in sorted({each["kind"] for each in self._traffic}, reverse=True)}

    def _window_at(self, moment: float) -> int:
        return round((moment - self._whole.start) / window_seconds(self.plan))

    def tallies(self, when: Interval | None = None) -> list[Tally]:
        """One for each kind of client."""
        when = when or self._whole
        return [Tally(windows[self._window_at(when.start):self._window_at(when.end)])
                for windows in self._windows.values()]

    def _row(self, when: Interval) -> dict:
        tallies = self.tallies(when)
        seen = [each for each in self._witness["conditions"] if when.start <= each[0] < when.end]
        unsettled = [at - when.start for at, is_settled, _ in seen if not is_settled]
        return {
            "event": when.name,
            "late %": tuple(each.late_percent for each in tallies),
            "p99 ms": tuple(each.p99_us("auctions") / 1e3 for each in tallies),
            "outage ms": round(max((each.outage_ms for each in tallies), default=0)),
            "failed": sum(each.failed for each in tallies),
            "down": len({name for _, _, down in seen for name in down}),
            "settled s": round(max(unsettled, default=0), 1) if seen and seen[-1][1] else "no",
            "lag ms": round(Tally(tallies).p99_us("send_lag") / 1e3, 1),
        }

    def rows(self) -> list[dict]:
        """One for each event, and the whole day's last."""
        rows = [self._row(when) for when in (*self._timetable, self._whole)]
        for number, row in enumerate(rows[:-1]):
            notes = dict.fromkeys(text for part in self._parts for text in part["notes"][number])
            row["notes"] = "; ".join(notes)
        return rows

    def checks(self) -> dict:
        audits = _read(self._folder, "verify")
        return {
            "wrong answers": sum(each["wrong_answers"] for each in self._traffic),
            "written keys read back": sum(each["keys_read_back"] for each in self._traffic),
            "records verified": sum(each["keys"] for each in audits),
            "bad records": sum(each["faults"] for each in audits),
            "clients' machines lost":
                self.plan.clients - sum(each["is_whole"] for each in self._traffic),
            "gimbal check": self._witness["check"],
        }

    def is_sound(self) -> bool:
        checks = self.checks()
        return not (checks["wrong answers"] or checks["bad records"]
                    or checks["clients' machines lost"] or "FAILED" in checks["gimbal check"])

    def _title(self) -> str:
        plan = self.plan
        return (f"{plan.system}, {plan.hosts.count(',') - plan.clients - 1} servers, "
                f"{plan.records / 1e6:g}M records, {plan.rate / 1e3:.0f}K keys/s, "
                f"{plan.bidders} clients ({'/'.join(self._windows)})")

    def text(self) -> str:
        rows = self.rows()
        columns = [[name, *(show(row.get(name, "")).replace(" / ", "/") for row in rows)]
                   for name in rows[0]]
        widths = [max(map(len, column)) for column in columns]
        lines = [" ".join(map(str.ljust, line, widths)).rstrip() for line in zip(*columns)]
        met = all(late <= LATE_PERCENT_GOAL for late in rows[-1]["late %"]) and self.is_sound()
        examples = [text for each in self._traffic for text in each["examples"]]
        return "\n".join([
            self._title(), *lines,
            "; ".join(f"{name} {value}" for name, value in self.checks().items()),
            *(f"For example: {text[:100]}" for text in examples[:1]),
            *(f"One bare stream: {each['bytes_per_second'] / 1e6:,.0f} MB/s."
              for each in _read(self._folder, "stream")),
            f"The goal, {100 - LATE_PERCENT_GOAL}% of auctions within 10 ms and nothing wrong, is "
            + ("met." if met else "MISSED.")])

    def draw(self) -> Path:
        path = self._folder / f"{self._name}.svg"
        path.write_text(picture.draw(self._title(), self._timetable, self._windows))
        return path


def read_days(folder: Path) -> list[Day]:
    names = {path.name.split(".")[0] for path in folder.rglob("play-*.json.gz")}
    if not names:
        raise SystemExit(f"{folder} has no results of a day")
    return [Day(folder, name) for name in sorted(names)]
