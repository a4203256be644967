"""WAITAOF, at a server and through the proxy, which runs the client library's."""

import contextlib
import socket

import pytest

from harness import key_in, pause_together, wait_until

BOTH_WAYS = pytest.mark.parametrize("way", ["server", "proxy"])


def entrance(cluster, way):
    """The name of the process to which the writes to the first tablet go."""
    return cluster.add_proxy().name if way == "proxy" else cluster.tablet(0)["owner"]


def kill_all_and_recover(cluster):
    pause_together(cluster.servers)
    for server in cluster.servers:
        server.kill()
    for server in cluster.servers:
        server.start()
    wait_until(lambda: cluster.gimbal("recover").returncode == 0, "the recovery")
    cluster.wait_settled()


@BOTH_WAYS
def test_writes_that_were_waited_for_outlive_the_death_of_every_server(new_cluster, way):
    """Otherwise those of the last tenth of a second are only in memory."""
    cluster = new_cluster(servers=4)
    name = entrance(cluster, way)
    slots = range(0, 16384, 97) if way == "proxy" else range(0, 500, 7)
    keys = [key_in(slot, "counter") for slot in slots]
    for count in range(1, 4):
        connection = cluster.connect(name if way == "proxy" else cluster.tablet(0)["owner"])
        wait_until(lambda: connection.call("EXISTS", keys[0]) in (0, 1), "a map")
        *counts, disks = connection.pipeline(
            [("INCR", key) for key in keys] + [("WAITAOF", 1, 0, 0)])
        kill_all_and_recover(cluster)
        assert counts == [count] * len(keys) and disks[0] == 1
        assert cluster.client().pipeline([("GET", key) for key in keys]) == [str(count)] * len(keys)


@BOTH_WAYS
def test_it_follows_the_writes_through_a_move_and_a_crash(new_cluster, way):
    cluster = new_cluster(servers=7)
    connection = cluster.connect(entrance(cluster, way))
    assert [connection.call("SET", key_in(slot), "v") for slot in (0, 200)] == ["OK", "OK"]
    cluster.admin("move", "0-99", "--to", cluster.outsiders(cluster.tablet(0))[0], "--new-backups")
    cluster[cluster.tablet(0)["backups"][0]].kill()
    assert connection.call("WAITAOF", 1, 2, 0) == [1, 2]


@BOTH_WAYS
def test_a_timeout_gives_the_counts_and_later_requests_their_turn(new_cluster, way):
    cluster = new_cluster(servers=3)
    connection = cluster.connect(entrance(cluster, way))
    key = key_in(0)
    # No write has three replicas, and this outlasts the time of any other request.
    requests = [("SET", key, "v"), ("WAITAOF", 1, 3, 2500), ("GET", key), ("WAITAOF", 0, 0, 0)]
    assert connection.pipeline(requests) == ["OK", [1, 2], "v", [1, 2]]


@BOTH_WAYS
def test_a_client_that_hangs_up_is_not_waited_for(new_cluster, way):
    cluster = new_cluster(servers=3)
    connection = cluster.connect(entrance(cluster, way))
    connection.send("WAITAOF", 1, 3, 0)
    connection.socket.shutdown(socket.SHUT_WR)
    assert connection.read() == [1, 2]
    assert connection.socket.recv(1) == b""


@BOTH_WAYS
def test_bad_arguments_and_servers_without_disks_are_refused(new_cluster, way):
    cluster = new_cluster(servers=3, disks=False)
    connection = cluster.connect(entrance(cluster, way))
    assert connection.call("SET", key_in(0), "v") == "OK"
    for arguments, error in [((1, 0, 0), "--data-dir"), ((2, 0, 0), "between 0 and 1"),
                             ((0, -1, 0), "must be positive"), ((0, 0, -1), "is negative"),
                             ((0, 0, "x"), "not an integer"), ((0, 0), "wrong number")]:
        assert error in connection.call("WAITAOF", *arguments)
    assert connection.call("WAITAOF", 0, 1, 100) == [0, 0]


def test_the_proxy_does_not_call_a_write_saved_that_a_recovery_may_have_lost(new_cluster):
    cluster = new_cluster(servers=3)
    name = cluster.add_proxy().name
    # A recovery needs the disks to have each tablet, which takes a moment after the start.
    writes = [("SET", key_in(tablet["slots"][1]), "v") for tablet in cluster.status()["tablets"]]
    assert cluster.connect(name).pipeline([*writes, ("WAITAOF", 1, 2, 0)])[-1] == [1, 2]
    proxy = cluster.connect(name)
    assert proxy.call("SET", "k", "v") == "OK"
    kill_all_and_recover(cluster)
    assert proxy.call("WAITAOF", 1, 0, 0).code == "UNCERTAIN"
    assert proxy.pipeline([("SET", "k", "again"), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]


@contextlib.contextmanager
def hung_disks(cluster):
    with contextlib.ExitStack() as stack:
        for server in cluster.servers:
            stack.enter_context(server.thread_stopped("disk"))
        yield


@BOTH_WAYS
def test_it_waits_for_what_a_script_wrote_before_it_failed(new_cluster, way):
    cluster = new_cluster(servers=3)
    connection = cluster.connect(entrance(cluster, way))
    script = "redis.call('SET', KEYS[1], 'v') return redis.error_reply('ERR failed')"
    with hung_disks(cluster):
        assert connection.call("EVAL", script, 1, key_in(0)) == "APPLIED ERR failed"
        assert connection.call("WAITAOF", 1, 0, 200) == [0, 0]
    assert connection.call("WAITAOF", 1, 2, 0) == [1, 2]


def test_it_waits_for_a_flush_of_a_slot_that_has_moved_away(new_cluster):
    cluster = new_cluster(servers=5)
    giver, taker = cluster.tablet(0)["owner"], cluster.tablet(16383)["owner"]
    assert cluster.connect(taker).call("FLUSHALL") == "OK"
    cluster.admin("move", "0-9", "--to", taker)
    owner, connection = cluster.connect(taker), cluster.connect(giver)
    assert owner.pipeline([("SET", key_in(5), "v"), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]
    with hung_disks(cluster):
        assert connection.pipeline([("FLUSHALL",), ("WAITAOF", 1, 0, 200)]) == ["OK", [0, 0]]
    assert connection.call("WAITAOF", 1, 2, 0) == [1, 2]
    assert owner.call("GET", key_in(5)) is None


def test_the_proxy_waits_for_the_first_of_two_flushes(new_cluster):
    cluster = new_cluster(servers=3)
    name = cluster.add_proxy().name
    first, second = cluster.connect(name), cluster.connect(name)
    assert first.pipeline([("SET", "k", "v"), ("WAITAOF", 1, 2, 0)]) == ["OK", [1, 2]]
    with hung_disks(cluster):
        assert first.call("FLUSHALL") == "OK"
        assert second.pipeline([("FLUSHALL",), ("WAITAOF", 1, 0, 200)]) == ["OK", [0, 0]]
    assert second.call("WAITAOF", 1, 2, 0) == [1, 2]
