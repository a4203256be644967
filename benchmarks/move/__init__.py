"""What moving half of a server's records does to latency, and how fast it goes.

A cell is CASE[PERCENT][/WORD...], such as relief75/zipf/gimbal/ownership-first. A shell's braces make a matrix:
{relief50,relief75,loaded}/{zipf,uniform,auction}.

  cases     relief, loaded, emergency, repair; PERCENT is the load, of that cluster's saturation
  workload  auction (the default), zipf, uniform, viral, counters, carts, blobs, feeds
  client    stock (the default) or gimbal
  ways      ownership-first, through-backups, copy-first, new-backups; with none, the move chooses
  others    disk, maps=N (independent clients), moves=N, rate=KEYS_PER_SECOND
"""

import contextlib
import itertools
import json
import math

from ..rig import floors
from ..rig.cores import Cores
from ..rig.generator import merge, shell, size
from . import report
from .cells import SKEWED, Cell
from .report import brief
from .stages import empty_stage
from .trial import Trial

STANDARD = [f"{case}/{workload}" for workload in ("zipf", "uniform", "auction")
            for case in ("relief50", "relief75", "loaded", "emergency")]


def named_rate(text):
    name, rate = text.split("=")
    return name, size(rate)


def define(parser):
    add = parser.add_argument
    add("cells", nargs="*", type=Cell.parse, metavar="CELL", help="by default the standard cases and workloads")
    add("--moves", type=int, default=5, help="for each cell that does not say")
    add("--saturation", nargs="+", action="extend", type=named_rate, default=[], metavar="NAME=RATE",
        help="keys a second, as an earlier run printed them; those not given are measured first")
    add("--saturation-only", action="store_true", help="stop after that")
    add("--scale", type=float, default=1, help="multiplies the number of records")
    add("--steady", type=float, default=1.5, help="seconds of each steady period")
    add("--no-sham", action="store_true", help="save the time of the sham moves")
    add("--moves-per-cluster", type=int, help="then start another; with 1, every move's memory is cold")
    add("--connections", type=int, default=200, help="to each server")
    add("--memory", help="of each server; by default enough")
    add("--secure", action="store_true", help="with TLS and credentials on every connection")
    add("--move-flags", default="", help="added to every gimbal move's")
    add("--system", choices=["gimbal", "redis"], default="gimbal", help="Redis is resharded by redis-cli")
    add("--stream", type=size, help="bytes a second of one bare TCP stream; by default measured on this machine")
    add("--at", help="use the running cluster of these coordinators, which must have an even layout")
    add("--admin-flags", default="", help="with --at: credentials for the admin commands")
    add("--loaded", action="store_true", help="with --at: the records are there already")
    add("--machines", type=int, default=1, help="with --at: so many share the load of the one cell")
    add("--print-load", action="store_true", help="with --at: print the other machines' command, and stop")
    parser.set_defaults(servers=6, background_cpus=1)


def grouped(cells, key):
    groups = {}
    for cell in cells:
        groups.setdefault(key(cell), []).append(cell)
    return groups.values()


