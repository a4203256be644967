"""SCAN, FLUSHALL, DBSIZE, SLOWLOG, and expiry in the background."""

import time

import pytest

from harness import Connection, key_in, load, wait_until

SLOTS = (10, 109)


@pytest.fixture
def cluster(new_cluster):
    return new_cluster()


@pytest.fixture
def filling(cluster):
    """A connection to the target of a move that has some seconds to go, and the moving records."""
    records = load(cluster.client(), SLOTS, 10_000)
    target = cluster.outsiders(cluster.tablet(SLOTS[0]))[0]
    cluster.admin("move", "10-109", "--to", target, "--max-rate", "500K", "--no-wait", "--ownership-first")
    connection = cluster.connect(target)
    wait_until(lambda: connection.call("EXISTS", next(iter(records))) == 1, "the handover")
    assert target in cluster.tablet(SLOTS[0])["filling"]
    return connection, records


@pytest.mark.sanitized
def test_scan_misses_nothing_in_slots_that_are_filling(filling):
    connection, records = filling
    deleted = list(records)[-50:]
    assert connection.pipeline([("DEL", key) for key in deleted]) == [1] * len(deleted)
    assert sorted(connection.scan()) == sorted(records.keys() - deleted)


def test_info_counts_the_keys_that_expire(cluster):
    owner = cluster.connect(cluster.tablet(SLOTS[0])["owner"])
    tag = "{" + key_in(SLOTS[0]) + "}"
    owner.pipeline([("SET", tag + "a", 1, "EX", 1000), ("SET", tag + "b", 1, "EX", 1000), ("SET", tag + "c", 1)])
    assert "keys=3,expires=2," in owner.call("INFO", "keyspace")
    owner.call("PERSIST", tag + "a")
    assert "keys=3,expires=1," in owner.call("INFO", "keyspace")


def test_info_counts_the_keys_that_have_not_arrived(cluster):
    keys = [key_in(10, i) for i in range(2000)]
    cluster.client().pipeline([("SET", key, "v" * 1000, "EX", 9999) for key in keys])
    target = cluster.outsiders(cluster.tablet(10))[0]
    # At this rate it would take half an hour.
    cluster.admin("move", "10", "--to", target, "--max-rate", "1K", "--no-wait", "--ownership-first")
    connection = cluster.connect(target)
    wait_until(lambda: "keys=2000,expires=2000," in connection.call("INFO", "keyspace"), "the whole count")
    assert cluster.client().pipeline([("DEL", key) for key in keys[:10]]) == [1] * 10
    wait_until(lambda: "keys=1990,expires=1990," in connection.call("INFO", "keyspace"), "the count to follow")
    assert target in cluster.tablet(10)["filling"]


def test_dbsize_is_right_or_refused_in_slots_that_are_filling(new_cluster):
    cluster = new_cluster()
    records, proxy = load(cluster.client(), (10, 10), 10_000), Connection(cluster.add_proxy().port)
    target = cluster.outsiders(cluster.tablet(10))[0]
    cluster.admin("move", "10", "--to", target, "--max-rate", "10K", "--no-wait", "--ownership-first")
    connection = cluster.connect(target)
    wait_until(lambda: connection.call("EXISTS", next(iter(records))) == 1, "the handover")
    assert connection.call("DBSIZE") == "TRYAGAIN 50 a slot is still being copied to this node"
    with proxy:
        assert proxy.call("DBSIZE") == len(records)


def test_flushall_does_not_claim_keys_that_have_not_arrived(cluster, filling):
    connection, _ = filling
    wait_until(lambda: connection.call("FLUSHALL") == "OK", "the flush")
    cluster.assert_copies_identical(*SLOTS)
    assert connection.call("DBSIZE") == 0


def flush_unless_out_of_time(node):
    """None if its 1.4 s have run out: between two rounds, or before the last one had committed."""
    began, reply = time.monotonic(), node.call("FLUSHALL")
    is_late = reply.startswith("UNCERTAIN only some keys") and time.monotonic() - began >= 1.4
    return None if is_late or "in the time that a request may take" in reply else reply


# Under TSan it takes forty times as long, which is about all the time that a request has.
@pytest.mark.parametrize("tries", [1, pytest.param(5, marks=pytest.mark.sanitized)])
def test_flushall_deletes_every_copy_and_versions_go_on_rising(cluster, tries):
    client = cluster.client()
    records = load(client, (0, 16383), 20_000) | load(client, (7, 7), 10_000)
    version = client.call("SETV", key_in(7), "v", "ONCE", 1, 1)
    nodes = [cluster.connect(server.name) for server in cluster.servers]
    assert sum(node.call("DBSIZE") for node in nodes) == len(records) + 1

    for node in nodes:
        assert next(filter(None, (flush_unless_out_of_time(node) for _ in range(tries))), None) == "OK"
    cluster.wait_for(lambda status: not any(s["records"] for s in status["servers"]), "no records")
    assert client.call("SETV", key_in(7), "v", "ONCE", 1, 1) == version
    assert client.call("SETV", key_in(7), "v", "NX") > version


