"""Turns the generator's summary and the notes on each move into a row for each cell. docs/bench.md gives the rules."""

import collections
import math
import statistics

from .cells import Cell

SERIES = ("all", "moving", "writes", "auctions")
# The final layout's p99 may be the reference only as far as this multiple of a cluster's that began with that layout.
FINAL_OVER_BORN_MAX = 1.2
RECOVERED_WITHIN = 1.5
# An emergency is followed as the median of so many windows, because a single one is noisy.
SMOOTHING_WINDOWS = 5
SHORT_WAYS = {"ownership-first": "O", "through-backups": "B", "copy-first": "C"}


def over(numerator, denominator):
    """Against a reference that itself failed, nothing may look good."""
    return math.inf if math.isinf(denominator) else numerator / denominator


def series_of(cell, phases):
    return [name for name in SERIES if all(name in phases[phase] for phase in ("before", "during"))
            and not (name == "moving" and cell.case == "repair")]


def reference(phases, series, born):
    """The steady p99 before, unless the final layout's is higher, as it may be after a move to a loaded target."""
    before = phases["before"][series]["p99_us"]
    if "final" not in phases:
        return before
    limit = FINAL_OVER_BORN_MAX * born[series]["p99_us"] if born else math.inf
    return max(before, min(phases["final"][series]["p99_us"], limit))


def ratios(cell, phases, phase, born=None, figure="p99_us", over_before=False):
    return tuple(over(phases[phase].get(series, {}).get(figure, 0),
                      phases["before"][series]["p99_us"] if over_before else reference(phases, series, born))
                 for series in series_of(cell, phases))


def median_and_worst(values):
    values = list(values)
    return statistics.median(values), max(values)


def late_percent(phase):
    return 100 * phase["late_auctions"] / phase["auctions"]["count"]


def describe_latency(cell, pooled, events, born):
    each = [event["phases"] for event in events]
    names = " / ".join(series_of(cell, pooled))
    worst_ratios = [max(ratios(cell, phases, "during", born)) for phases in each]
    row = {
        "series": names,
        "over the reference, pooled": ratios(cell, pooled, "during", born),
        "over before, pooled": ratios(cell, pooled, "during", over_before=True),
        "each move's highest, over the reference": tuple(worst_ratios),
        "each move's highest, over before": tuple(
            max(ratios(cell, phases, "during", over_before=True)) for phases in each),
        "moves within the bound": sum(ratio <= cell.bound for ratio in worst_ratios),
        "worst stretch: median / worst": median_and_worst(
            max(ratios(cell, phases, "during", born, "worst_p99_us")) for phases in each),
    }
    if "control" in pooled:
        row["shams over before, pooled"] = ratios(cell, pooled, "control", over_before=True)
        row["shams within the bound"] = sum(
            max(ratios(cell, phases, "control", over_before=True)) <= cell.bound for phases in each)
        row["shams' worst stretch: median / worst"] = median_and_worst(
            max(ratios(cell, phases, "control", figure="worst_p99_us", over_before=True)) for phases in each)
    if "after" in pooled:
        row["freeing over the reference, pooled"] = ratios(cell, pooled, "after", born)
        row["freeing, seconds"] = pooled["after"]["seconds"] / len(events)
    if born:
        row["final over a cluster that began so"] = tuple(
            over(pooled["final"][series]["p99_us"], born[series]["p99_us"]) for series in series_of(cell, pooled))
    if "auctions" in pooled["during"]:
        steady = max(late_percent(pooled[phase]) for phase in ("before", "final") if phase in pooled)
        row["auctions late %: reference / during"] = steady, late_percent(pooled["during"])
        row["auctions during"] = pooled["during"]["auctions"]["count"]
    return row


def describe_recovery(timeline, events):
    """Follows the moving slots' p99 from each command until the final period."""
    window = timeline["window_seconds"]
    figures = []
    p99s = [math.inf if p99 is None else p99 for p99 in timeline["moving"]]
    for event in events:
        first = int(event["at_seconds"] / window)
        last = int(event["phases"]["final"]["at_seconds"] / window)
        overloaded = event["phases"]["before"]["moving"]["p99_us"]
        final = statistics.median(p99s[last:last + int(event["phases"]["final"]["seconds"] / window)])
        # A range that ends about as slow as it was has not recovered at all.
        limit = RECOVERED_WITHIN * final if RECOVERED_WITHIN * final < overloaded else -1
        high = [statistics.median(p99s[at:at + SMOOTHING_WINDOWS]) > limit for at in range(first, last)]
        # The median turns when the middle window does.
        turned = SMOOTHING_WINDOWS // 2
        relieved = (high.index(False) + turned) * window if False in high else math.inf
        for_good = math.inf if high[-1] else max(
            ((at + 1 + turned) * window for at, is_high in enumerate(high) if is_high), default=relieved)
        # Requests that were due in the window before the command's may have waited for the move too.
        at_command = max(p99s[first - 1 - SMOOTHING_WINDOWS:first - 1])
        figures.append((relieved, for_good, over(max(p99s[first - 1:last]), at_command)))
    names = ("seconds until first recovered", "seconds until recovered for good", "peak p99 over that at the command")
    return {f"{name}: median / worst": median_and_worst(values) for name, values in zip(names, zip(*figures))}


