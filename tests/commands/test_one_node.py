"""A server of several threads is one node, whichever thread has the connection."""

import re
import signal
import time

import pytest

from harness import Connection, key_in, load, wait_until

THREADS = 3


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(threads=THREADS, servers=6, disks=False)


def at_every_thread(cluster, server):
    """Only the ports for peers are sure to lead to different threads."""
    return [cluster.connect(server, THREADS + thread) for thread in range(THREADS)]


@pytest.mark.sanitized
def test_a_server_counts_lists_and_deletes_the_keys_of_all_its_threads(cluster):
    records, found = load(cluster.client(), (0, 16383), 16384), []
    ports = {entry[2][1] for entry in cluster.connect("s1").call("CLUSTER", "SLOTS")}
    assert ports == {server.port for server in cluster.servers}
    for server in cluster.servers:
        pool, cursor, keys = [cluster.connect(server.name) for _ in range(8)], None, []
        while cursor != "0":
            pool.append(pool.pop(0))
            cursor, page = pool[0].call("SCAN", cursor or 0, "COUNT", 100)
            keys += page
        for connection in pool:
            assert connection.call("DBSIZE") == len(keys)
            assert f"keys={len(keys)}," in connection.call("INFO", "keyspace")
        assert len({connection.call("CLUSTER", "MYID") for connection in pool}) == 1
        assert (pool[0].call("FLUSHALL"), pool[1].call("DBSIZE")) == ("OK", 0)
        found += keys
    assert sorted(found) == sorted(records)
    assert set(cluster.client().pipeline([("EXISTS", key) for key in records])) == {0}


@pytest.mark.sanitized
def test_connections_of_every_thread_are_counted_listed_and_ended(cluster):
    operator, others = cluster.connect("s1"), at_every_thread(cluster, "s1")
    ids = [connection.call("CLIENT", "ID") for connection in others]
    assert len({*ids, operator.call("CLIENT", "ID")}) == THREADS + 1
    assert f"cmdstat_client|id:calls={THREADS + 1}," in operator.call("INFO", "commandstats")
    listed = operator.call("CLIENT", "LIST", "ID", *ids)
    assert sorted(map(int, re.findall(r"^id=(\d+)", listed, re.MULTILINE))) == sorted(ids)
    assert [operator.call("CLIENT", "KILL", "ID", number) for number in ids] == [1] * THREADS
    for connection in others:
        with pytest.raises(ConnectionError):
            connection.read()


def replica_that_lacks_a_slot(cluster):
    """Returns the slot, and the port at which clients are told that it has a replica."""
    cluster.admin("move", "0-9", "--to", cluster.outsiders(cluster.tablet(0))[0])
    for tablet in cluster.status()["tablets"]:
        slot, members = tablet["slots"][0], {tablet["owner"], *tablet["backups"]}
        entries = cluster.connect(tablet["owner"]).call("CLUSTER", "SLOTS")
        for _, port, *_ in next(entry[3:] for entry in entries if slot <= entry[1]):
            if all(not 0 <= port - cluster[name].port < 2 * THREADS for name in members):
                return slot, port
    raise AssertionError("every replica has every slot of its primary")


@pytest.mark.sanitized
def test_a_replica_answers_for_a_slot_of_its_primary_that_it_lacks(cluster):
    slot, port = replica_that_lacks_a_slot(cluster)
    client, small, large = cluster.client(), key_in(slot), key_in(slot, "large")
    client.call("SET", large, "v" * 1_000_000)
    with Connection(port) as replica:
        assert replica.call("GET", small).code == "MOVED"
        replica.call("READONLY")
        assert replica.call("SET", small, 1).code == "MOVED"
        for _ in range(200):
            assert str(client.call("INCR", small)) == replica.call("GET", small)
        assert replica.pipeline([("GET", key_in(slot, n)) for n in range(2000)]) == [None] * 2000
        replies = replica.pipeline([("GET", small), ("GET", large)] * 10)
        assert list(map(len, replies)) == [3, 1_000_000] * 10
        sha = replica.call("SCRIPT", "LOAD", "return redis.call('GET', KEYS[1])")
        assert replica.call("EVALSHA_RO", sha, 1, small) == "200"
        assert replica.pipeline([("MULTI",), ("GET", small), ("EXEC",)])[-1] == ["200"]


def test_a_leaving_server_redirects_a_quiet_client_and_does_not_wait_for_ever(new_cluster):
    cluster = new_cluster(threads=2, disks=False)
    owner = cluster[cluster.tablet(0)["owner"]]
    quiet = cluster.connect(owner.name)
    assert quiet.call("SET", key_in(0), "v") == "OK"
    owner.signal(signal.SIGTERM)
    wait_until(lambda: cluster.tablet(0)["owner"] != owner.name, "the handover")
    time.sleep(2)
    assert quiet.call("GET", key_in(0)).code == "MOVED"
    assert owner.wait() == 0
