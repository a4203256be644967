"""Histograms that are small enough to fetch from every machine for every second."""

import math
from collections import Counter

SERIES = {"all": 0, "moving": 1, "writes": 3, "auctions": 4, "send_lag": 5}
COUNTS = ["redirects", "retries", "hedges", "map_loads", "late_auctions", "busy_us", "messages"]
# The generator has 64 buckets for each doubling. Joining eight makes them 6 to 12% wide, and quantiles are interpolated.
JOINED = 8
FAILED = 9999


def _edge_ms(bucket):
    fine = bucket * JOINED
    shift = max(fine // 64, 1) - 1
    return math.ldexp(fine - shift * 64, shift) / 1e6


class Tally:
    """What became of the requests that were due in some seconds."""

    def __init__(self):
        self.series = {name: Counter() for name in SERIES}
        self.counts = Counter()
        self.outage_ms = 0

    def add_window(self, window):
        """Adds a window of `gimbal bench --save`."""
        for name, index in SERIES.items():
            failed, _, buckets = window["series"][index]
            for bucket, count in buckets:
                self.series[name][bucket // JOINED] += count
            self.series[name][FAILED] += failed
        self.counts.update(dict(zip(COUNTS, window["counts"])))
        self.outage_ms = max(self.outage_ms, window["outage"] // 1_000_000)

    def pack(self):
        def dense(counts):
            used = [bucket for bucket in counts if bucket != FAILED] or [0]
            return [counts[FAILED], min(used), *(counts[bucket] for bucket in range(min(used), max(used) + 1))]

        return [[dense(counts) for counts in self.series.values()], [self.counts[name] for name in COUNTS], self.outage_ms]

    def add_packed(self, packed):
        series, counts, outage_ms = packed
        for own, (failed, first, *buckets) in zip(self.series.values(), series):
            own.update({FAILED: failed, **dict(enumerate(buckets, first))})
        self.counts.update(dict(zip(COUNTS, counts)))
        self.outage_ms = max(self.outage_ms, outage_ms)

    def add(self, other):
        for name, counts in other.series.items():
            self.series[name].update(counts)
        self.counts.update(other.counts)
        self.outage_ms = max(self.outage_ms, other.outage_ms)

    def count(self, name="all"):
        return self.series[name].total()

    def failed(self):
        return self.series["all"][FAILED]

    def quantile_ms(self, fraction, name="all"):
        """Not a number if there were no such requests, and infinite if it falls among those that failed."""
        rank = fraction * self.count(name)
        for bucket, count in sorted(self.series[name].items()):
            if count and rank <= count:
                return math.inf if bucket == FAILED else _edge_ms(bucket) + (_edge_ms(bucket + 1) - _edge_ms(bucket)) * rank / count
            rank -= count
        return math.nan

    def p99_ms(self, name="all"):
        return self.quantile_ms(0.99, name)


def pooled(seconds, first, end):
    """The sum of the tallies of the Unix seconds from `first` up to `end`."""
    total = Tally()
    for second in range(first, end):
        if second in seconds:
            total.add(seconds[second])
    return total
