"""Joins the machines' figures into one account of each period."""

import dataclasses
import itertools
import math
import statistics

from ..rig.recording import FAILED, Tally
from ..rig.table import show

THREADS = ("gateway", "shard", "server", "generator", "sweep", "coordinator")
CONDITION = ("members changed", "owners changed", "seconds short of a copy",
             "tablet-seconds short", "tablet-seconds", "seconds balancing", "seconds limping",
             "seconds down")


@dataclasses.dataclass(frozen=True)
class Period:
    """From one whole Unix second to another."""

    name: str
    rate: float
    start: int
    end: int


def _gain(samples: dict, name: str, period: Period) -> tuple[float, int]:
    """And the seconds that it took. A total that falls is that of a process which started again."""
    seen = [(second, samples[second][name]) for second in range(period.start, period.end + 1)
            if name in samples.get(second, {})]
    gain = sum(max(after - before, 0) for (_, before), (_, after) in itertools.pairwise(seen))
    return gain, seen[-1][0] - seen[0][0] if seen else 0


def _use(samples: dict, period: Period) -> dict[str, float]:
    """What one machine used in a second."""
    def rate(name: str) -> float:
        gain, seconds = _gain(samples, name, period)
        return gain / seconds if seconds else 0

    def mean_ms(name: str) -> float:
        return 1e3 * rate(f"{name}_sum") / (rate(f"{name}_count") or math.inf)

    threads = {kind: rate(f"{kind} cpu") for kind in THREADS}
    return {**threads, "shards busy": rate("busy_seconds_total"),
            "network and the rest": rate("cpu") - sum(threads.values()), "stolen": rate("stolen"),
            "waiting for a CPU": sum(rate(f"{kind} wait") for kind in THREADS),
            "K packets out": rate("packets out") / 1e3, "in": rate("packets in") / 1e3,
            "MB out": rate("bytes out") / 1e6, "MB in": rate("bytes in") / 1e6,
            "repeated": rate("repeated"), "dials": rate("dials"),
            "overloaded": rate("overloaded_seconds_total"),
            "hedges": rate("gateway_hedges_total"), "retries": rate("gateway_retries_total"),
            "maps": rate("gateway_map_loads_total"),
            "gateway's read ms": mean_ms("gateway_read_seconds"),
            "write ms": mean_ms("gateway_write_seconds")}


def digest(samples: dict, period: Period) -> dict:
    """What the control machine needs of one machine's samples."""
    return {"use": _use(samples, period),
            **{name: _gain(samples, name, period)[0]
               for name in ("filled_bytes_total", *CONDITION)}}


def ends(times: list[float]) -> dict[str, float]:
    ranked = sorted(times)
    return {"half s": ranked[(len(ranked) - 1) // 2],
            "90% s": ranked[math.ceil(len(ranked) * 0.9) - 1], "the last s": ranked[-1]}


def _typical_use(parts: list[dict], role: str, at: int) -> dict[str, tuple[float, float]]:
    """The median machine's figure, and the highest."""
    uses = [part["digests"][at]["use"] for part in parts if part["role"] == role]
    return {name: (float(statistics.median(values)), float(max(values)))
            for name in (uses[0] if uses else ()) if any(values := [use[name] for use in uses])}


def machines(parts: list[dict], at: int) -> dict:
    """What they did in the period with that number. The control machine's part is first."""
    return {
        "copied MB": sum(part["digests"][at]["filled_bytes_total"] for part in parts) / 1e6,
        **{name: round(parts[0]["digests"][at][name]) for name in CONDITION},
        "servers": _typical_use(parts, "server", at), "clients": _typical_use(parts, "client", at),
        "by machine": {part["name"]: {name: round(value, 3) for name, value
                                      in part["digests"][at]["use"].items() if value}
                       for part in parts}}


def account(period: Period, parts: list[dict], clients: int) -> dict:
    """A request counts in the second when it was due."""
    traffic = [part["traffic"] for part in parts if part["traffic"]]
    seconds = [Tally(Tally.decode(each["windows"][str(second)]) for each in traffic
                     if str(second) in each["windows"])
               for second in range(period.start, period.end)]
    whole = Tally(seconds)

    def ms(series: str) -> tuple[float, float]:
        return whole.quantile_us(0.5, series) / 1e3, whole.p99_us(series) / 1e3

    return {
        "name": period.name, "at": period.start, "seconds": len(seconds),
        "offered M/s": period.rate / 1e6,
        "served M/s": (whole.count() - whole.failed) / len(seconds) / 1e6, "failed": whole.failed,
        "whole auctions K/s":
            (whole.count("auctions") - whole.buckets["auctions"][FAILED]) / len(seconds) / 1e3,
        "auction ms": ms("auctions"), "write ms": ms("writes"), "lag ms": ms("send_lag"),
        "last failure s":
            max((at for at, each in enumerate(seconds, 1) if each.failed), default=0),
        "generators lost": clients - len(traffic),
        "by second": [(each.count() - each.failed, each.failed,
                       each.p99_us("auctions") / 1e3) for each in seconds]}


def is_borne(row: dict, p99_ms: float) -> bool:
    """A generator that cannot keep up shows as latency, or sends less than it was asked to."""
    return (row["failed"] == row["generators lost"] == 0 and row["auction ms"][1] <= p99_ms
            and row["served M/s"] >= 0.97 * row["offered M/s"])


def line(figures: dict) -> str:
    return ", ".join(f"{name} {show(value).replace(' / ', '/')}" for name, value in figures.items())


def text(row: dict) -> str:
    own = {name: value for name, value in row.items()
           if not isinstance(value, (str, dict, list)) and (value or name == "failed")
           and name != "at"}
    return "\n  ".join([f"{row['name']}: {line(own)}", *(
        f"{role}: {line(row[role])}" for role in ("servers", "clients") if row[role])])
