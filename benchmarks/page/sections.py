"""What the page measures. Each section yields the lines of its results, and a cell that fails does not end it."""

import argparse
import contextlib
import dataclasses
import re
import traceback

from .. import move, priority_pulls, steady
from ..move import report
from ..move.cells import EVEN, Cell
from . import lines

CASES = ("relief50", "relief75", "loaded")
STOCK, GIMBAL = "", "gimbal/ownership-first"
WORKLOADS = ("auction", "zipf", "uniform")
MIXES = ("viral", "counters", "carts", "blobs", "feeds", "hashes")
VARIANTS = ("new-backups", "disk", "maps=1000", "gimbal", "ownership-first")
# The harness reports with assertions, and the benchmarks by exiting.
FAILURES = (Exception, SystemExit)
REASON_LENGTH_MAX = 160
TIMELINE_WINDOW_SECONDS = 0.25
TIMELINE_STEADY_SECONDS = 3


def flags_for(benchmark, args, **changes):
    """That benchmark's defaults, with the page's flags over them."""
    parser = argparse.ArgumentParser()
    benchmark.define(parser)
    return argparse.Namespace(**vars(parser.parse_args([])) | vars(args) | changes)


def failed(name, error):
    traceback.print_exception(error)
    without_folders = re.sub(r"/\S*/", "", f"{type(error).__name__}: {error}")
    return lines.write("failed", name=name, reason=without_folders[:REASON_LENGTH_MAX])


def line_of(row):
    def places(values, count=2):
        return [round(value, count) for value in values]

    def highest(name):
        return places([max(row[name])] if name in row else [])

    common = dict(
        name=row["cell"], kilokeys_s=row["keys/s offered"] / 1000, moves=row["moves"],
        ways="".join(f"{count}{report.SHORT_WAYS.get(way, '?')}"
                     for way, count in row["ways that their tablets took"].items()),
        mb_s=(row["MB/s: pooled / slowest"][0], *row["MB/s of each cold one"][:1]),
        stolen_percent=round(row["CPU stolen by the host, %"], 1), failed_requests=row["failed requests"])
    moving_p99 = row.get("moving: p99 us before / during / final", ())
    if Cell.parse(row["cell"]).is_hot:
        return lines.write(
            "emergency", **common, moving_p99=moving_p99,
            first_s=places(row["seconds until first recovered: median / worst"]),
            for_good_s=places(row["seconds until recovered for good: median / worst"]),
            peak=places(row["peak p99 over that at the command: median / worst"]))
    return lines.write(
        "move", **common, ratios=places(row["over the reference, pooled"]), over_before=highest("over before, pooled"),
        sham=highest("shams over before, pooled"), freeing=highest("freeing over the reference, pooled"),
        within=(row["moves within the bound"], row["shams within the bound"]),
        stretch=places(row["worst stretch: median / worst"]),
        sham_stretch=places(row["shams' worst stretch: median / worst"], 1),
        stretches_within=(row["worst stretches within their bound"], row["shams' worst stretches within their bound"]),
        late_percent=places(row.get("auctions late %: reference / during", ()), 3),
        kiloauctions=[round(row["auctions during"] / 1000)] if "auctions during" in row else [],
        mb=row["MB in each"], p50=row["all: p50 us before / during / final"][:2],
        p99=row["all: p99 us before / during / final"][:2], moving_p99=moving_p99[:2],
        server_cpus=places([row[f"servers' CPUs {period}: source / target / all"][2]
                            for period in ("before", "during")], 1),
        generator_cpus=round(row["generator's CPUs: before / during"][1], 1),
        send_lag=row["send lag p99 us: before / during"][1])


@dataclasses.dataclass
class Moves:
    """Every case, for every workload, with each set of further words. The goals ask for so many `moves` in each."""

    cases: tuple
    workloads: tuple
    words: tuple
    moves: int = 5

    @property
    def cells(self):
        return [Cell.parse(f"{case}/{workload}/{words}")
                for workload in self.workloads for words in self.words for case in self.cases]

    def __call__(self, args, folder, saturations):
        campaign = move.Campaign(flags_for(move, args, moves=min(self.moves, args.moves_max)), folder)
        campaign.saturations = saturations
        for cells in move.grouped(self.cells, lambda cell: cell.cluster_kind):
            try:
                campaign.find_saturations(cells)
            except FAILURES as error:
                yield from (failed(cell.name, error) for cell in cells)
                continue
            yield from self._measure(campaign, cells)
        for name in dict.fromkeys(cell.saturation_name for cell in self.cells if cell.saturation_name in saturations):
            yield lines.write("saturation", name=name, kilokeys_s=saturations[name] / 1000)

    @staticmethod
    def _measure(campaign, cells):
        """A failure spoils the cells that shared that run of the generator. The rest go on with a new cluster."""
        while cells:
            campaign.rows, error = [], None
            try:
                campaign.measure(cells)
            except FAILURES as raised:
                error = raised
            yield from map(line_of, campaign.rows)
            cells = [cell for cell in cells if cell.name not in (row["cell"] for row in campaign.rows)]
            spoiled = [cell for cell in cells if cell.traffic_kind == cells[0].traffic_kind]
            yield from (failed(cell.name, error) for cell in spoiled)
            cells = [cell for cell in cells if cell not in spoiled]


