"""A standby's slots have only states that existed, and a switch loses nothing."""

import contextlib
import itertools
import os
import random
import re
import signal
import subprocess
import time

import pytest
from harness import GIMBAL, Client, Error, key_in, repeating, servers_up, wait_until
from harness.feed import change_at_random, contents_of
from harness.manual import section
from harness.standby import Follower, lag_of


def test_the_example_of_the_manual(new_cluster, tmp_path):
    east, west = (new_cluster(servers=3, disks=False, gateways=True) for _ in range(2))
    page = section("data.md", "A standby region")
    script = re.search(r"```sh\n(.*?)```", page, re.S)[1]
    script = script.replace("EAST:7000", east["s1"].address)
    script = script.replace("WEST:7000", west["s1"].address)
    ours, theirs = east.connect_gateway("s1"), west.connect_gateway("s1")
    assert ours.call("MSET", "a", 1, "b", 2) == "OK"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True,
                   env={**os.environ, "PATH": f"{GIMBAL.parent}:{os.environ['PATH']}"})
    assert ours.call("SET", "a", 3).code == "READONLY"
    assert theirs.call("INCR", "a") == 2 and theirs.call("MGET", "a", "b") == ["2", "2"]
    assert ours.call("MGET", "a", "b") == ["1", "2"]
    for number, region in enumerate((east, west)):
        saved = region.run("backup", tmp_path / str(number), "--servers", region["s1"].address)
        assert saved.returncode == 0 and " 2 records" in saved.stdout


def test_a_standby_scans_past_what_has_expired_and_refuses_a_flush(new_cluster):
    east, west = (new_cluster(servers=3, disks=False, gateways=True) for _ in range(2))
    ours, theirs = east.connect_gateway("s1"), west.connect_gateway("s1")
    ours.call("SET", "lasting", 1)
    follower = Follower(east, west).start()
    follower.wait_ready()
    ours.call("SET", "brief", 1, "PX", 2000)
    # Only the source deletes, and it is a standby from now on.
    follower.switch()
    wait_until(lambda: ours.call("GET", "brief") is None, "the key to expire")
    cursor, keys = ours.call("SCAN", 0)
    while cursor != "0":
        cursor, more = ours.call("SCAN", cursor)
        keys += more
    assert keys == ["lasting"]
    assert "is a standby" in ours.call("FLUSHALL")
    assert ours.call("GET", "lasting") == theirs.call("GET", "lasting") == "1"


def test_a_switch_needs_neither_seed(new_cluster):
    east, west = (new_cluster(servers=4, disks=False) for _ in range(2))
    follower = Follower(east, west, seeds=1).start()
    follower.wait_ready()
    for region in east, west:
        region["s1"].kill()
        region.wait_for(lambda status: "s1" not in servers_up(status), "the crash to be noticed")
        region.wait_settled()
    assert Client(east["s2"].port).call("SET", "k", "last") == "OK"
    follower.switch()
    assert Client(west["s2"].port).call("GET", "k") == "last"


def test_a_standby_has_every_kind_of_value_and_switches_both_ways(new_cluster):
    east, west = (new_cluster(servers=3, threads=2, disks=False) for _ in range(2))
    ours, theirs, draw = east.client(), west.client(), random.Random(1)
    keys = [key_in(7, kind + number) for kind in "hzslb" for number in "01"]
    keys += [key_in(8, name) for name in ("long", "hash", "a", "b")]
    ours.call("SET", keys[-4], "x" * 2**20)
    ours.call("HSET", keys[-3], "n" * 70_000, 1)
    for key in keys[-2:]:
        ours.call("SADD", key, *(f"{key}{i}" for i in range(2000)))

    def change_and_compare(source, standby):
        for _ in range(200):
            change_at_random(source, draw)
        a, b, spare = *keys[-2:], key_in(8, "spare")
        source.call("TRANSACT", a, 0,
                    3, "RENAME", a, spare, 3, "RENAME", b, a, 3, "RENAME", spare, b)
        wait_until(lambda: all(readable(standby, key) == contents_of(source, key) for key in keys),
                   "fields to stop expiring, and the standby to be equal")

    def readable(client, key):
        with contextlib.suppress(TypeError, ValueError):  # It got TRYAGAIN.
            return contents_of(client, key)

    theirs.call("SET", "stray", 1)
    assert Follower(east, west).start().wait() == 1
    follower = Follower(east, west, "--overwrite").start()
    change_and_compare(ours, theirs)
    follower.wait_ready()
    assert theirs.call("GET", "stray") is None and theirs.call("SET", "k", 1).code == "READONLY"
    assert west.status()["standby"] and not east.status()["standby"]
    wait_until(lambda: lag_of(west) < 60, "the lag to be a metric")
    assert follower.kill(signal.SIGTERM) == -signal.SIGTERM
    assert Follower(west, east, "--overwrite").start().wait() == 1

    east.admin("move", "0-99", "--to", east.tablet(0)["backups"][0])
    before = ours.call("SETV", key_in(9), "east")
    follower = Follower(east, west).start()
    change_and_compare(ours, theirs)
    follower.switch()
    assert "Trying again" not in follower.log()
    assert set(re.findall(r"(\d+) slots taken whole", follower.log())) == {"0"}
    assert ours.call("SET", "k", 1).code == "READONLY"
    copied, after = theirs.call("GETV", key_in(9))[1], theirs.call("SETV", key_in(9), "west")
    assert before < copied < after
    assert Follower(east, west, "--overwrite").start().wait() == 1

    follower = Follower(west, east).start()
    change_and_compare(theirs, ours)
    follower.wait_ready()
    wait_until(lambda: lag_of(east) < 60, "the lag to be told")
    promoted = east.run("promote", "--servers", east["s1"].address)
    assert promoted.returncode == 0 and re.search(r"last \d+ s may be lost", promoted.stdout)
    assert follower.wait() == 1
    assert ours.call("GET", key_in(9)) == "west" and ours.call("SETV", key_in(9), "east") > after


