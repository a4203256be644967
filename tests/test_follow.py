"""gimbal import --follow, from real Redis servers that are being written to."""

import contextlib
import itertools
import random
import signal

import pytest

from harness import GIMBAL, SLOTS, Client, Connection, Error, Process, repeating, wait_until
from stored.redis_sample import COMMANDS, KEYS, held_by

READY = "Ready to cut over"
NO_DELAY = ("--repl-diskless-sync-delay", 0)
PAIRS = [(f"{{{tag}}}a", f"{{{tag}}}b") for tag in range(200)]


@pytest.fixture
def follow(tmp_path):
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def start(cluster, source, *flags):
            seeds = ",".join(server.address for server in cluster.servers)
            command = [GIMBAL, "import", "--follow", "--redis", source, "--servers", seeds, *flags]
            process = Process(f"follow{next(numbers)}", 0, command, tmp_path).start()
            stack.callback(process.kill)
            return process

        yield start


def port_of(address):
    return int(address.split(":")[1])


def wait_ready(process, times=1):
    wait_until(lambda: process.log().count(READY) >= times or not process.running(), READY)
    assert process.running(), process.log()


def random_write(rng):
    (key, other), n = rng.sample(rng.choice(PAIRS), 2), rng.randrange(50)
    return rng.choice([
        ("SET", key, n), ("SET", key, n, "EX", 3600), ("INCR", key), ("APPEND", key, "x"),
        ("MSET", key, n, other, n), ("UNLINK", key, other), ("RENAME", key, other), ("DEL", key),
        ("COPY", key, other, "REPLACE"), ("EXPIRE", key, 3600), ("PERSIST", key), ("SPOP", key),
        ("HINCRBY", key, n, 1), ("HDEL", key, n), ("SADD", key, *range(n * 10 + 1)),
        ("ZINCRBY", key, rng.random(), n), ("ZUNIONSTORE", key, 2, key, other), ("RPUSH", key, n),
        ("LMOVE", key, other, "LEFT", "RIGHT"), ("SORT", key, "ALPHA", "STORE", other),
    ])


class Writer:
    """Goes on through the cut-over, and counts the increments that were acknowledged."""

    def __init__(self, server):
        self.server, self.rng, self.acknowledged = server, random.Random(1), 0

    def __call__(self):
        self.server.pipeline([random_write(self.rng) for _ in range(10)])
        self.acknowledged += not isinstance(self.server.call("INCR", "counter"), Error)


def assert_same(source, target):
    for key in [*KEYS, *itertools.chain(*PAIRS), "counter"]:
        (*theirs, their_end), (*ours, our_end) = held_by(source, key), held_by(target, key)
        assert ours == theirs and abs(our_end - their_end) < 60_000, key


def test_no_acknowledged_write_is_left_behind(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=4, disks=False)
    address, source = new_redis(*NO_DELAY, "--repl-backlog-size", "256mb")
    source.pipeline(COMMANDS)
    writer = Writer(Connection(port_of(address)))
    with repeating(writer):
        process = follow(cluster, address)
        wait_ready(process)
        assert source.call("CLIENT", "KILL", "TYPE", "replica") == 1
        cluster["s4"].kill()
        assert process.kill(signal.SIGINT) == 0, process.log()
    assert "has a gap" not in process.log()
    # A repair could hide a write that it missed. Only a new copy, after a timeout, needs any.
    assert "repaired 0 keys" in process.log() or "Not ready" in process.log()
    assert source.call("SET", "late", 1).code == "NOREPLICAS"
    cluster.wait_healthy(up=["s1", "s2", "s3"])
    assert cluster.client().call("GET", "counter") == str(writer.acknowledged)
    assert_same(source, cluster.client())
    assert "CONFIG SET min-replicas-to-write 0" in process.log()
    again = follow(cluster, address, "--overwrite")
    assert again.wait() == 1 and "an earlier import has cut over" in again.log()


