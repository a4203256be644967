"""Random faults and moves: `./dev soak`."""

import os
import random
import time

import pytest

from harness import Ballast, both_ways, one_way, servers_up


class Nemesis:
    """Never does more at once than the promises cover."""

    def __init__(self, cluster, seed):
        self.cluster, self.faults, self.random = cluster, cluster.faults, random.Random(seed)

    def round(self):
        """Up to three moves, one or two faults, their undoing, and time to repair."""
        self.cluster.wait_admitted()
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
                 "--to", self.random.choice(self.cluster.server_names), "--no-wait",
                 *self.random.choice([[], [], ["--new-backups"], ["--copy-first"]]),
                 *self.random.choice([[], ["--max-rate", "2M"]])]
        print(*words, "->", self.cluster.gimbal(*words).returncode)

    def victims(self, status):
        candidates = sorted(servers_up(status)) + [status["coordinator"], self.cluster.etcd_leader()]
        return self.random.sample(candidates, self.random.choice([1, 2, 2]))

    def harm(self, victim):
        """Returns what undoes it."""
        kind = self.random.choice(["kill", "power_off", "terminate", "pause", "cut", "cut"])
        if kind == "cut":
            self.faults.cut(self.cut_around(victim))
            return self.faults.heal
        getattr(self.faults, kind)(victim)
        return lambda: (self.faults.resume if kind == "pause" else self.restart)(victim)

    def restart(self, victim):
        if victim in self.cluster.server_names and self.random.random() < 0.5:
            self.cluster.swap_disk(victim)
        self.faults.restart(victim)

    def cut_around(self, victim):
        rest = [name for name in self.cluster.nodes if name != victim]
        some = self.random.sample(rest, self.random.choice([1, 3, len(rest)]))
        return self.random.choice([both_ways([victim], some), one_way([victim], some),
                                   one_way(some, [victim]),
                                   both_ways([victim, "far"], rest + ["near"])])


class Storm(Nemesis):
    """Pauses and cuts without limit, on top of two crashes, moves and the balancer. Service may
    stop, but no copy beyond those two is destroyed, so everything must come back."""

    def round(self):
        self.cluster.wait_admitted()
        self.cluster.wait_healthy()
        self.cluster.gimbal("balancer", self.random.choice(["on", "off"]))
        for _ in range(3):
            self.move()
        crashes = self.random.sample(self.cluster.server_names, 2) + self.cluster.coordinator_names
        paused = set()
        for _ in range(40):
            time.sleep(self.random.choice([0, 0.01, 0.05, 0.2, 0.25, 0.45]))
            victim, dice = self.random.choice(self.cluster.nodes), self.random.random()
            if victim in paused or (paused and dice < 0.2):
                victim = victim if victim in paused else min(paused)
                paused.remove(victim)
                self.faults.resume(victim)
            elif dice < 0.35:
                paused.add(victim)
                self.faults.pause(victim)
            elif dice < 0.6:
                self.faults.cut(self.cut_around(victim))
            elif dice < 0.8 or victim not in crashes:
                self.faults.heal()
            else:
                crashes.remove(victim)
                self.faults.kill(victim)
                self.restart(victim)
        self.faults.heal()
        self.faults.resume(*paused)
        self.cluster.gimbal("balancer", "off")


@pytest.mark.parametrize("kind, flags", [(Nemesis, ["--available-within-ms", 2000]),
                                         (Storm, ["--allow-clusterdown"])], ids=["faults", "storm"])
def test_soak(new_cluster, kind, flags):
    cluster = new_cluster(servers=7, coordinators=3)
    ballast, load = Ballast(cluster, (0, 16383), count=1000), cluster.load("--hot-keys", 48)
    seed = int(os.environ.get("SOAK_SEED", 1))
    print("seed", seed)
    nemesis = kind(cluster, seed)
    end = time.monotonic() + float(os.environ.get("SOAK_SECONDS", 15))
    while time.monotonic() < end:
        nemesis.round()
    cluster.wait_healthy()
    load.assert_promises_kept(*flags)
    ballast.assert_intact()
