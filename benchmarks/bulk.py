"""The speed of a move with no requests, and what each record costs each thread.

One range goes back and forth. The first move is to memory that the target has never had. Times are in nanoseconds
a record; a shard's is that of its background slices, and the donors' are the sum of all three.
"""

import collections
import json
import re
import statistics
import time
import urllib.request
from pathlib import Path

from harness import Cluster, SecureCluster, wait_until

from .rig.cores import Cores
from .rig.floors import stream_speed
from .rig.generator import Generator, size
from .rig.gimbal import Shuttle, budget_for, gimbal_cluster

KEY_BYTES = 20
THREADS = ("bulk", "pager")
METRICS = {"shard": "background_slice_duration_seconds_sum", "slices": "background_slice_duration_seconds_count",
           "stalls": "stalls_total"}


def define(parser):
    parser.add_argument("--size", type=size, default=size("1G"), help="of the range's keys and values")
    parser.add_argument("--shape", nargs="+", default=["200:0", "200:8", "20:0", "20000:0"], metavar="VALUE:SLOTS",
                        help="bytes in a value, and slots in the range; 0 for as many as one owner has in a row")
    parser.add_argument("--moves", type=int, default=5, help="how many")
    parser.add_argument("--pause", type=float, default=1, help="seconds between moves")
    parser.add_argument("--tls", action="store_true", help="on every connection")
    parser.set_defaults(generators=8, background_cpus=1)


def get(cluster, port, path):
    if not isinstance(cluster, SecureCluster):
        return urllib.request.urlopen(f"http://127.0.0.1:{port}{path}").read().decode()
    token = {"Authorization": f"Bearer {cluster.secrets.values['token']}"}
    request = urllib.request.Request(f"https://127.0.0.1:{port}{path}", headers=token)
    return urllib.request.urlopen(request, context=cluster.secrets.tls()).read().decode()


def work_done(cluster, names):
    """By these servers so far: seconds for each kind of thread, and counts of slices."""
    used = collections.Counter()
    for name in names:
        metrics = get(cluster, cluster.http_port(name), "/metrics")
        for kind, metric in METRICS.items():
            used[kind] += sum(map(float, re.findall(rf"^gimbal_{metric}\S* (\S+)", metrics, re.M)))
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
        status = json.loads(get(cluster, cluster["c1"].port, "/v1/status"))
        return all(tablet["owner"] == target and tablet["state"] == "ok" for tablet in status["tablets"]
                   if tablet["slots"][0] <= shuttle.last and shuttle.first <= tablet["slots"][1])

    before = [work_done(cluster, names) for names in ([target], donors)]
    began = time.monotonic()
    cluster.admin("move", shuttle.slots, "--to", target, "--no-wait", "--ownership-first")
    while not is_settled():
        time.sleep(0.005)
    seconds = time.monotonic() - began
    filler, giver = (work_done(cluster, names) - old for names, old in zip(([target], donors), before))
    wait_until(lambda: cluster.server_status(source)["memory_used"] < args.size / 8, "the source to free its copy")
    time.sleep(args.pause)
    costs = {"target's shard": filler["shard"], "relay": filler["bulk"], "pager": filler["pager"],
             "donors' shards": giver["shard"], "their relays": giver["bulk"]}
    both = filler + giver
    return {"MB/s": args.size / seconds / 1e6, **{name: cost / records * 1e9 for name, cost in costs.items()},
            "mean slice, µs": both["shard"] / both["slices"] * 1e6, "over 100 µs, %": both["stalls"] / both["slices"] * 100}


def measure(args, cores, folder, shape):
    value_bytes, slots = map(int, shape.split(":"))
    records = int(args.size // (KEY_BYTES + value_bytes))
    with gimbal_cluster(args, cores, folder, budget_for(args.size + 40 * records),
                        kind=SecureCluster if args.tls else Cluster) as cluster:
        shuttle = Shuttle.find(cluster)
        shuttle.last = min(shuttle.last, shuttle.first + slots - 1) if slots else shuttle.last
        Generator(args, cores, folder, cluster["s1"].address, "--range", f"{shuttle.slots},keys={records}",
                  "--value-size", value_bytes, *cluster.client_flags).load()
        time.sleep(args.pause)
        first, *later = (move_once(args, cluster, shuttle, (shuttle.target, shuttle.source)[move % 2], records)
                         for move in range(args.moves))
    return {"value, slots": f"{value_bytes}, {shuttle.last - shuttle.first + 1}", "first move, MB/s": first["MB/s"],
            "its pager": first["pager"], **{name: statistics.median(move[name] for move in later) for name in first}}


def run(args, folder):
    cores = Cores(args)
    stream = stream_speed(cores, folder) / 1e6
    return [{**measure(args, cores, folder, shape), "one bare stream, MB/s": stream} for shape in args.shape]
