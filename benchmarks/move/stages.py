"""Running clusters in which some slots go back and forth between two servers."""

import contextlib
import json
import shlex
import subprocess
import time
import urllib.request

from harness import GIMBAL, SLOTS, Cluster, SecureCluster

from ..rig import redis
from ..rig.await_cluster import serves_without, settled
from ..rig.gimbal import budget_for, gimbal_cluster, with_disks
from .cells import EVEN, SKEWED

POLL_SECONDS = 0.01
PATIENCE_SECONDS = 900
# The most of all the records that one of six servers holds, with room to spare.
HELD_SHARE = 0.75


def other_layout(layout):
    return EVEN if layout == SKEWED else SKEWED


def slot_count(tablets):
    return sum(last - first + 1 for first, last in (tablet["slots"] for tablet in tablets))


def ranges_of(tablets):
    """Neighbours are joined, so that the ranges stay the same when a move cuts the tablets."""
    ranges = []
    for first, last in sorted(tablet["slots"] for tablet in tablets):
        if ranges and ranges[-1][1] == first - 1:
            first = ranges.pop()[0]
        ranges.append((first, last))
    return ranges


def as_text(ranges):
    return [f"{first}-{last}" for first, last in ranges]


class GimbalStage:
    """It needs only the coordinators' address, and begins with an even layout. `processes` are those on this machine."""

    def __init__(self, args, admin_flags, client_flags, processes=()):
        self.admin_flags, self.client_flags = admin_flags, client_flags
        self.move_flags = shlex.split(args.move_flags)
        self.processes = {process.name: process for process in processes}
        status = self._admin("status")
        self.servers = [server["name"] for server in status["servers"] if server["state"] == "up"]
        self.address = next(server["address"] for server in status["servers"] if server["state"] == "up")
        self.coordinator = admin_flags[1].split(",")[0] if len(admin_flags) == 2 else None
        self.owners = {SKEWED: self.servers[0], EVEN: self.servers[-1]}
        self.layout = EVEN

        owned = [tablet for tablet in status["tablets"] if tablet["owner"] == self.owners[EVEN]]
        free = [tablet for tablet in owned if self.owners[SKEWED] not in tablet["backups"]]
        # From both ends, so that they come from all of the server's shards.
        low, high = [], []
        for chosen, end in ((low, 0), (high, -1)):
            while free and slot_count(chosen) + slot_count([free[end]]) / 2 < slot_count(owned) / 4:
                chosen.append(free.pop(end))
        self.pieces = ranges_of(low + high)
        self.moving, self.hot = as_text(self.pieces), as_text(ranges_of(owned))

    def _command(self, *words):
        return list(map(str, [GIMBAL, *words, *self.admin_flags, "--json"]))

    def _admin(self, *words):
        return json.loads(subprocess.run(self._command(*words), check=True, stdout=subprocess.PIPE).stdout)

    def _status(self):
        """Starting a process for each look would blur the end of a short move, so that is only for TLS and tokens."""
        if not self.coordinator:
            return self._admin("status")
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{self.coordinator}/v1/status") as response:
            return json.load(response)

    def _await(self, condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not condition(self._status()):
            if time.monotonic() > deadline:
                raise SystemExit(f"the cluster had not settled after {PATIENCE_SECONDS} s")
            time.sleep(POLL_SECONDS)

    def _tablets(self, status):
        return [tablet for tablet in status["tablets"]
                if any(first <= tablet["slots"][0] <= last for first, last in self.pieces)]

    @property
    def source(self):
        return self.owners[self.layout]

    @property
    def target(self):
        return self.owners[other_layout(self.layout)]

    def moving_bytes(self):
        tablets = self._tablets(self._status())
        if any(self.target in tablet["backups"] for tablet in tablets):
            raise SystemExit(f"{self.target} already has a copy of what is to move there")
        return sum(tablet["bytes"] for tablet in tablets)

    def move(self, ways=(), on_complete=lambda: None):
        """Calls `on_complete` once the target owns three complete copies, and returns once the source has freed its own."""
        flags = [*(f"--{way}" for way in ways), *self.move_flags]
        commands = [subprocess.Popen(self._command("move", slots, "--to", self.target, *flags), text=True,
                                     stdout=subprocess.PIPE, stderr=subprocess.PIPE) for slots in self.moving]
        self._await(lambda status: any(command.poll() for command in commands) or all(
            tablet["owner"] == self.target and tablet["state"] == "ok" for tablet in self._tablets(status)))
        on_complete()
        outputs = [command.communicate() for command in commands]
        for command, (_, errors) in zip(commands, outputs):
            if command.returncode != 0:
                raise SystemExit(f"a move failed: {errors[-300:]}")
        self.layout = other_layout(self.layout)
        return [json.loads(output) for output, _ in outputs]

    def lose_server(self, on_failover):
        """Kills one that is neither source nor target. Returns the bytes that it held, once they are replaced."""
        victim = self.servers[len(self.servers) // 2]
        lost = sum(tablet["bytes"] for tablet in self._status()["tablets"]
                   if victim in (tablet["owner"], *tablet["backups"]))
        self.processes[victim].kill()
        self._await(lambda status: serves_without(status, victim))
        on_failover()
        self._await(settled)
        return lost

    def cpu_seconds(self):
        return {name: process.cpu_seconds() for name, process in self.processes.items() if process.running()}


class RedisStage:
    """Half of the first primary's slots go to the second, by `redis-cli --cluster reshard`."""

    client_flags = ()
    source = target = None

    def __init__(self, primaries, records):
        self.primaries, self.address, self.layout = primaries, primaries[0].address, EVEN
        self.count = SLOTS // len(primaries) // 2
        self.moving, self.hot = [f"0-{self.count - 1}"], [f"0-{2 * self.count - 1}"]
        self.moving_bytes = lambda: records.bytes * self.count / SLOTS

    def move(self, ways=(), on_complete=lambda: None):
        there, back = redis.reshard_commands(self.primaries, self.count)
        subprocess.run(there if self.layout == EVEN else back, shell=True, check=True)
        on_complete()
        subprocess.run(redis.agreement_command(self.primaries), shell=True, check=True)
        self.layout = other_layout(self.layout)
        return [{"way": "reshard"}]

    def cpu_seconds(self):
        return {}


@contextlib.contextmanager
def empty_stage(args, cores, folder, records, disk):
    if args.at:
        stage = GimbalStage(args, ["--at", args.at, *shlex.split(args.admin_flags)], ())
        yield stage
        if stage.layout != EVEN:
            stage.move()
    elif args.system == "redis":
        with redis.redis_cluster(args, cores, folder) as primaries:
            yield RedisStage(primaries, records)
    else:
        memory = args.memory or budget_for(records.bytes * min(1, HELD_SHARE * 6 / args.servers) + records.count * 40)
        kind = SecureCluster if args.secure else Cluster
        with gimbal_cluster(with_disks(args, disk), cores, folder, memory, kind=kind) as cluster:
            yield GimbalStage(args, cluster.admin_flags, cluster.client_flags, cluster.servers)