def test_a_large_flush_is_answered_in_time_and_repeating_it_ends_it(new_cluster):
    cluster = new_cluster(servers=3)
    cluster.admin("move", "0-16383", "--to", "s1")
    cluster.load_small_records(1_500_000)
    connection = cluster.connect("s1")

    def flush():
        began, reply = time.monotonic(), connection.call("FLUSHALL")
        assert time.monotonic() - began < 2
        assert reply == "OK" or reply.code == "UNCERTAIN"
        return reply == "OK"

    wait_until(flush, "the flush to end")
    assert connection.call("DBSIZE") == 0


def test_the_balancer_waits_for_a_scan(new_cluster):
    cluster = new_cluster(servers=3)
    records = load(cluster.client(), (0, 16383), 2000)
    # The client does not know of the new server, so it would miss whatever that was given.
    nodes = [cluster.connect(server.name) for server in cluster.servers]
    cluster.add_server()
    cluster.admin("balancer", "on")
    found = []
    for node in nodes:
        cursor = None
        while cursor != "0":
            cursor, keys = node.call("SCAN", cursor or 0, "COUNT", 10)
            found += keys
            time.sleep(0.04)
    assert sorted(found) == sorted(records)


@pytest.mark.sanitized
def test_a_backups_address_owns_nothing_and_serves_on_after_a_failover(new_cluster):
    cluster = new_cluster(threads=2)
    key, owner = key_in(0), cluster.tablet(0)["owner"]
    records = load(cluster.client(), (0, 16383), 100)
    cluster.client().call("SET", key, "v")
    _, _, primary, *replicas = cluster.connect(owner).call("CLUSTER", "SLOTS")[0]
    with Connection(replicas[0][1]) as first, Connection(replicas[1][1]) as second:
        first.socket.sendall(b"P")  # Too little to tell a client from a peer.
        assert second.call("CLUSTER", "MYID") == replicas[1][2]
        first.socket.sendall(b"ING\r\n")
        assert first.read() == "PONG"
        for backup in first, second:
            assert backup.call("GET", key) == f"MOVED 0 127.0.0.1:{primary[1]}"
            assert backup.pipeline([["SCAN", 0], ["DBSIZE"], ["FLUSHALL"]]) == [["0", []], 0, "OK"]
            assert backup.pipeline([["READONLY"], ["GET", key]]) == ["OK", "v"]
            assert backup.call("SCAN", 0).code == backup.call("DBSIZE").code == "ERR"
        assert sum(cluster.connect(server.name).call("DBSIZE") for server in cluster.servers) == len(records) + 1

        cluster[owner].kill()
        cluster.wait_for(lambda status: status["tablets"][0]["owner"] != owner, "a failover")
        wait_until(lambda: first.call("GET", key) == second.call("GET", key) == "v", "reads at both")


def test_expired_keys_give_their_memory_back_without_being_read(cluster):
    def used():
        return sum(server["memory_used"] for server in cluster.status()["servers"])

    client, empty = cluster.client(), used()
    keys = load(client, (0, 999), 20_000, value_bytes=1000)
    wait_until(lambda: used() > empty + 60e6, "the records to be counted")
    assert set(client.pipeline([("PEXPIRE", key, 500) for key in keys])) == {1}
    wait_until(lambda: used() < empty + 6e6, "the memory to come back")


def test_they_keep_their_place_in_a_pipeline(cluster):
    connection, key = cluster.connect(cluster.tablet(0)["owner"]), key_in(0)
    replies = connection.pipeline([
        ("SET", key, 1), ("SCAN", 0), ("INCR", key), ("FLUSHALL",), ("INCR", key), ("DBSIZE",),
        ("WAIT", 2, 0), ("PING",)])
    assert replies[1][1] == [key]
    assert replies[2:] == [2, "OK", 1, 1, 2, "PONG"]


def test_slowlog_shows_a_write_that_waited(cluster):
    tablet = cluster.tablet(5)
    connection, backup = cluster.connect(tablet["owner"]), cluster[tablet["backups"][0]]
    connection.call("CLIENT", "SETNAME", "bidder")
    backup.pause()
    connection.send("SET", key_in(5), "v")
    time.sleep(0.15)
    backup.resume()
    connection.read()

    [(_, _, microseconds, request, address, name)] = connection.call("SLOWLOG", "GET")
    assert address == "%s:%d" % connection.socket.getsockname()
    assert (request, name) == (["set", key_in(5), "(slot 5)"], "bidder") and microseconds >= 10_000
    assert connection.pipeline([("SLOWLOG", "RESET"), ("SLOWLOG", "LEN")]) == ["OK", 0]
