"""No single clock ends a key early, has a server give a stale read, or lets a write run twice."""

import contextlib
import time

import pytest

from harness import Connection, Error, NetworkedCluster, slot_of, wait_until
from harness.cluster import members, servers_up
from harness.false_clock import FalseClock
from harness.known import known_issue, promise
from harness.process import pause_together

MONTH = 31 * 24 * 3600
# Every shard's expirer goes round all the slots in this time.
ROUND_OF_EXPIRY = 4


def add_servers(cluster, count, clock=None):
    cluster.environment = clock.environment if clock else {}
    servers = [cluster.add_server() for _ in range(count)]
    cluster.environment = {}
    return servers


@pytest.fixture
def cluster(new_cluster):
    """It has no servers yet."""
    return new_cluster(servers=0, init=False, disks=False)


def key_owned_by(cluster, name):
    tablets = cluster.status()["tablets"]
    first, last = next(t["slots"] for t in tablets if t["owner"] == name)
    return next(key for key in map("k{}".format, range(10_000)) if first <= slot_of(key) <= last)


def test_one_wrong_wall_clock_raises_an_alarm_and_ends_no_key(cluster, tmp_path):
    clock = FalseClock(tmp_path, "wrong")
    add_servers(cluster, 1, clock)
    add_servers(cluster, 2)
    cluster.init()
    client, tag = cluster.client("s2"), "{%s}" % key_owned_by(cluster, "s1")
    assert client.call("SET", tag + "before", "alive", "EX", 3600) == "OK"

    clock.step(wall=MONTH)
    wait_until(lambda: "ALARM s1: its wall clock is" in cluster.gimbal("status").stdout,
               "the alarm")
    assert client.call("SET", tag + "brief", "alive", "PX", 500) == "OK"
    assert abs(int(cluster.connect("s1").call("TIME")[0]) - time.time()) < 60
    time.sleep(ROUND_OF_EXPIRY)
    assert client.call("GET", tag + "brief") is None

    clock.step(wall=-2 * MONTH)
    assert client.call("SET", tag + "during", "alive", "EX", 3600) == "OK"
    clock.step(wall=MONTH)
    assert client.call("MGET", tag + "before", tag + "during") == ["alive", "alive"]
    wait_until(lambda: "ALARM" not in cluster.gimbal("status").stdout, "the alarm to end")


def test_an_owner_that_was_frozen_with_its_clock_gives_no_stale_read(new_cluster, tmp_path):
    cluster = new_cluster(servers=0, init=False, disks=False, kind=NetworkedCluster)
    clock = FalseClock(tmp_path, "frozen")
    [owner] = add_servers(cluster, 1, clock)
    add_servers(cluster, 3)
    cluster.init()
    key, link = key_owned_by(cluster, "s1"), cluster.connect("s1")
    assert link.call("SET", key, "old") == "OK"
    # It learns the rate of the processor's counter.
    time.sleep(1)
    assert link.call("GET", key) == "old"

    paused_at = time.monotonic()
    owner.pause()
    # It is to hear no news when it wakes.
    cluster.faults.cut({(name, "s1") for name in cluster.nodes})
    wait_until(lambda: cluster.tablet(slot_of(key))["owner"] != "s1", "the failover")
    wait_until(lambda: cluster.call_all([("SET", key, "new")], first="s2") == ["OK"],
               "a later write")
    link.send("GET", key)
    clock.step(monotonic=paused_at - time.monotonic())
    owner.resume()
    assert isinstance(link.read(), Error)


def let_outcomes_be_forgotten(clock, client, key):
    """Takes the servers through 80 s, in steps that they do not take for one pause."""
    probe = "SETV", "{%s}probe" % key, "v", "ONCE", 1, 1
    version = client.call(*probe)
    assert isinstance(version, int)

    def is_forgotten():
        clock.step(monotonic=3, wall=3)
        time.sleep(0.2)
        repeat = client.call(*probe)
        return isinstance(repeat, int) and repeat != version
    wait_until(is_forgotten, "an outcome to be forgotten")


@pytest.fixture
def racing(cluster, tmp_path):
    """The clock of all the cluster's servers."""
    clock = FalseClock(tmp_path, "servers")
    add_servers(cluster, 3, clock)
    cluster.init()
    return clock


def test_a_dated_repeat_is_refused_however_late_it_comes(cluster, racing):
    client = cluster.connect(cluster.tablet(slot_of("n"))["owner"])
    write = "ONCE", 7, f"1@{int(time.time() * 1000)}", 0, "INCR", "n"
    assert client.call(*write) == client.call(*write) == 1
    let_outcomes_be_forgotten(racing, client, "n")
    refusal = client.call(*write)
    assert isinstance(refusal, Error) and refusal.code == "UNCERTAIN"
    assert client.call("ONCE", 7, "2@" + str(refusal).rsplit("@")[-1], 0, "INCR", "n") == 2


