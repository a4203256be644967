"""Fills the page's template with tables of the saved results."""

import math
import string
from pathlib import Path

from ..move.cells import Cell
from ..move.report import STOLEN_PERCENT_MAX
from . import goals, lines, pictures
from .sections import MIXES, SECTIONS

TEMPLATE = Path(__file__).with_name("template.txt")
OVERLOADED_LATE_PERCENT = 10
WORKLOAD_NAMES = {"auction": "auctions", "zipf": "Zipf"}
WAY_NAMES = {"O": "ownership first", "B": "through backups", "C": "copy first"}


def label_of(result):
    if result.kind == "steady":
        workload, percent = result.name.split("/")
        return f"{WORKLOAD_NAMES.get(workload, workload)}, {percent}%"
    if result.kind == "timeline":
        return result.name.title()
    if result.kind not in ("move", "emergency"):
        return result.kind
    cell = Cell.parse(result.name)
    case = {"relief": f"relief {cell.percent}%", "loaded": "loaded target"}.get(cell.case, cell.case)
    flags = [f"`--{way}`" for way in cell.ways]
    if cell.client == "gimbal" and cell.case != "emergency":
        flags = [] if cell.ways else ["no flags"]
    return ", ".join([case, WORKLOAD_NAMES.get(cell.workload, cell.workload),
                      "Gimbal's client" if cell.client == "gimbal" else "stock", *flags, *["disks"] * cell.disk,
                      *[f"{cell.maps:,} clients"] * (cell.maps != Cell.maps)])


def read_section(folder, section):
    machine, *results = map(lines.read, (folder / f"{section}.txt").read_text().splitlines())
    machine.section = section
    planned = [cell.name for cell in getattr(SECTIONS[section], "cells", ())]
    results.sort(key=lambda result: planned.index(result.name) if result.kind == "move" and result.name in planned else 0)
    for result in results:
        result.machine, result.section = machine, section
        result.verdicts = list(goals.judge(result))
        result.missed = {verdict.figure for verdict in result.verdicts if not verdict.met}
        # A result with no figure of its own for stolen CPU time has its section's.
        result.stolen = getattr(result, "stolen_percent", machine.stolen_percent)[0] > STOLEN_PERCENT_MAX
        result.label = label_of(result) + " †" * result.stolen
    return machine, results


def figure(value):
    if math.isinf(value):
        return "∞"
    return f"{value:,.0f}" if value >= 100 or value == int(value) else f"{value:g}"


def figures(values, between=" / "):
    return between.join(map(figure, values))


def ratios(values):
    return " / ".join(f"{value:.2f}" if value < 10 else figure(value) for value in values)


def milliseconds(values):
    return " → ".join(f"{value / 1000:.2f}" if value < 10_000 else figure(round(value / 1000, 0)) for value in values)


def table(results, *columns):
    """A column is its heading, its text for a result, and perhaps the name of the figure that verdicts refer to."""
    def entry(result, _, show, name=None):
        return f"**{show(result)}** ✗" if name in result.missed else show(result)

    if not results:
        return "This has not been measured."
    return grid([heading for heading, *_ in columns],
                [[entry(result, *column) for column in columns] for result in results])


def grid(headings, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [headings, ["---"] * len(headings), *rows])


def ways(result):
    text = result.ways
    for letter, name in WAY_NAMES.items():
        text = text.replace(letter, f" {name}, ")
    return text.rstrip(", ")


def speed(result):
    return f"{figure(result.mb_s[0])} ({result.mb_s[0] / result.machine.stream_mb_s[0]:.3f})"


def within(result):
    return "{:.0f} ({:.0f}) of {:.0f}".format(*result.within, *result.moves)


CELL = ("cell", lambda r: r.label)
WAYS = ("ways taken", ways, "ways")
SPEED = ("MB/s (of a stream)", speed, "speed")
RATE = ("thousand keys/s", lambda r: figures(r.kilokeys_s))
FAILED = ("failed requests", lambda r: figures(r.failed_requests), "failed")