class History:
    """Each write adds its number to a slot's list, and sets a key to it. So a slot's states are the
    beginnings of its final list."""

    SLOTS = range(0, 200, 25)

    def __init__(self):
        self.fates, self.seen, self._numbers, self._clients = {}, set(), itertools.count(), {}

    def _call(self, server, purpose, commands):
        try:
            if (server, purpose) not in self._clients:
                self._clients[server, purpose] = Client(server.port)
            return self._clients[server, purpose].pipeline(commands)
        except OSError:
            if client := self._clients.pop((server, purpose), None):
                client.close()
            return [Error("UNCERTAIN")] * len(commands)
        finally:
            time.sleep(0.002)

    def write(self, server, copies=1):
        numbers = {slot: next(self._numbers) for slot in self.SLOTS}
        replies = self._call(server, "writes", [
            ("TRANSACT", key_in(slot), 0, 3, "SET", key_in(slot), number,
             2 + copies, "RPUSH", key_in(slot, "log"), *[number] * copies)
            for slot, number in numbers.items()])
        for number, reply in zip(numbers.values(), replies):
            self.fates[number] = (reply.code if isinstance(reply, Error) else "done", copies)

    def read(self, server):
        replies = self._call(server, "reads", [
            ("TRANSACT", key_in(slot), 0, 2, "GET", key_in(slot), 2, "LLEN", key_in(slot, "log"))
            for slot in self.SLOTS])
        self.seen |= {(slot, *reply) for slot, reply in zip(self.SLOTS, replies)
                      if not isinstance(reply, Error)}

    def go_on(self):
        goal = len(self.fates) + 200
        wait_until(lambda: len(self.fates) > goal, "more writes")

    def check(self, client):
        for each in self._clients.values():
            each.close()
        states, stored = set(), {}
        for slot in self.SLOTS:
            states.add((slot, None, length := 0))
            for number, run in itertools.groupby(client.call("LRANGE", key_in(slot, "log"), 0, -1)):
                assert int(number) not in stored
                stored[int(number)] = len(list(run))
                states.add((slot, number, length := length + stored[int(number)]))
        assert self.seen - states == set()
        assert {n for n, (fate, _) in self.fates.items() if fate == "done"} - set(stored) == set()
        assert {self.fates[n][0] for n in stored} <= {"done", "UNCERTAIN"}
        assert all(self.fates[n][1] == copies for n, copies in stored.items())


def move_and_crash(cluster, history):
    """The server that crashes has just become the owner, and is not s1."""
    victim = next(name for name in cluster.outsiders(cluster.tablet(100)) + ["s2"] if name != "s1")
    cluster.admin("move", "0-199", "--to", victim)
    history.go_on()
    cluster[victim].kill()
    cluster.wait_for(lambda status: victim not in servers_up(status), "the crash to be noticed")
    cluster.wait_settled()
    return victim


@pytest.mark.sanitized
def test_a_history_through_moves_crashes_restarts_and_a_switch(new_cluster):
    east, west = (new_cluster(servers=4, disks=False) for _ in range(2))
    history, follower = History(), Follower(east, west)
    # A list of 2,000 is installed in several steps.
    history.write(east["s1"], copies=2000)
    with repeating(lambda: history.write(east["s1"]), lambda: history.read(west["s1"])):
        follower.start().wait_ready()
        move_and_crash(east, history)
        follower.kill()
        history.go_on()
        follower.start()
        move_and_crash(west, history)
        follower.switch()
        history.go_on()
    assert any(fate == "READONLY" for fate, _ in history.fates.values())
    assert len(history.seen) > 2 * len(History.SLOTS) and re.search(r"lag \d", follower.log())
    history.check(west.client())


@pytest.mark.parametrize("dark", [["east"], ["west"], ["east", "west"]], ids="-and-".join)
def test_a_follower_that_starts_in_a_power_cut_waits_and_goes_on(new_cluster, dark):
    regions = {name: new_cluster(servers=3) for name in ("east", "west")}
    east, west = regions.values()
    east.wait_saved()
    west.wait_saved()
    follower = Follower(east, west)
    follower.start()
    follower.wait_ready()
    follower.kill()
    for region in map(regions.get, dark):
        for server in region.servers:
            server.pause()
        for server in region.servers:
            server.kill()

    follower.start()
    wait_until(lambda: "Trying again" in follower.log() or not follower.running(), "a first try")
    assert follower.running(), follower.log()
    for region in map(regions.get, dark):
        for server in region.servers:
            server.start()
        wait_until(lambda: region.run("recover", *region.admin_flags).returncode == 0, "a recovery")
    follower.wait_ready()
    assert east.client().call("SET", "k", "later") == "OK"
    follower.switch()
    assert west.client().call("GET", "k") == "later"


def test_a_first_follower_does_not_wait_for_its_source(new_cluster):
    east, west = (new_cluster(servers=3, disks=False) for _ in range(2))
    for server in east.servers:
        server.kill()
    follower = Follower(east, west)
    follower.start()
    assert follower.wait() == 1, follower.log()
