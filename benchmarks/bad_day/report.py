"""Joins what the machines saved into one account of each day that was played."""

import functools
import gzip
import json
from collections.abc import Iterator
from pathlib import Path

from ..rig.recording import Tally
from ..rig.table import show
from . import picture
from .causes import Causes, LateAuction
from .cpu_watch import CpuWatch
from .events import Interval, timetable
from .plan import Plan
from .traffic import window_seconds

LATE_PERCENT_GOAL = 0.1
# An event from which the host took more CPU time than this says little of the store.
STOLEN_PERCENT_MAX = 1
# A cause is shown if it has this share of the late auctions.
SHOWN_PERCENT_LEAST = 3


def _read(folder: Path, name: str) -> list[dict]:
    return [json.loads(gzip.decompress(path.read_bytes()))
            for path in sorted(folder.rglob(f"{name}.*.json.gz"))]


class Day:
    def __init__(self, folder: Path, name: str, watch: CpuWatch | None = None) -> None:
        """Only a day that was watched has stolen time and causes."""
        self._watch = watch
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
            "auctions": tuple(each.count("auctions") for each in tallies),
            "late %": tuple(each.late_percent for each in tallies),
            "p99 ms": tuple(each.p99_us("auctions") / 1e3 for each in tallies),
            "outage ms": round(max((each.outage_ms for each in tallies), default=0)),
            "failed": sum(each.failed for each in tallies),
            "down": len({name for _, _, down in seen for name in down}),
            "settled s": round(max(unsettled, default=0), 1) if seen and seen[-1][1] else "no",
            "lag ms": round(Tally(tallies).p99_us("send_lag") / 1e3, 1),
            **self._cpu_figures(when),
        }

    def _cpu_figures(self, when: Interval) -> dict:
        if not self._watch:
            return {}
        stolen = self._watch.stolen_seconds(when.start, when.end) / (when.end - when.start)
        return {"busiest %": round(100 * self._watch.busiest_share(when.start, when.end)),
                "stolen %": round(100 * stolen, 2)}

    def _void_events(self) -> list[str]:
        return [when.name for when in self._timetable
                if self._cpu_figures(when).get("stolen %", 0) > STOLEN_PERCENT_MAX]

    @functools.cached_property
    def causes(self) -> dict[str, dict[str, dict]]:
        """By kind of client and event, as Causes.count() gives them."""
        if not self._watch:
            return {}
        causes = Causes(self.plan, self._watch)
        late = {kind: [LateAuction(**late) for each in self._traffic if each["kind"] == kind
                       for late in each["late"]] for kind in self._windows}
        return {kind: {when.name: causes.count(when, auctions) for when in self._timetable}
                for kind, auctions in late.items()}

    def _causes_text(self) -> Iterator[str]:
        """Each kind's events, those with most late auctions first."""
        def total(counted: dict[str, dict]) -> float:
            return sum(each["auctions"] for each in counted.values())

        for kind, events in self.causes.items():
            if late := sum(map(total, events.values())):
                yield f"{late:,.0f} late for {kind} clients; % of those, @ seconds into the event:"
            for name, counted in sorted(events.items(), key=lambda item: -total(item[1])):
                shown = [f"{cause} {100 * each['auctions'] / late:.1f} @{each['at']:.1f}"
                         for cause, each in counted.items()
                         if 100 * each["auctions"] >= SHOWN_PERCENT_LEAST * total(counted)]
                if shown:
                    yield f"  {name} {100 * total(counted) / late:.1f}: {', '.join(shown)}"

    def _verdict(self) -> str:
        missed = [kind for kind, each in zip(self._windows, self.tallies())
                  if not (each.late_percent <= LATE_PERCENT_GOAL and self.is_sound())]
        void = self._void_events()
        return (f"The goal, {100 - LATE_PERCENT_GOAL}% of auctions within 10 ms and nothing wrong, "
                + (f"is MISSED for these clients: {', '.join(missed)}." if missed else "is met.")
                + (f"\nVOID: the host took over {STOLEN_PERCENT_MAX}% of the CPU time in "
                   f"{', '.join(void)}." if void else ""))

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
                   for name in rows[0] if name != "auctions"]
        widths = [max(map(len, column)) for column in columns]
        lines = [" ".join(map(str.ljust, line, widths)).rstrip() for line in zip(*columns)]
        examples = [text for each in self._traffic for text in each["examples"]]
        return "\n".join([
            self._title(), *lines, *self._causes_text(),
            "; ".join(f"{name} {value}" for name, value in self.checks().items()),
            *(f"For example: {text[:100]}" for text in examples[:1]),
            *(f"One bare stream: {each['bytes_per_second'] / 1e6:,.0f} MB/s."
              for each in _read(self._folder, "stream")),
            self._verdict()])

    def draw(self) -> Path:
        path = self._folder / f"{self._name}.svg"
        path.write_text(picture.draw(self._title(), self._timetable, self._windows))
        return path


def read_days(folder: Path) -> list[Day]:
    names = {path.name.split(".")[0] for path in folder.rglob("play-*.json.gz")}
    if not names:
        raise SystemExit(f"{folder} has no results of a day")
    return [Day(folder, name) for name in sorted(names)]
