"""How fast data moves, and what that does to p99, beside sham moves and the cluster at rest.

A case is a kind and then any other words, joined by slashes: long/gimbal/disk/busy=90.

kinds      short   many whole moves of 100 MB, back and forth between two equal servers
           long    moves of 2 GB, paused after each wave so that they can be interleaved too
           whole   moves of 2 GB without a pause: the true speed, but few periods
           each    30 whole moves of 500 MB in a row (moves=N), each judged by itself
           drain   a server that holds 500 MB is drained
           grow    an empty server is given 500 MB by a rebalance
load       busy=60 finds the rate at which the hottest shard is that busy; rate=650K fixes it
workloads  auction, uniform, zipf, viral, absent, counters (tiny records), blobs (large ones),
           carts (deletion and expiry), feeds (mixed sizes), hashes (large collections)
clients    stock, gimbal, proxy; maps=48 is how many
cluster    disk, tls, cold (memory that the machine has not touched), link=N (MB/s to and from
           each server; it needs user namespaces and tc)
moves      mb=N, cap=N (MB/s), waves=N, ranges=N (so many moves at once), ownership-first,
           copy-first, through-backups, new-backups

The first load, workload and client are the defaults. GIMBAL=PATH measures another program.
"""

import argparse
from pathlib import Path

from ..rig.bad_link import enter_private_network
from ..rig.cores import Cores
from ..rig.floors import stream_speed
from .cases import Case
from .trial import measure
from .verdict import summarize

STANDARD = ["short", "short/busy=90", "long", "long/busy=90"]
EVERYTHING = [*STANDARD, "whole", "drain", "grow", *(f"long/{word}" for word in (
    "gimbal", "proxy", "disk", "cold", "uniform", "tls", "counters/mb=500", "blobs", "absent",
    "carts", "hashes/mb=500"))]


def define(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(servers=6, background_cpus=1)
    add = parser.add_argument
    add("cases", nargs="*", type=Case.parse, metavar="CASE", help=f"or else {' '.join(STANDARD)}")
    add("--all", action="store_true", help=f"run {len(EVERYTHING)} cases that cover every word")
    add("--seconds", type=float, default=20, help="of each case; its last move may run over")
    add("--freeing", type=float, default=0.1, help="the least seconds measured after each move")
    add("--staying-mb", type=int, default=660, help="of records that do not move")
    add("--connections", type=int, default=100, help="to each node")
    add("--at", help="use the cluster of these coordinators; its balancer must be off")
    add("--admin-flags", default="", help="with --at: --tls-ca FILE --token-file FILE")


def run(args: argparse.Namespace, folder: Path) -> list[dict]:
    if any(case.link for case in args.cases) and not args.at:
        enter_private_network()
    cores = Cores(args, local_servers=not args.at)
    stream = {} if args.at else {"one bare stream, MB/s": stream_speed(cores, folder) / 1e6}
    rows = []
    for case in args.cases or map(Case.parse, EVERYTHING if args.all else STANDARD):
        rows.append({**measure(args, cores, folder, case), **stream})
        print(summarize(rows[-1]))
    return rows


def brief(rows: list[dict]) -> str:
    stream = rows[0].get("one bare stream, MB/s")
    return "\n".join([
        "pooled: all/moving/writes/auctions. shams: median(pooled). whole: median/worst/worst "
        "second.\nn: rounds/moves/MB. Other pairs: rest/moves.",
        *map(summarize, rows),
        "No answer was wrong." + (f" One bare stream: {stream:,.0f} MB/s." if stream else "")])
