"""Reports again on a run of `move --at`, with the requests of the other machines that shared its load."""

import json
from pathlib import Path

from .move import report
from .move.report import brief
from .rig.generator import merge


def define(parser):
    parser.add_argument("folder", type=Path, help="that the run left")
    parser.add_argument("others", nargs="*", type=Path, help="the files that the other machines saved")


def run(args, folder):
    return report.rows(merge(sorted(args.folder.glob("*.run")), args.others),
                       **json.loads((args.folder / "notes.json").read_text()))