def moves_table(results):
    return table(results, CELL,
                 ("p99 over the reference", lambda r: ratios(r.ratios), "ratios"),
                 ("over before", lambda r: ratios(r.over_before)),
                 ("shams", lambda r: ratios(r.sham)),
                 ("moves (shams) within the bound", within, "within"),
                 ("worst stretch (shams')", lambda r: f"{ratios(r.stretch)} ({figures(r.sham_stretch)})", "stretch"),
                 ("late auctions, %", lambda r: figures(r.late_percent, " → "), "late"),
                 SPEED)


def details_table(results):
    return table(results, CELL, RATE, WAYS,
                 ("MB", lambda r: figures(r.mb)),
                 ("cold MB/s", lambda r: figures(r.mb_s[1:])),
                 ("median, ms", lambda r: milliseconds(r.p50), "p50"),
                 ("p99, ms", lambda r: milliseconds(r.p99), "p99"),
                 ("moving slots' p99, ms", lambda r: milliseconds(r.moving_p99)),
                 ("freeing", lambda r: ratios(r.freeing), "freeing"),
                 ("thousand auctions", lambda r: figures(r.kiloauctions)),
                 ("servers' CPUs", lambda r: figures(r.server_cpus, " → ")),
                 ("generator's CPUs", lambda r: figures(r.generator_cpus)),
                 ("send lag, ms", lambda r: milliseconds(r.send_lag)),
                 FAILED)


def emergencies_table(results):
    return table(results, CELL, RATE, ("moves", lambda r: figures(r.moves)), WAYS,
                 ("moving slots' p99, ms", lambda r: milliseconds(r.moving_p99)),
                 ("first relieved, s", lambda r: ratios(r.first_s)),
                 ("relieved for good, s", lambda r: ratios(r.for_good_s), "for good"),
                 ("peak", lambda r: ratios(r.peak), "peak"), SPEED, FAILED)


def steady_table(results):
    def column(heading, series):
        def show(result):
            values = getattr(result, series)
            return f"{milliseconds(values[1:2])} / {milliseconds(values[:1])} = {values[2]:.2f}" if values else ""
        return heading, show, series

    return table(results, ("traffic, of Redis's saturation", lambda r: r.label), RATE, column("all requests", "all"),
                 column("writes", "writes"), column("whole auctions", "auctions"))


def timelines_table(results):
    return table(results, ("system", lambda r: r.label), ("MB", lambda r: figures(r.mb)),
                 ("seconds", lambda r: figures(r.seconds)), ("MB/s", lambda r: f"{r.mb[0] / r.seconds[0]:.0f}"),
                 ("p99 of all requests, ms", lambda r: milliseconds(r.p99)),
                 ("of the moving slots", lambda r: milliseconds(r.moving_p99)),
                 ("of whole auctions", lambda r: milliseconds(r.auctions_p99)),
                 ("late auctions, %", lambda r: figures(r.late_percent, " → ")), FAILED)


def pulls_table(results):
    return table(results, ("reads a second", lambda r: figures(r.reads_s)),
                 ("keys pulled a second", lambda r: figures(r.keys_s)),
                 ("messages a second", lambda r: figures(r.messages_s), "messages"),
                 ("median, ms", lambda r: milliseconds(r.p50)), ("p99, ms", lambda r: milliseconds(r.p99)), FAILED)


def goals_table(results):
    def row(goal):
        met = [all(own) for result in results if (own := [each.met for each in result.verdicts if each.goal == goal])]
        if not met:
            return goal + ".", "not measured"
        return goal + ".", f"met in {sum(met)} of {len(met)}" if all(met) else f"**missed in {met.count(False)} of {len(met)}** ✗"

    return grid(["goal", "cells"], map(row, goals.GOALS))


def machines_table(machines, results):
    def row(machine):
        own = [result for result in results if result.machine is machine]
        return (f"`{machine.section}`", f"{machine.cores[0]:.0f} × {machine.processor}", figures(machine.stream_mb_s),
                figures(machine.stolen_percent),
                ", ".join(f"{each.name} {figures(each.kilokeys_s)}" for each in own if each.kind == "saturation"))

    return grid(["section", "CPUs", "bare stream, MB/s", "CPU stolen, %", "saturation, thousand keys/s"], map(row, machines))


