"""A Gimbal cluster on pinned CPUs."""

import argparse
import contextlib
import dataclasses
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

from harness import GIMBAL, Cluster

from .cores import confined_to, cpus_flag
from .generator import as_events, shell

# For etcd, the coordinator and a proxy.
CONTROL_PORTS = 6
# For each server, those of a gateway and of a proxy beside it.
ENTRY_PORTS = 3


def budget_for(held_bytes):
    """A --memory with room for this much in keys and values, and for the garbage of overwrites."""
    return f"{int(held_bytes * 1.8 / 2**20) + 768}M"


def add_server(args, cores, cluster, *flags):
    cpus = cores.of_server(len(cluster.servers))
    with confined_to(cpus):
        return cluster.add_server(*cpus_flag(cpus[:args.threads]), *flags, *shlex.split(args.server_flags))


@contextlib.contextmanager
def gimbal_cluster(args, cores, folder, memory, flags_of=lambda name: [], before_init=None, servers=None,
                   kind=Cluster, gateways=False):
    """Yields a harness.Cluster that serves, with the balancer off."""
    port_count = args.servers * (2 * args.threads + 2 + ENTRY_PORTS) + CONTROL_PORTS
    cluster = kind(Path(tempfile.mkdtemp(prefix="cluster-", dir=folder)), args.threads, memory, not args.no_disk,
                   port_count)
    try:
        cluster.start(servers=0, init=False, gateways=gateways)
        for index in range(servers or args.servers):
            add_server(args, cores, cluster, *flags_of(f"s{index + 1}"))
        if before_init:
            before_init(cluster)
        cluster.init()
        yield cluster
    finally:
        cluster.stop()
        for process in cluster.processes:
            shutil.rmtree(cluster.folder / process.name, ignore_errors=True)


def gateways_of(servers):
    """For --servers of a plain client."""
    return ",".join(server.gateway_address for server in servers)


def owned_ranges(cluster: Cluster, server: str, keys: int, skipped_slots: int = 0) -> list[str]:
    """For `gimbal bench`: that many keys in each of the server's tablets. Other slots give other keys."""
    owned = [tablet["slots"] for tablet in cluster.status()["tablets"] if tablet["owner"] == server]
    return [word for first, last in owned for word in ("--range", f"{first + skipped_slots}-{last},keys={keys}")]


def _await(cluster, *condition):
    return shell(sys.executable, Path(__file__).with_name("await_cluster.py"), GIMBAL, cluster.at, *condition)


def await_command(cluster, *gone):
    """A shell command that waits until these servers are replaced or, with none, all is settled."""
    return _await(cluster, "serves_without" if gone else "settled", *gone)


def await_records_command(cluster, server, count):
    return _await(cluster, "holds_records", server, count)


def with_disks(args, disks):
    """The same flags, but for --no-disk."""
    return argparse.Namespace(**{**vars(args), "no_disk": not disks})


@dataclasses.dataclass
class Shuttle:
    """A range of slots that can go back and forth between two servers, neither keeping a copy."""

    cluster: Cluster
    first: int
    last: int
    source: str
    target: str

    @classmethod
    def find(cls, cluster, targets=None):
        """The longest run of one owner's tablets of which some other server holds nothing."""
        found = []
        tablets = cluster.status()["tablets"]
        for target in targets or [server.name for server in cluster.servers]:
            run = None
            for tablet in tablets:
                if target not in cluster.outsiders(tablet):
                    run = None
                elif run and run.source == tablet["owner"]:
                    run.last = tablet["slots"][1]
                else:
                    found.append(run := cls(cluster, *tablet["slots"], tablet["owner"], target))
        return max(found, key=lambda run: run.last - run.first)

    @property
    def slots(self):
        return f"{self.first}-{self.last}"

    def rehearse(self):
        """There and back, so that it is cut into the tablets that it will have from now on."""
        for server in (self.target, self.source):
            self.cluster.admin("move", self.slots, "--to", server)

    def event_flags(self, *flags):
        """For `gimbal bench`: move there, move back."""
        log = shell(self.cluster.folder / "moves.log")
        return as_events(
            shell(GIMBAL, "move", self.slots, "--to", server, *self.cluster.admin_flags, "--json", *flags)
            + f" 2>>{log}" for server in (self.target, self.source))