def test_a_redis_cluster_is_followed_through_a_failover(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    flags = (*NO_DELAY, "--cluster-enabled", "yes", "--cluster-config-file")
    addresses, nodes = zip(*(new_redis(*flags, f"{i}.conf", "--dbfilename", i) for i in range(3)))
    for i, node in enumerate(nodes):
        node.call("CLUSTER", "SET-CONFIG-EPOCH", i + 1)
    for i, node in enumerate(nodes[:2]):
        node.call("CLUSTER", "ADDSLOTSRANGE", i * SLOTS // 2, (i + 1) * SLOTS // 2 - 1)
        for port in map(port_of, addresses[i + 1:]):
            node.call("CLUSTER", "MEET", "127.0.0.1", port, port + 1)
    primary, replica = nodes[0].call("CLUSTER", "MYID"), nodes[2]
    wait_until(lambda: replica.call("CLUSTER", "REPLICATE", primary) == "OK")
    wait_until(lambda: all("state:ok" in node.call("CLUSTER", "INFO") for node in nodes))
    wait_until(lambda: "link_status:up" in replica.call("INFO", "replication"))

    source = Client(port_of(addresses[1]))
    source.pipeline(COMMANDS)
    with repeating(Writer(source)):
        process = follow(cluster, addresses[0])
        wait_ready(process)
        assert replica.call("CLUSTER", "FAILOVER", "TAKEOVER") == "OK"
        wait_until(lambda: nodes[0].call("ROLE")[0] == "slave", "the old primary to step down")
        assert process.kill(signal.SIGTERM) == 0, process.log()
    assert {source.call("SET", key, "late").code for key, _ in PAIRS} == {"NOREPLICAS"}
    assert_same(source, cluster.client())


def test_changes_that_the_stream_does_not_name(new_cluster, new_redis, follow):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(*NO_DELAY)
    target = cluster.client()
    source.call("SET", "counter", "flushed")
    process = follow(cluster, address)
    wait_ready(process)
    source.pipeline([("MULTI",), ("FLUSHALL",), *COMMANDS, ("EXEC",)])
    wait_ready(process, times=2)
    assert_same(source, target)
    target.pipeline([("DEL", "set"), ("HSET", "large-hash", 7, "x"), ("SET", "counter", 1)])
    target.call("PERSIST", "string0")
    assert process.kill(signal.SIGINT) == 0, process.log()
    assert_same(source, target)


def test_more_large_slots_than_a_shard_keeps_snapshots_of(new_cluster, new_redis, follow):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(*NO_DELAY)
    for tag in range(600):
        source.pipeline([("SET", f"{{{tag}}}{i}", "v" * 20_000) for i in range(5)])
    process = follow(cluster, address)
    wait_ready(process)
    assert process.kill(signal.SIGINT) == 0 and "keeps changing" not in process.log()


def test_what_cannot_be_carried_fails_the_import(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    address, source = new_redis("--repl-diskless-sync", "no")
    source.pipeline([("SET", "grows", 1), ("XADD", "goes", "*", "f", 1)])
    process = follow(cluster, address)
    wait_ready(process)
    assert "Left out: 'goes'" in process.log()
    source.pipeline([("DEL", "goes"), ("SETRANGE", "grows", 2 << 20, 1)])
    source.pipeline([("SELECT", 1), ("SET", "elsewhere", 1)])
    assert process.kill(signal.SIGINT) == 1
    assert "1 keys were left out: 'grows'" in process.log() and "other databases" in process.log()
    assert cluster.client().call("GET", "grows") is None


def test_keys_of_the_cluster_go_only_if_that_is_asked_for(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    address, source = new_redis(*NO_DELAY, "--rename-command", "CONFIG", "")
    cluster.client().call("SET", "own", 1)
    refused = follow(cluster, address)
    assert refused.wait() == 1 and "--overwrite" in refused.log()
    process = follow(cluster, address, "--overwrite")
    wait_ready(process)
    assert process.kill(signal.SIGINT) == 0 and cluster.client().call("GET", "own") is None

    # Without CONFIG, the fence is a pause.
    with Connection(port_of(address)) as late:
        late.send("SET", "late", 1)
        wait_until(lambda: "blocked_clients:1" in source.call("INFO"), "the write to be held")
    assert source.call("GET", "late") is None and "CLIENT UNPAUSE" in process.log()


def test_a_source_that_cannot_be_followed_is_refused(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    for flags, words in [
        (("--rename-command", "PSYNC", ""), "must allow REPLCONF and PSYNC"),
        (("--rename-command", "CONFIG", "", "--rename-command", "CLIENT", ""), "must allow CONFIG"),
    ]:
        process = follow(cluster, new_redis(*flags)[0])
        assert process.wait() == 1 and words in process.log()
