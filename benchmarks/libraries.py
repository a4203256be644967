"""Real client libraries through moves, with a map of Kestrel's size.

Each process is one bidder. The moves carry little data, and are slowed to last as long as large
ones would, so this shows what redirections and reloads of the map cost. A move's period goes on
for a second after it, in which the clients learn of its end.
"""

import argparse
import collections
import contextlib
import json
import random
import subprocess
import time
from pathlib import Path

from harness import Cluster, load

from .rig.api import Api, poll_until
from .rig.cores import Cores, confined_to
from .rig.gimbal import Shuttle, gimbal_cluster

HERE = Path(__file__).parent
KEYS = 100_000
MOVED_RECORDS, MOVED_RECORD_BYTES = 4000, 4000
KINDS: dict[str, dict | None] = {
    "rest": None,
    "sham": None,
    "16 waves": {"way": "ownership-first", "waves": 16},
    "4 waves": {"way": "ownership-first", "waves": 4},
    "copy first": {"way": "copy-first", "waves": 1},
}


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--libraries", nargs="+", default=["ioredis", "node-redis", "valkey-glide"],
                        help="from tests/clients")
    parser.add_argument("--bidders", type=int, default=3, help="processes for each library")
    parser.add_argument("--rate", type=int, default=75, help="auctions a second of each")
    parser.add_argument("--seconds", type=float, default=6, help="that a move lasts")
    parser.add_argument("--rounds", type=int, default=3, help="of every kind of period")
    parser.set_defaults(servers=60, generators=18, no_disk=True)


class Bidders:
    def __init__(self, args: argparse.Namespace, cores: Cores, port: int) -> None:
        self._processes = []
        names = args.libraries * args.bidders
        for index, name in enumerate(names):
            command = ["node", HERE / "auctions.mjs", name, port, KEYS, args.rate]
            with confined_to(cores.generators[index::len(names)]):
                process = subprocess.Popen(list(map(str, command)), text=True,
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self._processes.append((name, process))

    def end_period(self) -> list[tuple[str, list[float]]]:
        """Each one's library and latencies."""
        for _, process in self._processes:
            print(file=process.stdin, flush=True)
        results = []
        for name, process in self._processes:
            assert process.stdout
            period = json.loads(process.stdout.readline())
            if period["wrong"] or period["errors"]:
                raise SystemExit(f"{name}: {period['wrong']} wrong, {period['errors']} errors")
            results.append((name, period["latencies"]))
        return results

    def close(self) -> None:
        for _, process in self._processes:
            process.kill()
            process.communicate()


def prepare(cluster: Cluster) -> Shuttle:
    shuttle = Shuttle.find(cluster)
    client = cluster.client()
    client.pipeline([("SET", f"user:{n}", str(n).ljust(200, "v")) for n in range(KEYS)])
    load(client, (shuttle.first, shuttle.last), MOVED_RECORDS, MOVED_RECORD_BYTES)
    return shuttle


def move_across(api: Api, shuttle: Shuttle, seconds: float, options: dict) -> None:
    move = api.call("moves", {"slots": [shuttle.first, shuttle.last], "to": shuttle.target,
                              "max_rate": int(MOVED_RECORDS * MOVED_RECORD_BYTES / seconds),
                              **options})
    poll_until(lambda: api.call(f"moves/{move['id']}")["state"] != "running", "the move")
    shuttle.source, shuttle.target = shuttle.target, shuttle.source


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def run(args: argparse.Namespace, folder: Path) -> list[dict]:
    clients = HERE.parent / "tests/clients"
    if not (clients / "node_modules").exists():
        subprocess.run(["npm", "ci", "--ignore-scripts", "--no-audit"], cwd=clients, check=True)
    cores = Cores(args, crowded=True)
    pooled: dict[tuple[str, str], list[float]] = collections.defaultdict(list)
    with gimbal_cluster(args, cores, folder, "512M") as cluster:
        shuttle, api = prepare(cluster), Api(cluster.admin_flags)
        ranges = len(cluster.connect("s1").call("CLUSTER", "SLOTS"))
        print(f"CLUSTER SLOTS has {ranges} ranges; slots {shuttle.slots} move")
        with contextlib.closing(Bidders(args, cores, cluster["s1"].port)) as bidders:
            for _ in range(2):
                move_across(api, shuttle, 2, {"waves": 4})
            time.sleep(2)
            bidders.end_period()
            for _ in range(args.rounds):
                for kind, options in random.sample(list(KINDS.items()), len(KINDS)):
                    if options:
                        move_across(api, shuttle, args.seconds, options)
                    time.sleep(1 if options else args.seconds)
                    for name, latencies in bidders.end_period():
                        pooled[name, kind] += latencies

    def figures(name: str, kind: str) -> tuple[float, float, float]:
        latencies = pooled[name, kind]
        p99 = percentile(latencies, 0.99)
        late = 100 * sum(each > 10 for each in latencies) / len(latencies)
        return p99, p99 / percentile(pooled[name, "rest"], 0.99), late

    return [{"p99, ms / over rest / % late": name, **{kind: figures(name, kind) for kind in KINDS}}
            for name in args.libraries]
