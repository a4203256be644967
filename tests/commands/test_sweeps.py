"""A stock client's SCAN or FLUSHALL of every primary, and CLUSTERSCAN, while slots change hands."""

import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from redis.cluster import RedisCluster

from harness import Connection, Error, key_in, load, wait_until

EVERY_SLOT = (0, 16383)


@pytest.fixture
def cluster(new_cluster):
    return new_cluster()


def primaries(cluster, server="s1"):
    """The ports that a stock client would sweep."""
    return sorted({entry[2][1] for entry in cluster.connect(server).call("CLUSTER", "SLOTS")})


def scan(*ports):
    keys = []
    for port in ports:
        with Connection(port) as connection:
            keys += connection.scan("COUNT", 1000)
    return keys


def flush(*ports):
    replies = []
    for port in ports:
        with Connection(port) as connection:
            replies.append(connection.call("FLUSHALL"))
    return replies


def stored(cluster, keys):
    counts = cluster.client().pipeline([("EXISTS", key) for key in keys])
    return [key for key, count in zip(keys, counts) if count]


def await_every_server(cluster):
    cluster.wait_for(lambda status: {s["state"] for s in status["servers"]} == {"up"}, "a restart")
    cluster.wait_settled()


def shut_down_and_start(cluster):
    cluster.admin("shutdown")
    for server in cluster.servers:
        server.wait()
    for server in cluster.servers:
        server.start()
    await_every_server(cluster)


def move_a_slot_between_two_turns(cluster, *command):
    """Sends a primary the command. Returns the port of another, which then gives it a slot."""
    giver, taker = cluster.tablet(0)["owner"], cluster.tablet(16383)["owner"]
    cluster.client().call("SET", key_in(0), "v")
    cluster.connect(taker).call(*command)
    cluster.admin("move", "0", "--to", taker)
    return cluster[giver].port


@pytest.mark.sanitized
def test_every_scan_finds_a_slot_that_has_slipped_past_it(cluster):
    giver = move_a_slot_between_two_turns(cluster, "SCAN", 0)
    assert [scan(giver) for _ in range(3)] == [[key_in(0)]] * 3


@pytest.mark.sanitized
def test_every_flush_empties_a_slot_that_has_slipped_past_it(cluster):
    giver = move_a_slot_between_two_turns(cluster, "FLUSHALL")
    for _ in range(3):
        assert flush(giver) == ["OK"]
        assert cluster.client().call("SET", key_in(0), "later", "NX") == "OK"
    assert cluster.client().call("GET", key_in(0)) == "later"


def test_a_flush_of_a_covered_slot_can_be_large(cluster):
    giver = move_a_slot_between_two_turns(cluster, "FLUSHALL")
    load(cluster.client(), (0, 0), 200_000, value_bytes=10)
    wait_until(lambda: flush(giver) == ["OK"], "the flush")
    assert cluster.connect(cluster.tablet(0)["owner"]).call("DBSIZE") == 0


def test_a_move_before_any_sweep_lists_no_key_twice_and_leaves_a_flush_to_its_node(cluster):
    records = load(cluster.client(), EVERY_SLOT, 2000)
    tablet = cluster.tablet(0)
    cluster.admin("move", "0-999", "--to", cluster.outsiders(tablet)[0])
    assert sorted(scan(*primaries(cluster))) == sorted(records)
    cluster.client().call("SET", key_in(0), "v")
    assert flush(cluster[tablet["owner"]].port) == ["OK"]
    assert cluster.client().call("GET", key_in(0)) == "v"


def test_a_flush_of_a_drained_server_alone_deletes_nothing(cluster):
    records = load(cluster.client(), EVERY_SLOT, 2000)
    cluster.add_server()
    await_every_server(cluster)
    cluster.admin("drain", "s5")
    assert "flush every primary" in flush(cluster["s5"].port)[0]
    assert stored(cluster, list(records)) == list(records)


def test_a_clean_restart_of_the_cluster_fails_no_sweep_and_lists_no_key_twice(cluster):
    records = load(cluster.client(), EVERY_SLOT, 2000)
    shut_down_and_start(cluster)
    assert sorted(scan(*primaries(cluster))) == sorted(records)
    assert set(flush(*primaries(cluster))) == {"OK"}
    assert stored(cluster, list(records)) == []


def test_a_scan_spans_a_move_and_then_a_restart_of_the_cluster(cluster):
    giver = move_a_slot_between_two_turns(cluster, "SCAN", 0)
    shut_down_and_start(cluster)
    assert scan(giver) == [key_in(0)]


def test_sweeps_span_a_rolling_restart(cluster):
    records, (*early, last) = load(cluster.client(), EVERY_SLOT, 2000), primaries(cluster)
    found = scan(*early)
    assert set(flush(*early)) == {"OK"}
    left = stored(cluster, list(records))
    for server in cluster.servers:
        server.kill(signal.SIGTERM)
        server.start()
        await_every_server(cluster)
    cluster.admin("rebalance")
    cluster.wait_settled()
    assert set(found + scan(last)) == set(records)
    assert set(scan(*primaries(cluster))) == set(left)
    assert flush(last) == ["OK"]
    assert stored(cluster, left) == []


