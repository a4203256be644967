"""./dev bench NAME [flags].

Each benchmark is a module with define(parser) and run(args, folder). It may have its own render(rows), and
brief(rows) for a closing summary.
"""

import argparse
import json
import os
import resource
import shutil
import sys
from pathlib import Path

from . import (auctions, broken_move, bulk, comeback, connections, disk, failover, handover, hostile, hot_key,
               libraries, loader, memory, move, overload, priority_pulls, saturation, share, silence, steady,
               tls, transfer, writes, zone_loss)
from . import changes, commands, follow, gateways, reconnect, restart, standby, surge
from .bad_day import days, one_machine as bad_day
from .fleet import one_machine as fleet
from .rig import table
from .rig.generator import GENERATOR

BENCHMARKS = {
    "move": move,
    "bad-day": bad_day,
    "bad-day-18": days.AMONG_18,
    "bad-day-60": days.AMONG_60,
    "fleet": fleet,
    "bulk": bulk,
    "transfer": transfer,
    "changes": changes,
    "follow": follow,
    "standby": standby,
    "steady": steady,
    "saturation": saturation,
    "connections": connections,
    "overload": overload,
    "surge": surge,
    "loader": loader,
    "hostile": hostile,
    "hot-key": hot_key,
    "libraries": libraries,
    "share": share,
    "tls": tls,
    "reconnect": reconnect,
    "commands": commands,
    "writes": writes,
    "handover": handover,
    "broken-move": broken_move,
    "failover": failover,
    "comeback": comeback,
    "restart": restart,
    "silence": silence,
    "auctions": auctions,
    "gateways": gateways,
    "memory": memory,
    "zone-loss": zone_loss,
    "disk": disk,
    "priority-pulls": priority_pulls,
}


class HelpFormatter(argparse.ArgumentDefaultsHelpFormatter, argparse.RawDescriptionHelpFormatter):
    pass


def parse_args():
    parser = argparse.ArgumentParser(prog="./dev bench", description="See docs/benchmarks.md.")
    names = parser.add_subparsers(dest="name", required=True)
    for name, module in BENCHMARKS.items():
        own = names.add_parser(name, help=module.__doc__.splitlines()[0], description=module.__doc__,
                               formatter_class=HelpFormatter)
        own.add_argument("--servers", type=int, default=5, help="how many")
        own.add_argument("--threads", type=int, default=2, help="of each server")
        own.add_argument("--background-cpus", type=int, default=0, help="of each server, besides its shards'")
        own.add_argument("--generators", type=int, default=14, help="the most threads that send load")
        own.add_argument("--no-pin", action="store_true", help="for a quick try on a busy machine")
        own.add_argument("--no-disk", action="store_true", help="run the servers without a --data-dir")
        own.add_argument("--server-flags", default="", help="added to every Gimbal server's")
        own.add_argument("--bench-flags", default="", help="added to every gimbal bench's")
        own.add_argument("--out", type=Path, default=GENERATOR.parent / "bench",
                         help="logs, summaries and pictures replace the folder OUT/NAME")
        module.define(own)
    return parser.parse_args()


def main():
    args = parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    _, descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    folder = args.out / args.name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)

    busy = os.getloadavg()[0]
    benchmark = BENCHMARKS[args.name]
    rows = benchmark.run(args, folder)
    (folder / "results.json").write_text(json.dumps({"flags": vars(args), "rows": rows}, default=str))
    print(f"\n== {args.name} (load average before: {busy:.1f}; details in {folder})")
    print(getattr(benchmark, "render", table.render)(rows))
    if hasattr(benchmark, "brief"):
        print(f"\n{benchmark.brief(rows)}")


main()
