"""The power fails again and again around a slot that is too large for a server to hold twice."""

import contextlib
import itertools
import random
import resource
import shutil
import signal
import tempfile
import time
from functools import partial

import pytest

from harness import (Cluster, Error, key_in, members, pause_together, repeating, running,
                     tablet_at, wait_until)

SLOT, VALUE_BYTES = 10, 30_000


def with_large_slot(new_cluster, count, **shape):
    cluster = new_cluster(coordinator_flags=["--grace-ms", 1000], **shape)
    records = {key_in(SLOT, n): str(n).ljust(VALUE_BYTES, "v") for n in range(count)}
    client = cluster.client()
    assert set(client.pipeline([("SET", *record) for record in records.items()])) == {"OK"}
    owner = cluster.connect(cluster.tablet(SLOT)["owner"])
    assert owner.pipeline([("SET", key_in(SLOT), 1), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]
    return cluster, records


def cut_power(servers):
    pause_together(servers)
    for server in servers:
        server.kill()


def restore_power(cluster, servers):
    for server in servers:
        server.start()
    cluster.wait_admitted(servers)
    cluster.wait_for(lambda status: tablet_at(status, SLOT)["state"] == "unavailable", "the loss")


def recover_or_accept_the_loss(cluster):
    if cluster.gimbal("recover").returncode:
        cluster.admin("accept-loss", "0-16383", "--salvage", cluster.folder / "salvage")


def read(cluster, keys):
    owner = cluster.tablet(SLOT)["owner"]
    return cluster.client(owner).pipeline([("GET", key) for key in keys])


@pytest.mark.parametrize("servers", [3, 5], ids=["a blank disk", "a stranger"])
def test_the_last_disk_keeps_the_slot_when_the_owner_loses_its_own_too(new_cluster, servers):
    """A backup is blank, or stays away. The other must not give up its copy to make room."""
    cluster, records = with_large_slot(new_cluster, 6000, servers=servers)
    lost = members(cluster.tablet(SLOT))[2]
    back = [server for server in cluster.servers if servers == 3 or server.name != lost]
    cut_power(cluster.servers)
    cluster.wipe(lost)
    restore_power(cluster, back)
    time.sleep(2)
    order = ["recover"] if servers == 3 else [
        "accept-loss", "0-16383", "--salvage", cluster.folder / "first-salvage"]
    with running(cluster, *order, *cluster.admin_flags):
        def has_an_owner(status):
            tablet = tablet_at(status, SLOT)
            return tablet["state"] != "unavailable" and tablet["owner"] not in tablet["filling"]

        cluster.wait_for(has_an_owner, "a complete owner")
        time.sleep(0.3)
        owner = cluster.tablet(SLOT)["owner"]
        cut_power(back)
    cluster.wipe(owner)
    restore_power(cluster, back)
    time.sleep(2)
    recover_or_accept_the_loss(cluster)
    assert sum(map(str.__ne__, records.values(), map(str, read(cluster, records)))) == 0


def test_a_blank_backup_with_too_little_memory_does_not_hold_up_the_other(new_cluster):
    cluster, _ = with_large_slot(new_cluster, 6000, servers=3)
    blank = cluster[members(cluster.tablet(SLOT))[2]]
    cut_power(cluster.servers)
    cluster.wipe(blank.name)
    blank.command[blank.command.index("--memory") + 1] = "128M"
    restore_power(cluster, cluster.servers)
    time.sleep(2)
    with running(cluster, "recover", *cluster.admin_flags):
        cluster.wait_for(lambda status: tablet_at(status, SLOT)["state"] != "unavailable"
                         and tablet_at(status, SLOT)["filling"] == [blank.name], "two copies")


def test_recover_ends_if_a_third_copy_stands_still_on_failing_disks(new_cluster):
    cluster, records = with_large_slot(new_cluster, 3000, servers=3)
    blank = cluster[members(cluster.tablet(SLOT))[2]]
    cut_power(cluster.servers)
    cluster.wipe(blank.name)
    blank.command[blank.command.index("--memory") + 1] = "64M"
    restore_power(cluster, cluster.servers)
    wait_until(lambda: cluster.gimbal("recover", "--dry-run").returncode == 0, "the survey")
    for server in cluster.servers:
        resource.prlimit(server.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    wait_until(lambda: "all their disks are failing" in cluster.gimbal("recover").stderr, "the end")
    assert read(cluster, [key_in(SLOT, 7)]) == [records[key_in(SLOT, 7)]]


class Rewriters:
    """Rewrite and delete half of the keys, and know which values each may have after the cuts."""

    def __init__(self, cluster, records, seed):
        self.cluster, self.numbers = cluster, itertools.count()
        # For each key its writes in order, each as a value's start, and when it was acknowledged.
        self.writes = {key: [(value[:20], 0)] for key, value in records.items()}
        self.steps = [partial(self._write, list(records)[i::8], random.Random(seed + i), [])
                      for i in range(4)]

    def _write(self, keys, chance, clients):
        key, value = chance.choice(keys), f"w{next(self.numbers)}".ljust(VALUE_BYTES, "v")
        value = value if chance.random() < 0.95 else None
        self.writes[key].append((value and value[:20], None))
        try:
            if not clients:
                clients.append(self.cluster.client())
            reply = clients[0].call(*(("SET", key, value) if value else ("DEL", key)))
        except OSError:
            clients.clear()
            reply = Error("UNCERTAIN")
        if not isinstance(reply, Error):
            self.writes[key][-1] = value and value[:20], time.monotonic()
        elif reply.code != "UNCERTAIN":
            self.writes[key].pop()
        time.sleep(0.02 if isinstance(reply, Error) else 0.0005)

    def assert_only_lost_within(self, spans):
        for (key, writes), value in zip(self.writes.items(), read(self.cluster, self.writes)):
            sure = max(index for index, (_, at) in enumerate(writes)
                       if at is not None and not any(a < at < b for a, b in spans))
            assert value is None or len(value) == VALUE_BYTES, value
            assert (value and value[:20]) in [start for start, _ in writes[sure:]], (key, writes)
            writes[:] = [(value and value[:20], 0)]


@pytest.fixture
def unshared_disks():
    """A kind of cluster whose files are in memory, if there is room. Other tests can stall the disk
    for 2 s, and `gimbal recover` then rightly refuses what is on it."""
    memory = "/dev/shm" if shutil.disk_usage("/dev/shm").free > 8 << 30 else None
    with tempfile.TemporaryDirectory(dir=memory, ignore_cleanup_errors=True) as files:
        class Unshared(Cluster):
            def add_server(self):
                (self.folder / f"s{len(self.servers) + 1}").symlink_to(tempfile.mkdtemp(dir=files))
                return super().add_server()

        yield Unshared


# A second is what is promised, but only of disks and CPUs that keep up.
@pytest.mark.parametrize("lag", [5, pytest.param(1, marks=pytest.mark.exhaustive)])
def test_five_cuts_in_a_row_under_rewrites_lose_only_the_last_writes(
        unshared_disks, new_cluster, lag):
    cluster, records = with_large_slot(new_cluster, 3480, servers=3, memory="192M",
                                       kind=unshared_disks)
    chance, rewriters, spans = random.Random(11), Rewriters(cluster, records, seed=11), []

    def cut(disk_behind=None):
        with disk_behind.thread_stopped("disk") if disk_behind else contextlib.nullcontext():
            time.sleep(0.8 if disk_behind else 0)
            began = time.monotonic()
            for server in cluster.servers:
                server.signal(signal.SIGSTOP)
        for server in cluster.servers:
            server.kill()
        time.sleep(0.2)
        spans.append((began - lag, time.monotonic()))
        restore_power(cluster, chance.sample(cluster.servers, 3))
        time.sleep(chance.choice((0.5, 1.5)))

    def recovers():
        done = cluster.gimbal("recover")
        print(done.stderr, end="")
        return done.returncode == 0

    for _ in range(2):
        with repeating(*rewriters.steps):
            time.sleep(chance.uniform(2, 3))
            cut(chance.choice(cluster.servers))
            for _ in range(4):
                with running(cluster, "recover", *cluster.admin_flags):
                    time.sleep(chance.uniform(1.5, 5))
                    cut()
            wait_until(recovers, "the recovery")
            cluster.wait_settled()
        rewriters.assert_only_lost_within(spans)