def test_sweeps_span_a_restart_with_fewer_threads(new_cluster):
    """The second shard's address becomes the first one's backup address."""
    cluster = new_cluster(threads=2, disks=False)
    records, server = load(cluster.client(), EVERY_SLOT, 2000), cluster["s5"]
    late = [server.port, server.port + 1]
    early = [port for port in primaries(cluster) if port not in late]
    found = scan(*early)
    assert set(flush(*early)) == {"OK"}
    server.kill()
    server.command[server.command.index("--threads") + 1] = "1"
    server.start()
    wait_until(lambda: len(cluster.events("s5 has joined")) == 2, "the restart")
    cluster.wait_settled()
    assert set(found + scan(*late)) == set(records)
    assert flush(*late) == ["OK", "OK"]
    assert stored(cluster, list(records)) == []


def cluster_scan(call, *options):
    cursor, keys = call("CLUSTERSCAN", "0", *options)
    while cursor != "0":
        cursor, more = call("CLUSTERSCAN", cursor, *options)
        keys += more
    return keys


def test_overlapping_scans_of_every_kind_miss_nothing_while_slots_keep_moving(cluster):
    records, proxy = load(cluster.client(), EVERY_SLOT, 5000), cluster.add_proxy()
    stop = threading.Event()

    def repeat(list_keys):
        while not stop.is_set():
            assert list_keys() == sorted(records)

    def by_node():
        with Connection(cluster["s1"].port) as connection:
            ports = list({entry[2][1] for entry in connection.call("CLUSTER", "SLOTS")})
        return sorted(set(scan(*random.sample(ports, len(ports)))))

    client = cluster.client()
    library = RedisCluster("127.0.0.1", cluster["s1"].port, decode_responses=True)
    with Connection(proxy.port) as through_proxy, ThreadPoolExecutor(5) as pool:
        scans = [pool.submit(repeat, way) for way in (
            by_node, by_node,
            lambda: sorted(cluster_scan(client.call, "COUNT", 100)),
            lambda: sorted(cluster_scan(library.execute_command, "COUNT", 100)),
            lambda: sorted(cluster_scan(through_proxy.call, "COUNT", 100)))]
        try:
            for step in range(15):
                first = step * 1000
                target = cluster.outsiders(cluster.tablet(first))[0]
                cluster.admin("move", f"{first}-{first + 499}", "--to", target)
        finally:
            stop.set()
    for each in scans:
        each.result()


def test_clusterscan_goes_on_after_a_failover_and_keeps_to_a_slot(cluster):
    records, client = load(cluster.client(), (10, 11), 500), cluster.client()
    cursor, keys = client.call("CLUSTERSCAN", client.call("CLUSTERSCAN", "0")[0], "COUNT", 100)
    owner = cluster.tablet(10)["owner"]
    survivor = cluster.outsiders(cluster.tablet(10))[0]
    elsewhere = cluster.connect(survivor).call("CLUSTERSCAN", cursor)
    assert elsewhere == f"MOVED 10 {cluster[owner].address}"
    cluster[owner].kill()
    cluster.wait_for(lambda status: status["tablets"][0]["owner"] != owner, "a failover")
    client = cluster.client(survivor)
    while cursor != "0":
        cursor, more = client.call("CLUSTERSCAN", cursor, "COUNT", 100)
        keys += more
    assert sorted(keys) == sorted(records)
    by_slot = [cluster_scan(client.call, "SLOT", slot) for slot in (10, 11, 12)]
    assert all(by_slot[:2]) and sorted(sum(by_slot, [])) == sorted(records)
    assert isinstance(client.call("CLUSTERSCAN", "7"), Error)


@pytest.mark.cpus(4)
def test_a_scan_of_other_threads_slots_lists_each_key_once(new_cluster):
    cluster = new_cluster(servers=3, threads=3, disks=False)
    keys = [f"sparse{i}" for i in range(3000)]
    for slot in range(5, 16384, 1500):
        keys += [f"{key_in(slot)}-crowded{i}" for i in range(400)]
        keys += [f"{key_in(slot + 9)}-long{i:05000}" for i in range(5)]
        # One step takes only some of these, however much room its page has.
        keys += [f"{key_in(slot + 20)}-huge{i:050000}" for i in range(8)]
    assert set(cluster.client().pipeline([("SET", key, "v") for key in keys])) == {"OK"}
    # A step counts a collection's pages too, and so stops short with room left in its reply.
    fields = [word for i in range(200) for word in (i, "v" * 500)]
    for slot in range(5, 16384, 1500):
        keys.append(key_in(slot, "hash"))
        assert cluster.client().call("HSET", keys[-1], *fields) == 200
    with Connection(cluster.add_proxy().port) as proxy:
        for count in (10, 300, 100_000):
            assert sorted(proxy.scan("COUNT", count)) == sorted(keys)
        assert len(proxy.scan("MATCH", "*-long*", "COUNT", 1000)) == 55
    assert sorted(scan(*primaries(cluster))) == sorted(keys)