class Campaign:
    """Runs the cells on as few clusters as the rules allow."""

    def __init__(self, args, folder):
        self.args, self.folder = args, folder
        self.cores = Cores(args, local_servers=not args.at)
        self.stream = args.stream or floors.stream_speed(self.cores, folder)
        self.saturations = dict(args.saturation)
        self.notes, self.rows = [], []
        self.born = {}  # By cell: the steady state of a cluster that began with the cell's final layout.
        self.numbers = itertools.count(1)

    @contextlib.contextmanager
    def trial(self, cell, layout, disk):
        records = cell.records.scaled(self.args.scale)
        with empty_stage(self.args, self.cores, self.folder, records, disk) as stage:
            trial = Trial(self.args, self.cores, self.folder, stage, records, self.notes)
            trial.load(layout)
            yield trial

    def find_saturations(self, cells):
        """On clusters of their own, which the measured moves must not find warmed up."""
        unknown = {cell.saturation_name: cell for cell in cells
                   if not cell.rate and cell.saturation_name not in self.saturations}
        for group in grouped(unknown.values(), lambda cell: cell.records):
            group.sort(key=lambda cell: cell.layout)
            with self.trial(group[0], group[0].layout, disk=False) as trial:
                for cell in group:
                    self.saturations[cell.saturation_name] = trial.saturation(cell)
        if unknown:
            print("--saturation", *(f"{name}={rate / 1000:.0f}K" for name, rate in self.saturations.items()))

    def rate(self, cell):
        survivors = (self.args.servers - 1) / self.args.servers if cell.case == "repair" else 1
        return cell.rate or self.saturations[cell.saturation_name] * cell.percent / 100 * survivors

    def print_load(self, cell):
        with self.trial(cell, cell.layout, cell.disk) as trial:
            rate = self.rate(cell) / self.args.machines
            print(shell(*trial.generator.command_for(*trial.flags(cell), "--rate", rate)))

    def measure(self, cells):
        """They have the same records. A cell that needs several runs of the generator is reported after its last."""
        moves_left = {cell: cell.moves or self.args.moves for cell in cells}
        groups = [(group, []) for group in grouped(cells, lambda cell: (cell.traffic_kind, cell.case == "repair"))]
        groups.sort(key=lambda pair: pair[0][0].case == "repair")
        while groups:
            first = max(groups[0][0], key=lambda cell: (moves_left[cell], cell.layout == SKEWED))
            with self.trial(first, first.layout, first.disk) as trial:
                self.measure_born(trial, [cell for cell in cells if cell.case == "loaded"])
                moves_max = self.args.moves_per_cluster or math.inf
                while groups and moves_max > 0 and not trial.lost_a_server:
                    group, runs = groups[0]
                    runs.append(self.folder / "-".join(map(str, [next(self.numbers), *group[0].traffic_kind[:2]])))
                    one_run = not (self.args.at or self.args.moves_per_cluster or group[0].case == "repair")
                    moves_max = trial.run(runs[-1].name, {cell: self.rate(cell) for cell in group}, moves_left,
                                          moves_max, *([] if one_run else ["--save", runs[-1].with_suffix(".run")]))
                    if not any(moves_left[cell] for cell in group):
                        self.report(groups.pop(0)[1])

    def measure_born(self, trial, cells):
        if trial.stage.layout != SKEWED or self.args.at:
            return
        for group in grouped(cells, lambda cell: (cell.traffic_kind, self.rate(cell))):
            if group[0].name not in self.born:
                steady = trial.steady(f"{next(self.numbers)}-born", group[0], self.rate(group[0]))
                self.born |= {cell.name: steady for cell in group}

    def report(self, runs):
        facts = {"notes": self.notes, "born": self.born, "stream": self.stream}
        (self.folder / "notes.json").write_text(json.dumps(facts))
        rows = report.rows(merge(runs), **facts)
        print(brief(rows))
        self.rows += rows


def run(args, folder):
    cells = list({cell.name: cell for cell in args.cells or map(Cell.parse, STANDARD)}.values())
    if args.machines > 1 and not (args.at and len(cells) == 1 and not cells[0].is_hot):
        raise SystemExit("--machines needs --at, and one cell that is not an emergency")
    if (args.at or args.system == "redis") and any(cell.case == "repair" for cell in cells):
        raise SystemExit("a repair needs a Gimbal cluster of the benchmark's own")
    campaign = Campaign(args, folder)
    campaign.find_saturations(cells)
    if args.print_load:
        campaign.print_load(cells[0])
    if args.print_load or args.saturation_only:
        raise SystemExit(0)
    try:
        for group in grouped(cells, lambda cell: cell.cluster_kind):
            campaign.measure(group)
    except (SystemExit, AssertionError):
        print(f"\nOnly these cells were finished:\n{brief(campaign.rows)}")
        raise
    return campaign.rows