@pytest.fixture
def frozen_proxy(cluster, racing, tmp_path):
    """A connection to a proxy, and a context in which that is frozen with its clock.

    Meanwhile the outcomes of `k` are forgotten, and it gets an owner whose clock the proxy has
    never read. So no deadline stops a repeat.
    """
    clock = FalseClock(tmp_path, "proxy")
    cluster.environment = clock.environment
    proxy = cluster.add_proxy("--threads", 1, "--timeout-ms", 30_000)

    @contextlib.contextmanager
    def frozen():
        proxy.pause()
        paused_at = time.monotonic()
        yield
        [owner] = add_servers(cluster, 1, racing)
        cluster.wait_for(lambda status: status["healthy"] and owner.name in servers_up(status),
                         "repair")
        cluster.admin("move", slot_of("k"), "--to", owner.name)
        client = cluster.client(owner.name)
        assert client.call("SET", "k", "new") == "OK"
        let_outcomes_be_forgotten(racing, client, "k")
        clock.step(monotonic=paused_at - time.monotonic())
        proxy.resume()
        assert link.read().code == "UNCERTAIN"
        assert client.call("GET", "k") == "new"

    with Connection(proxy.port) as link:
        yield link, frozen


def test_a_callers_repeat_that_waited_at_a_frozen_proxy_is_not_run(frozen_proxy):
    (link, frozen), write = frozen_proxy, ("SETV", "k", "old", "ONCE", 7, 1)
    assert isinstance(link.call(*write), int)
    with frozen():
        link.send(*write)
    wait_until(lambda: isinstance(link.call("SETV", "k", "v", "ONCE", 7, 2), int),
               "a fresh name to run")
    assert link.call("INCR", "{k}n") == 1


def test_a_frozen_proxy_does_not_repeat_a_write_whose_reply_was_lost(cluster, frozen_proxy):
    link, frozen = frozen_proxy
    assert link.call("SET", "k", "before") == "OK"
    owner, backup, other = (cluster[name] for name in members(cluster.tablet(slot_of("k"))))
    other.pause()
    link.send("SET", "k", "old")
    reader = cluster.connect(backup.name)
    reader.call("READONLY")
    # The read waits once this backup has the write, or at the latest when its leases have ended.
    wait_until(lambda: reader.call("GET", "k") != "before", "the write to arrive")
    with frozen():
        owner.restart()
        other.resume()
        wait_until(lambda: reader.call("GET", "k") == "old", "the write to commit")


def test_a_machine_whose_clocks_all_leap_ends_no_key(cluster, tmp_path):
    clock = FalseClock(tmp_path, "leaping")
    add_servers(cluster, 1, clock)
    others = add_servers(cluster, 2)
    cluster.init()
    key, link = key_owned_by(cluster, "s1"), cluster.connect("s1")
    assert link.call("SET", key, "alive", "EX", 3600) == "OK"
    pause_together(others)
    clock.step(monotonic=7200, wall=7200)
    link.send("GET", key)
    time.sleep(0.1)
    for server in others:
        server.resume()
    assert link.read() is not None
    cluster.wait_settled()
    assert cluster.client().call("GET", key) == "alive"


@known_issue("journal/a-floor-under-forgotten-outcomes.md")
def test_a_callers_own_name_runs_after_every_clock_is_set_back(cluster, racing):
    let_outcomes_be_forgotten(racing, cluster.client(), "k")
    racing.step(wall=-3600)
    link = cluster.connect(cluster.tablet(slot_of("k"))["owner"])
    wait_until(lambda: int(link.call("TIME")[0]) < time.time() - 3000, "the servers to agree")
    with Connection(cluster.add_proxy().port) as proxy:
        reply = proxy.call("SETV", "k", "v", "ONCE", 7, 1)
    promise(isinstance(reply, int), f"it got {reply}")


@pytest.mark.exhaustive  # On a starved machine the window of about 2 s can pass unseen.
@known_issue("journal/a-floor-under-forgotten-outcomes.md")
def test_the_proxy_runs_a_callers_own_names_after_every_clock_steps_forward(cluster, racing):
    with Connection(cluster.add_proxy("--threads", 1).port) as proxy:
        wait_until(lambda: proxy.call("SET", "k", "v") == "OK", "a write")
        racing.step(wall=3600)
        for number in range(500):
            reply = proxy.call("SETV", "k", "v", "ONCE", 7, number)
            promise("too old to be run" not in str(reply), reply)
            time.sleep(0.01)