def _timeline(system, trial, cell, rate):
    trial.generator.overrides += ["--window", str(TIMELINE_WINDOW_SECONDS)]
    trial.run(f"move-{system}", {cell: rate}, {cell: 1}, 1)
    summary, note = trial.generator.summary(f"move-{system}"), trial.notes[-1]
    phases = summary["events"][0]["phases"]
    before, during, final = phases["before"], phases["during"], phases["final"]
    first = int(before["at_seconds"] / TIMELINE_WINDOW_SECONDS)
    end = int((final["at_seconds"] + final["seconds"]) / TIMELINE_WINDOW_SECONDS)

    def p99s(series):
        return [phase[series]["p99_us"] for phase in (before, during)]

    return lines.write(
        "timeline", name=system, kilokeys_s=rate / 1000, mb=note["bytes"] / 1e6, seconds=note["seconds"],
        moving_p99=p99s("moving"), p99=p99s("all"), auctions_p99=p99s("auctions"),
        late_percent=[round(report.late_percent(phase), 3) for phase in (before, during)],
        failed_requests=during["all"]["failed"], window_s=TIMELINE_WINDOW_SECONDS,
        began_s=during["at_seconds"] - first * TIMELINE_WINDOW_SECONDS,
        timeline=[float("inf") if p99 is None else round(p99 / 10) for p99 in summary["timeline"]["moving"][first:end]])


def _steady_line(row):
    def figures(series):
        name = f"{series}: p99 us"
        if f"{name}: redis / gimbal" not in row:
            return ()
        return *row[f"{name}: redis / gimbal"], round(row[f"{name}, ratio: median / least / most"][0], 2)

    percent = int(row["cell"].split("/")[1])
    return lines.write("steady", name=row["cell"], kilokeys_s=row["Redis's saturation"] * percent / 100_000,
                       all=figures("all"), writes=figures("writes"), auctions=figures("auctions"),
                       p50=row["all: p50 us: redis / gimbal"])


def beside_redis(args, folder, saturations):
    """Both systems hold the same records. They take turns at steady loads, and then each makes one move."""
    cell, rates = Cell.parse("loaded/auction"), {}
    with contextlib.ExitStack() as stack:
        trials = {}
        for system in ("redis", "gimbal"):
            flags = flags_for(move, args, system=system, no_sham=True, steady=TIMELINE_STEADY_SECONDS)
            trials[system] = stack.enter_context(move.Campaign(flags, folder).trial(cell, EVEN, disk=False))
        generators = {system: trial.generator for system, trial in trials.items()}
        for workload in WORKLOADS:
            try:
                for row in steady.measure_workload(flags_for(steady, args), generators, workload):
                    rates[workload] = row["Redis's saturation"] / 2
                    yield _steady_line(row)
            except FAILURES as error:
                yield failed(f"steady/{workload}", error)
        for system in ("gimbal", "redis"):
            try:
                yield _timeline(system, trials[system], cell, rates[cell.workload])
            except FAILURES as error:
                yield failed(f"move/{system}", error)


def pulls(args, folder, saturations):
    flags = flags_for(priority_pulls, args, servers=4, generators=4, background_cpus=0, no_disk=True)
    flags.keys = round(flags.keys * args.scale)
    row, = priority_pulls.run(flags, folder)
    reads, failures = row["reads a second; failed"]
    p50, p99, _ = row["read latency us: p50 / p99 / max"]
    yield lines.write("pulls", reads_s=reads, keys_s=row["keys pulled a second"],
                      messages_s=row["pull messages a second"], p50=p50, p99=p99, failed_requests=failures)


# The most important come first.
SECTIONS = {
    "auctions-stock": Moves(CASES, ("auction",), (STOCK,), moves=20),
    "auctions-gimbal": Moves(CASES, ("auction",), (GIMBAL,), moves=20),
    "single-keys": Moves(CASES, ("zipf", "uniform"), (STOCK, GIMBAL)),
    "emergencies": Moves(("emergency",), WORKLOADS, (STOCK, "gimbal")),
    "repairs": Moves(("repair",), WORKLOADS, (STOCK,)),
    "redis": beside_redis,
    **{mix: Moves(("relief50", "loaded"), (mix,), (STOCK, GIMBAL)) for mix in MIXES},
    "variants": Moves(("relief50", "loaded"), ("auction",), VARIANTS),
    "pulls": pulls,
}
