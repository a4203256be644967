"""Reads what `gimbal bench --save` wrote; src/bench/report/recording.h describes it."""

import dataclasses
import json
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

SERIES = ("all", "moving", "reads", "writes", "auctions", "send_lag")
COUNTS = ("redirects", "retries", "hedges", "map_loads", "late_auctions", "busy_us")
STEPS_PER_DOUBLING = 64
# The bucket of requests that failed. It ranks above all others.
FAILED = 1 << 16


def _lower_edge_us(bucket: int) -> float:
    shift = max(bucket // STEPS_PER_DOUBLING, 1) - 1
    return ((bucket - shift * STEPS_PER_DOUBLING) << shift) / 1e3


class Tally:
    """What became of the requests that were due in some stretch of time."""

    def __init__(self, parts: Iterable["Tally"] = ()) -> None:
        self.buckets: dict[str, Counter[int]] = {name: Counter() for name in SERIES}
        self.counts: Counter[str] = Counter()
        self.outage_ms = 0.0
        for part in parts:
            for name, buckets in part.buckets.items():
                self.buckets[name].update(buckets)
            self.counts.update(part.counts)
            self.outage_ms = max(self.outage_ms, part.outage_ms)

    @classmethod
    def decode(cls, saved: dict) -> "Tally":
        tally = cls()
        for name, (failed, _, buckets) in zip(SERIES, saved["series"]):
            tally.buckets[name].update({**dict(buckets), FAILED: failed})
        tally.counts.update(dict(zip(COUNTS, saved["counts"])))
        tally.outage_ms = saved["outage"] / 1e6
        return tally

    def encode(self) -> dict:
        """For decode(), in buckets that are up to 6% wide so as to be small."""
        series = []
        for buckets in self.buckets.values():
            coarse: Counter[int] = Counter()
            for bucket, count in buckets.items():
                coarse[bucket if bucket == FAILED else bucket | 3] += count
            series.append((coarse.pop(FAILED, 0), 0, sorted(coarse.items())))
        return {"series": series, "counts": [self.counts[name] for name in COUNTS],
                "outage": self.outage_ms * 1e6}

    def count(self, series: str = "all") -> int:
        return self.buckets[series].total()

    @property
    def failed(self) -> int:
        return self.buckets["all"][FAILED]

    @property
    def late_percent(self) -> float:
        return 100 * self.counts["late_auctions"] / (self.count("auctions") or math.nan)

    def p99_us(self, series: str = "all") -> float:
        return self.quantile_us(0.99, series)

    def quantile_us(self, share: float, series: str) -> float:
        """Infinite if that request failed, and not a number if there were none."""
        rank = share * self.count(series)
        for bucket, here in sorted(self.buckets[series].items()):
            if 0 < rank <= here:
                if bucket == FAILED:
                    return math.inf
                low, high = _lower_edge_us(bucket), _lower_edge_us(bucket + 1)
                return low + (high - low) * rank / here
            rank -= here
        return math.nan


@dataclasses.dataclass
class Span:
    """Times are in seconds since the recording began."""

    start: float
    end: float
    tally: Tally


class Recording:
    """The same requests cut two ways: by the lines that drove the run, and by the clock."""

    def __init__(self, path: Path) -> None:
        saved = json.loads(path.read_text())
        self.started_at: float = saved["started"] / 1e3
        self.periods = [Span(each["start"] / 1e9, each["end"] / 1e9, Tally.decode(each["tally"]))
                        for each in saved["periods"]]
        length = saved["window"] / 1e9
        self.windows = [Span(at * length, (at + 1) * length, Tally.decode(each))
                        for at, each in enumerate(saved["windows"])]
        self.keys_read_back: int = saved["keys_read_back"]
        self.wrong_answers: int = saved["wrong_answers"]
        self.examples: list[str] = saved["wrong_examples"] + saved["failure_examples"]

    def between(self, start: float, end: float) -> list[Tally]:
        """The windows whose middles lie there."""
        return [each.tally for each in self.windows if start <= (each.start + each.end) / 2 < end]