def describe_cost(pooled, notes, stream):
    speeds = [note["bytes"] / note["seconds"] for note in notes]
    speed = sum(note["bytes"] for note in notes) / sum(note["seconds"] for note in notes)
    row = {
        "MB in each": notes[0]["bytes"] / 1e6,
        "MB/s: pooled / slowest": (speed / 1e6, min(speeds) / 1e6),
        "MB/s of each cold one": tuple(speed / 1e6 for speed, note in zip(speeds, notes) if note["cold"]),
        "over a bare stream; its MB/s": (speed / stream, stream / 1e6),
        "generator's CPUs: before / during": tuple(
            pooled[phase]["busy_us"] / 1e6 / pooled[phase]["seconds"] for phase in ("before", "during")),
        "send lag p99 us: before / during": tuple(
            pooled[phase]["send_lag"]["p99_us"] for phase in ("before", "during")),
    }
    for period in ("before", "during") if notes[0]["cpus_before"] else ():
        cpus = [(used[note["source"]], used[note["target"]], sum(used.values()))
                for note in notes for used in [note[f"cpus_{period}"]]]
        row[f"servers' CPUs {period}: source / target / all"] = tuple(map(statistics.mean, zip(*cpus)))
    return row


def describe(cell, summary, notes, born, stream):
    pooled = summary["phases_by_command"][cell.name]
    events = [event for event in summary["events"] if event["command"] == cell.name]
    outputs = [output for note in notes for output in note["outputs"]]
    shown = [phase for phase in ("before", "during", "final") if phase in pooled]
    row = {
        "cell": cell.name,
        "keys/s offered": notes[0]["rate"],
        "moves": len(events),
        "ways that their tablets took": dict(collections.Counter(
            output["way"] for output in outputs if "way" in output)),
        "all: p50 us before / during / final": tuple(pooled[phase]["all"]["p50_us"] for phase in shown),
        **{f"{series}: p99 us before / during / final": tuple(pooled[phase][series]["p99_us"] for phase in shown)
           for series in series_of(cell, pooled)},
        "failed requests": sum(phase["all"]["failed"] for phase in pooled.values() if "all" in phase),
        "redirects in each": pooled["during"]["redirects"] // len(events),
    }
    row |= describe_recovery(summary["timeline"], events) if cell.is_hot else describe_latency(cell, pooled, events, born)
    return row | describe_cost(pooled, notes, stream)


def rows(summary, notes, born, stream):
    names = [name for name in dict.fromkeys(note["cell"] for note in notes) if name in summary["phases_by_command"]]
    return [describe(Cell.parse(name), summary, [note for note in notes if note["cell"] == name], born.get(name), stream)
            for name in names]


def brief(rows):
    """One line for each cell."""
    def short(value):
        if isinstance(value, tuple):
            return ",".join(map(short, value)) or "-"
        if math.isinf(value):
            return "inf"
        return f"{value:.0f}" if value >= 10 else f"{value:.2g}" if value < 1 else f"{value:.1f}"

    def two_places(values):
        return ",".join(short(value) if value >= 10 else f"{value:.2f}" for value in values)

    def latency(row):
        if "series" not in row:
            return ["{} {}".format(label, two_places(row[f"{name}: median / worst"])) for label, name in [
                ("first s", "seconds until first recovered"), ("for good s", "seconds until recovered for good"),
                ("peak", "peak p99 over that at the command")]]
        return [two_places(row["over the reference, pooled"]), short(max(row["over before, pooled"])),
                f"{row['moves within the bound']},{row.get('shams within the bound', '-')}/{row['moves']}",
                short(row["worst stretch: median / worst"]),
                short(max(row.get("freeing over the reference, pooled", [0]))),
                short(tuple(round(late, 3) for late in row.get("auctions late %: reference / during", ())))]

    def line(row):
        name = row["cell"].replace("ownership-first", "own").replace("copy-first", "copy").replace("new-backups", "new")
        p99s = row.get("moving: p99 us before / during / final") or row["all: p99 us before / during / final"]
        ways = "".join(f"{count}{SHORT_WAYS.get(way, '?')}" for way, count in row["ways that their tablets took"].items())
        cpus = row.get("servers' CPUs during: source / target / all", ())[:2]
        failed = [f"FAILED {row['failed requests']}"] if row["failed requests"] else []
        return "|".join([name, ways, short(p99s), *latency(row),
                         short((row["MB/s: pooled / slowest"][0], *row["MB/s of each cold one"][:1])),
                         short((*cpus, row["generator's CPUs: before / during"][1])), *failed])

    legend = ("cell|ways|moving p99 us before,during,final|over ref all,moving,writes,auctions|over before|"
              "moves,shams ok|worst stretch med,max|freeing|late% ref,move|MB/s,cold|CPUs src,tgt,gen")
    streams = [f"bare stream {row['over a bare stream; its MB/s'][1]:.0f} MB/s" for row in rows[:1]]
    return "\n".join([legend, *map(line, rows), *streams])
