"""The speed of a move with no requests, and what each record costs each thread.

One range goes back and forth. The first move is to memory that the target has never had. Times are in nanoseconds
a record; a shard's is that of its background slices, and the donors' are the sum of all three.
"""

import collections
import re
import statistics
import time
import urllib.request
from pathlib import Path

from harness import wait_until

from .rig.cores import Cores
from .rig.floors import stream_speed
from .rig.generator import Generator, size
from .rig.gimbal import Shuttle, budget_for, gimbal_cluster

KEY_BYTES = 20
THREADS = ("bulk", "pager")


def define(parser):
    parser.add_argument("--size", type=size, default=size("1G"), help="of the range's keys and values")
    parser.add_argument("--shape", nargs="+", default=["200:0", "200:8", "20:0", "20000:0"], metavar="VALUE:SLOTS",
                        help="bytes in a value, and slots in the range; 0 for as many as one owner has in a row")
    parser.add_argument("--moves", type=int, default=5, help="how many")
    parser.add_argument("--pause", type=float, default=1, help="seconds between moves")
    parser.set_defaults(generators=8, background_cpus=1)


def seconds_used(cluster, names):
    """By these servers so far, for each kind of thread."""
    used = collections.Counter()
    for name in names:
        with urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port(name)}/metrics") as reply:
            sums = re.findall(r"^gimbal_background_slice_duration_seconds_sum\S* (\S+)", reply.read().decode(), re.M)
        used["shard"] += sum(map(float, sums))
        for task in Path(f"/proc/{cluster[name].pid}/task").iterdir():
            kind = (task / "comm").read_text().strip().split("-")[0]
            if kind in THREADS:
                used[kind] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return used


def move_once(args, cluster, shuttle, target, records):
    tablets = cluster.tablets(shuttle.first, shuttle.last)
    source = tablets[0]["owner"]
    donors = {name for tablet in tablets for name in (source, *tablet["backups"])}

    def is_settled():
        return all(tablet["owner"] == target and tablet["state"] == "ok" for tablet in cluster.http("/v1/status")["tablets"]
                   if tablet["slots"][0] <= shuttle.last and shuttle.first <= tablet["slots"][1])

    before = [seconds_used(cluster, names) for names in ([target], donors)]
    began = time.monotonic()
    cluster.admin("move", shuttle.slots, "--to", target, "--no-wait", "--ownership-first")
    while not is_settled():
        time.sleep(0.005)
    seconds = time.monotonic() - began
    filler, giver = (seconds_used(cluster, names) - old for names, old in zip(([target], donors), before))
    wait_until(lambda: cluster.server_status(source)["memory_used"] < args.size / 8, "the source to free its copy")
    time.sleep(args.pause)
    costs = {"target's shard": filler["shard"], "relay": filler["bulk"], "pager": filler["pager"],
             "donors' shards": giver["shard"], "their relays": giver["bulk"]}
    return {"MB/s": args.size / seconds / 1e6, **{name: cost / records * 1e9 for name, cost in costs.items()}}


def measure(args, cores, folder, shape):
    value_bytes, slots = map(int, shape.split(":"))
    records = int(args.size // (KEY_BYTES + value_bytes))
    with gimbal_cluster(args, cores, folder, budget_for(args.size + 40 * records)) as cluster:
        shuttle = Shuttle.find(cluster)
        shuttle.last = min(shuttle.last, shuttle.first + slots - 1) if slots else shuttle.last
        Generator(args, cores, folder, cluster["s1"].address, "--range", f"{shuttle.slots},keys={records}",
                  "--value-size", value_bytes).load()
        time.sleep(args.pause)
        first, *later = (move_once(args, cluster, shuttle, (shuttle.target, shuttle.source)[move % 2], records)
                         for move in range(args.moves))
    return {"value, slots": f"{value_bytes}, {shuttle.last - shuttle.first + 1}", "first move, MB/s": first["MB/s"],
            "its pager": first["pager"], **{name: statistics.median(move[name] for move in later) for name in first}}


def run(args, folder):
    cores = Cores(args)
    stream = stream_speed(cores, folder) / 1e6
    return [{**measure(args, cores, folder, shape), "one bare stream, MB/s": stream} for shape in args.shape]
