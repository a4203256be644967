"""Turns a case's periods into its figures. journal/interleaved-periods.md explains each."""

import math
import statistics
from collections.abc import Iterable, Sequence

from ..rig.recording import Recording, Tally
from ..rig.table import show
from .gauges import hottest_percent, inside_p99_us, server_cpus, stolen_percent
from .periods import Kind, Period

JUDGED = ("all", "moving", "writes", "auctions")
BOUND, SHAM_BOUND = 1.5, 1.1
WINDOW_SECONDS = 0.1

Figures = tuple[float, ...]


def _known(figures: Iterable[float]) -> list[float]:
    """A workload may lack a series, as single keys lack auctions."""
    return [figure for figure in figures if not math.isnan(figure)] or [math.nan]


def _p99s(tally: Tally) -> Figures:
    return tuple(map(tally.p99_us, JUDGED))


def _pool(periods: Iterable[Period]) -> Tally:
    return Tally(period.span.tally for period in periods)


def _median_period(periods: Iterable[Period]) -> Figures:
    each = (_p99s(period.span.tally) for period in periods)
    return tuple(statistics.median(_known(series)) for series in zip(*each))


def _over(figures: Figures, reference: Figures) -> Figures:
    """Against a reference in which requests failed, nothing may look good."""
    return tuple(math.inf if math.isinf(base) else figure / base
                 for figure, base in zip(figures, reference))


def _worst(figures: Figures, reference: Figures) -> float:
    return max(_known(_over(figures, reference)))


def worst_ratio(tally: Tally, reference: Tally) -> tuple[float, str]:
    """The highest of the four, and its series."""
    ratios = zip(_over(_p99s(tally), _p99s(reference)), JUDGED)
    return max((each for each in ratios if not math.isnan(each[0])), default=(math.nan, ""))


def _seconds(periods: Iterable[Period]) -> float:
    return sum(period.span.end - period.span.start for period in periods)


def _each_second(move: Sequence[Period], recording: Recording) -> list[Tally]:
    """They overlap by half. A move of under a second has none."""
    windows = [each for period in move
               for each in recording.between(period.span.start, period.span.end)]
    count = round(1 / WINDOW_SECONDS)
    last = len(windows) - count
    return [Tally(windows[at:at + count]) for at in (*range(0, last, count // 2), last) if at >= 0]


def _duration(periods: Sequence[Period], move: Sequence[Period]) -> float:
    """From the command until the last tablet has arrived, but for the time spent paused."""
    return _seconds(move) + _seconds(
        period for period in periods if period.kind is Kind.LULL
        and period.move == move[0].move and period.span.start < move[-1].span.start)


def _verdict(ratio: float, shams: Figures, failed: int) -> str:
    if failed:
        return "REQUESTS FAILED"
    if not all(1 / SHAM_BOUND <= sham <= SHAM_BOUND for sham in _known(shams)):
        return "VOID"
    return f"within {BOUND}" if ratio <= BOUND else f"OVER {BOUND}"


def _conditions(periods: Sequence[Period]) -> dict[str, float]:
    tally, gauges = _pool(periods), [period.gauges for period in periods]
    return {
        "hottest shard, % busy": statistics.median(hottest_percent(*each) for each in gauges),
        "p99, us": tally.p99_us(),
        "p99 inside the servers, us": inside_p99_us(gauges),
        "p99 of the generator's lag, us": tally.p99_us("send_lag"),
        "late auctions, %": tally.late_percent,
        "redirects a second": tally.counts["redirects"] / _seconds(periods),
        "servers' CPUs": server_cpus(gauges),
        "generator's CPUs": tally.counts["busy_us"] / 1e6 / _seconds(periods),
    }


def judge(periods: Sequence[Period], bytes_moved: Sequence[int], recording: Recording) -> dict:
    of = {kind: [period for period in periods if period.kind is kind] for kind in Kind}
    if not of[Kind.MOVE]:
        raise SystemExit("no tablet was seen to move: give the case more mb=")
    pooled = {kind: _p99s(_pool(own)) for kind, own in of.items()}
    rest, typical_rest = pooled[Kind.REST], _median_period(of[Kind.REST])
    shams = _over(_median_period(of[Kind.SHAM]), typical_rest)
    moves = [move for number in range(len(bytes_moved))
             if (move := [period for period in of[Kind.MOVE] if period.move == number])]
    wholes = [_worst(_p99s(_pool(move)), rest) for move in moves]
    seconds = [_worst(_p99s(each), rest)
               for move in moves for each in _each_second(move, recording)]
    durations = [_duration(periods, move) for move in moves]
    ratio, failed = _worst(pooled[Kind.MOVE], rest), sum(p.span.tally.failed for p in periods)
    at_rest, in_moves = _conditions(of[Kind.REST]), _conditions(of[Kind.MOVE])
    row = {
        "verdict": _verdict(ratio, shams, failed),
        "ratio": ratio,
        "MB/s": sum(bytes_moved) / 1e6 / sum(durations),
        "keys a second": _pool(of[Kind.REST]).count() / _seconds(of[Kind.REST]),
        "rounds / moves / MB each": (len(of[Kind.REST]), len(moves),
                                     statistics.mean(bytes_moved) / 1e6),
        "pooled: all / moving / writes / auctions": _over(pooled[Kind.MOVE], rest),
        "median period": _over(_median_period(of[Kind.MOVE]), typical_rest),
        "shams, pooled": _over(pooled[Kind.SHAM], rest),
        "shams, median period": shams,
        "freeing, pooled": _over(pooled[Kind.FREEING], rest),
        "whole moves: median / worst / worst second": (
            statistics.median(wholes), max(wholes), max(wholes + seconds)),
        **{f"{name}: rest / moves": (at_rest[name], in_moves[name]) for name in at_rest},
        "CPU time stolen, %": stolen_percent(periods[0].gauges[0], periods[-1].gauges[1]),
        "wrong answers / failed requests": (recording.wrong_answers, failed),
    }
    if of[Kind.REST_ON_ALL]:
        row["over rest on all servers"] = _worst(pooled[Kind.MOVE], pooled[Kind.REST_ON_ALL])
    return row


def summarize(row: dict) -> str:
    """Three lines, and one more for a series."""
    def figure(start: str) -> str:
        value = next(value for name, value in row.items() if name.startswith(start))
        return show(value).replace(" ", "")

    def worst(name: str) -> str:
        return show(max(_known(row[name])))

    sham = max(_known(row["shams, median period"]), key=lambda ratio: max(ratio, 1 / ratio))
    extras = "".join(f", {name} {figure(name)}"
                     for name in ("over rest on all servers", "fresh pages, MB/s") if name in row)
    series = ""
    if "each move" in row:
        series = (f"\n each move ({row['ways']}): {row['each move']}; within/over/void"
                  f" {figure('moves: within')}: {row['sham [move] sham']}")
    return (
        f"{row['case']}: {figure('MB/s')} MB/s at {figure('ratio')}x, {row['verdict']}; "
        f"{row['keys a second'] / 1e3:.0f}K keys/s, {figure('hottest')}% busy{extras}\n"
        f" pooled {figure('pooled')} median {worst('median period')} shams {show(sham)}"
        f"({worst('shams, pooled')}) freeing {worst('freeing, pooled')} whole {figure('whole')}"
        f" n {figure('rounds')}\n"
        f" p99 {figure('p99, us')} inside {figure('p99 inside')} lag {figure('p99 of')}"
        f" late% {figure('late')} CPUs {figure('servers')} steal% {row['CPU time stolen, %']:.1f}"
        f"{series}")