def caveats(machines, results):
    """Yields a sentence for each way in which this run falls short of the whole matrix."""
    short = [result for result in results
             if result.kind in ("move", "emergency") and result.moves[0] < SECTIONS[result.section].moves]
    if short:
        yield (f"The goals ask for 20 moves in each standard cell under auctions, and for 5 in every other. To save time, "
               f"{len(short)} cells made fewer. The tables give each cell's number, and a cell of three moves or fewer is only a hint.")
    if missing := [name for name in SECTIONS if name not in (machine.section for machine in machines)]:
        yield f"These sections were not run: {', '.join(f'`{name}`' for name in missing)}."
    if len({machine.commit for machine in machines}) > 1:
        yield "The sections are not all of one commit: " + ", ".join(f"`{m.section}` is of {m.commit}" for m in machines) + "."
    if scaled := [f"`{machine.section}`" for machine in machines if machine.scale != (1,)]:
        yield f"The number of records was not the standard one in {', '.join(scaled)}."
    if any(result.stolen for result in results):
        yield (f"In cells marked †, the virtual machine's host took over {STOLEN_PERCENT_MAX}% of the CPU time, "
               "so their tails may be the host's. They are judged like the others.")
    for machine in machines:
        if machine.stolen_percent[0] > STOLEN_PERCENT_MAX:
            yield (f"The host took {figures(machine.stolen_percent)}% over the whole section `{machine.section}`, "
                   "so do not rely on its latencies.")
    for result in results:
        if result.kind == "move" and result.late_percent and result.late_percent[0] > OVERLOADED_LATE_PERCENT:
            yield (f"In the cell *{result.label}*, {figure(result.late_percent[0])}% of auctions were late with nothing "
                   "moving. It was overloaded anyway, so its ratios say little.")
    for result in results:
        if result.kind == "failed":
            yield f"**`{result.name}` has no figures** ✗, because the benchmark stopped with `{result.reason}`."


def write_page(folder, docs):
    """Returns how many results there are, and how many of them miss a goal."""
    sections = [read_section(folder, name) for name in SECTIONS if (folder / f"{name}.txt").exists()]
    if not sections:
        raise SystemExit(f"There are no results in {folder}.")
    machines = [machine for machine, _ in sections]
    results = [result for _, own in sections for result in own]

    def of(kind, *names):
        return [result for result in results if result.kind == kind and (not names or result.section in names)]

    auctions, single_keys = of("move", "auctions-stock", "auctions-gimbal"), of("move", "single-keys")
    (docs / "images").mkdir(parents=True, exist_ok=True)
    (docs / "images/standard-cases.svg").write_text(pictures.cells(auctions + single_keys))
    (docs / "images/mixes.svg").write_text(pictures.cells(of("move", *MIXES)))
    if of("timeline"):
        (docs / "images/move.svg").write_text(pictures.timelines(of("timeline")))
    (docs / "benchmarks.md").write_text(string.Template(TEMPLATE.read_text()).substitute(
        commit=machines[0].commit, date=machines[0].date, goals=goals_table(results),
        caveats="".join(f"- {sentence}\n" for sentence in caveats(machines, results)),
        timelines=timelines_table(of("timeline")), steady=steady_table(of("steady")),
        auctions=moves_table(auctions), single_keys=moves_table(single_keys),
        emergencies=emergencies_table(of("emergency")), repairs=moves_table(of("move", "repairs")),
        mixes=moves_table(of("move", *MIXES)), variants=moves_table(of("move", "variants")),
        pulls=pulls_table(of("pulls")), details=details_table(of("move")), machines=machines_table(machines, results)))
    return {"results with a goal": sum(bool(result.verdicts) for result in results),
            "of which miss one": sum(bool(result.missed) for result in results)}
