"""Random faults and moves, never more at once than the promises cover: `./dev soak`."""

import os
import random
import time

from .ballast import Ballast
from .cluster import Cluster, servers_up
from .network import both_ways, one_way


class Nemesis:
    def __init__(self, cluster, seed):
        self.cluster, self.faults, self.random = cluster, cluster.faults, random.Random(seed)

    def round(self):
        """Up to three moves, one or two faults, their undoing, and time to repair."""
        status = self.cluster.wait_healthy()
        for _ in range(self.random.randrange(4)):
            self.move()
        undo = []
        for victim in self.victims(status):
            time.sleep(self.random.choice([0, 0, 0.02, 0.1, 0.22, 0.3, 0.5]))
            undo.append(self.harm(victim))
        self.random.shuffle(undo)
        for step in undo:
            time.sleep(self.random.choice([0.05, 0.2, 0.3, 0.5, 1, 2.5]))
            step()

    def move(self):
        """Moves overlap often, and may be refused."""
        first = self.random.choice([0, 0, 1024, self.random.randrange(12000)])
        words = ["move", f"{first}-{first + self.random.randrange(4000)}",
                 "--to", self.random.choice(self.cluster.servers), "--no-wait",
                 *self.random.choice([[], [], ["--new-backups"], ["--copy-first"]]),
                 *self.random.choice([[], ["--max-rate", "2M"]])]
        print(*words, "->", self.cluster.admin(*words, check=False).returncode)

    def victims(self, status):
        candidates = sorted(servers_up(status)) + [status["coordinator"], self.cluster.etcd_leader()]
        return self.random.sample(candidates, self.random.choice([1, 2, 2]))

    def harm(self, victim):
        """Returns what undoes it."""
        kind = self.random.choice(["kill", "power_off", "pause", "cut", "cut"])
        if kind == "cut":
            self.faults.cut(self.cut_around(victim))
            return self.faults.heal
        getattr(self.faults, kind)(victim)
        return lambda: (self.faults.resume if kind == "pause" else self.faults.restart)(victim)

    def cut_around(self, victim):
        rest = [name for name in self.cluster.nodes if name != victim]
        some = self.random.sample(rest, self.random.choice([1, 3, len(rest)]))
        return self.random.choice([both_ways([victim], some), one_way([victim], some),
                                   one_way(some, [victim]),
                                   both_ways([victim, "far"], rest + ["near"])])


def test_soak(network):
    cluster = Cluster(network, servers=7, coordinators=3)
    ballast, load = Ballast(cluster, (0, 16383), count=1000), cluster.load("--hot-keys", 48)
    seed = int(os.environ.get("SOAK_SEED", 1))
    print("seed", seed)
    nemesis = Nemesis(cluster, seed)
    end = time.monotonic() + float(os.environ.get("SOAK_SECONDS", 15))
    while time.monotonic() < end:
        nemesis.round()
    cluster.wait_healthy()
    load.assert_promises_kept("--available-within-ms", 2000)
    ballast.assert_intact()
