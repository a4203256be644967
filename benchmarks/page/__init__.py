"""Measures every goal for moves, and generates docs/benchmarks.md from the results.

Sections can be run apart. Each replaces its own file of results, and the page is then generated from all the files.
Saturations and the bare stream's speed are measured once for each build on each boot of a machine.
"""

import datetime
import json
import math
import os
import re
import subprocess
from pathlib import Path

from harness import GIMBAL

from ..move.report import STOLEN_PERCENT_MAX
from ..rig import floors
from ..rig.cores import USABLE, Cores, confined_to, machine_ticks
from . import lines, render
from .sections import FAILURES, SECTIONS, failed

ROOT = Path(__file__).parents[2]
STREAM_SECONDS = 5
SPIN_SECONDS = 2


def define(parser):
    add = parser.add_argument
    add("sections", nargs="*", metavar="SECTION", help=f"Run these sections, or else all of {', '.join(SECTIONS)}.")
    add("--render-only", action="store_true", help="Measure nothing, and generate the page from the saved results.")
    add("--moves-max", type=int, default=20, help="Make at most this many moves in a cell.")
    add("--seconds-per-cell", type=float, default=math.inf,
        help="Make fewer moves in a cell if another would take it past this many seconds.")
    add("--timeout", type=float, default=180, help="Count a move or a repair as failed after this many seconds.")
    add("--scale", type=float, default=1, help="Multiply the number of records by this.")
    add("--commit", help="Label the results with this name, instead of the commit that git gives.")
    add("--results", type=Path, default=Path(__file__).with_name("results"), help="Keep the results in this folder.")
    add("--docs", type=Path, default=ROOT / "docs", help="Write the page and its pictures to this folder.")
    parser.set_defaults(servers=6, background_cpus=1)


def stolen_percent_since(ticks):
    stolen, total = (now - then for now, then in zip(machine_ticks(), ticks))
    return 100 * stolen / max(1, total)


def require_quiet_host():
    """A virtual machine's host can take time only from busy CPUs, so this keeps them all busy for a moment."""
    ticks = machine_ticks()
    with confined_to(USABLE):
        spinners = [subprocess.Popen(["timeout", str(SPIN_SECONDS), "sh", "-c", "while :; do :; done"]) for _ in USABLE]
    for spinner in spinners:
        spinner.wait()
    if (stolen := stolen_percent_since(ticks)) > STOLEN_PERCENT_MAX:
        raise SystemExit(f"The host takes {stolen:.1f}% of this machine's CPU time, so no tail can be measured here.")


class Machine:
    """What has been found out about this build on this machine. It is kept for the sections that are run later."""

    def __init__(self, args, folder):
        self.path = args.out / "page-machine.json"
        key = [Path("/proc/sys/kernel/random/boot_id").read_text(), os.stat(GIMBAL).st_mtime, args.scale, args.servers,
               args.threads, args.server_flags, args.no_pin]
        self.facts = json.loads(self.path.read_text()) if self.path.exists() else {}
        if self.facts.get("key") != key:
            stream = floors.stream_speed(Cores(args), folder, STREAM_SECONDS)
            self.facts = {"key": key, "stream": stream, "saturations": {}}

    def save(self):
        self.path.write_text(json.dumps(self.facts))

    def line(self, args, stolen_percent):
        commit = args.commit or subprocess.run(["git", "describe", "--always", "--dirty", "--exclude", "*"], cwd=ROOT,
                                               check=True, stdout=subprocess.PIPE, text=True).stdout
        processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        return lines.write("machine", commit=commit, date=str(datetime.date.today()),
                           processor=processor[1] if processor else os.uname().machine, cores=len(USABLE),
                           stream_mb_s=self.facts["stream"] / 1e6, scale=args.scale,
                           stolen_percent=round(stolen_percent, 1))


def measure(args, folder, name):
    if not args.no_pin:
        require_quiet_host()
    folder.mkdir()
    machine, ticks, results = Machine(args, folder), machine_ticks(), []
    args.stream = machine.facts["stream"]
    try:
        for line in SECTIONS[name](args, folder, machine.facts["saturations"]):
            print(line)
            results.append(line)
    except FAILURES as error:
        results.append(failed(name, error))
    machine.save()
    results.insert(0, machine.line(args, stolen_percent_since(ticks)))
    args.results.mkdir(parents=True, exist_ok=True)
    (args.results / f"{name}.txt").write_text("".join(f"{line}\n" for line in results))


def run(args, folder):
    if unknown := set(args.sections) - set(SECTIONS):
        raise SystemExit(f"There is no section named {', '.join(unknown)}.")
    for name in [] if args.render_only else args.sections or SECTIONS:
        measure(args, folder / name, name)
    return [render.write_page(args.results, args.docs)]
