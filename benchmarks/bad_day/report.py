"""Joins what the machines saved into one account of each day that was played."""

import functools
import gzip
import json
import math
import statistics
from collections.abc import Callable
from pathlib import Path

from ..rig.capacity import LATE_PERCENT_GOAL
from ..rig.recording import Tally
from ..rig.table import show
from . import picture
from .events import Interval, timetable
from .gauges import growth
from .plan import Plan
from .traffic import window_seconds


def _read(folder: Path, name: str) -> list[dict]:
    return [json.loads(gzip.decompress(path.read_bytes()))
            for path in sorted(folder.rglob(f"{name}.*.json.gz"))]


def _names(folder: Path, phase: str) -> list[str]:
    return sorted({path.name.split(".")[0] for path in folder.rglob(f"{phase}-*.json.gz")})


def _table(rows: list[dict]) -> list[str]:
    columns = [[name, *(show(row.get(name, "")).replace(" / ", "/") for row in rows)]
               for name in (rows[0] if rows else ())]
    widths = [max(map(len, column)) for column in columns]
    return [" ".join(map(str.ljust, line, widths)).rstrip() for line in zip(*columns)]


def _pooled_p99(windows: list[Tally], series: str) -> float:
    return Tally(windows).p99_us(series)


def _median_p99(windows: list[Tally]) -> float:
    return statistics.median([each.p99_us() for each in windows if each.count()] or [math.nan])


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

    def _span(self, when: Interval) -> slice:
        return slice(self._window_at(when.start), self._window_at(when.end))

    def tallies(self, when: Interval | None = None) -> list[Tally]:
        """One for each kind of client."""
        return [Tally(windows[self._span(when or self._whole)])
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
            "copied MB": round(self._growth("filled_bytes_total", when) / 1e6),
            "stolen %": round(100 * self._growth("stolen_ticks", when)
                              / (self._growth("ticks", when) or 1), 1),
        }

    def _growth(self, counter: str, when: Interval) -> float:
        return sum(growth(part["gauges"], counter, when.start, when.end) for part in self._parts)

    def _ratios(self, transfer: Interval) -> dict:
        """Its p99 over that of all the steady events: pooled, and of the median window."""
        def ratio(windows: list[Tally], figure: Callable[[list[Tally]], float]) -> float:
            rest = [window for when in self._timetable if when.name == "steady"
                    for window in windows[self._span(when)]]
            return figure(windows[self._span(transfer)]) / figure(rest)

        figures = {name: functools.partial(_pooled_p99, series=name)
                   for name in ("all", "moving", "writes", "auctions")}
        return {"p99 over steady": transfer.name, "seconds": round(transfer.end - transfer.start),
                **{name: tuple(ratio(windows, figure) for windows in self._windows.values())
                   for name, figure in {**figures, "median window": _median_p99}.items()}}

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
        ratios = [self._ratios(Interval(*each))
                  for part in self._parts for each in part["transfers"]]
        met = all(late <= LATE_PERCENT_GOAL for late in rows[-1]["late %"]) and self.is_sound()
        examples = [text for each in self._traffic for text in each["examples"]]
        return "\n".join([
            self._title(), *_table(rows), *_table(ratios),
            "; ".join(f"{name} {value}" for name, value in self.checks().items()),
            *(f"For example: {text[:100]}" for text in examples[:1]),
            *(f"One bare stream: {each['bytes_per_second'] / 1e6:,.0f} MB/s."
              for each in _read(self._folder, "stream-*")),
            f"The goal, {100 - LATE_PERCENT_GOAL}% of auctions within 10 ms and nothing wrong, is "
            + ("met." if met else "MISSED.")])

    def draw(self) -> Path:
        path = self._folder / f"{self._name}.svg"
        path.write_text(picture.draw(self._title(), self._timetable, self._windows))
        return path


def read_days(folder: Path) -> list[Day]:
    return [Day(folder, name) for name in _names(folder, "play")]


def _peak(parts: list[dict]) -> dict:
    plan, tally = Plan(**parts[0]["plan"]), Tally(Tally.decode(each["tally"]) for each in parts)
    return {"peak of": plan.system, "clients": f"{plan.bidders} {parts[0]['kind']}",
            "zipf": plan.zipf, "load": plan.rate or f"{plan.depth} deep", "machines": len(parts),
            "keys/s": round((tally.count() - tally.failed) / plan.unit),
            "p99 ms": tally.p99_us() / 1e3, "late %": tally.late_percent, "failed": tally.failed,
            "wrong": sum(each["wrong_answers"] for each in parts)}


def peaks(folder: Path) -> str:
    return "\n".join(_table([_peak(_read(folder, name)) for name in _names(folder, "peak")]))
