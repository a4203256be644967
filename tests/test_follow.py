"""gimbal import --follow, from real servers that are being written to."""

import contextlib
import itertools
import os
import random
import re
import signal
import subprocess

import pytest

from harness import GIMBAL, SLOTS, Client, Connection, Error, Process, repeating, wait_until
from harness.false_clock import FalseClock
from harness.feed import Feed, contents_of
from harness.manual import section
from stored.redis_sample import COMMANDS, FIELD_EXPIRY, LATER, held_by
from test_rdb import OTHERS, everything_in

READY = "Ready to cut over"
NO_DELAY = ("--repl-diskless-sync-delay", 0)
PAIRS = [(f"{{{tag}}}a", f"{{{tag}}}b") for tag in range(200)]
WHILE_WRITTEN = ("--compare-paused-below", 1)
REDIS, VALKEY = "peers/bin/redis-server", "valkey/bin/valkey-server"


@pytest.fixture
def follow(tmp_path):
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def start(cluster, source, *flags):
            seed = cluster["s1"].address
            command = [GIMBAL, "import", "--follow", "--redis", source, "--servers", seed, *flags]
            process = Process(f"follow{next(numbers)}", 0, command, tmp_path).start()
            stack.callback(process.kill)
            return process

        yield start


def installed(program):
    if not (OTHERS / program).exists():
        pytest.skip("tests/open/prepare.sh installs it")
    return OTHERS / program


def port_of(address):
    return int(address.split(":")[1])


def wait_ready(process, times=1):
    wait_until(lambda: process.log().count(READY) >= times or not process.running(), READY)
    assert process.running(), process.log()
    return process


def cut_over(process):
    return process.kill(signal.SIGUSR1)


def random_write(draw):
    (key, other), n = draw.sample(draw.choice(PAIRS), 2), draw.randrange(50)
    return draw.choice([
        ("SET", key, n), ("SET", key, n, "EX", 3600), ("INCR", key), ("APPEND", key, "x"),
        ("MSET", key, n, other, n), ("UNLINK", key, other), ("RENAME", key, other), ("DEL", key),
        ("COPY", key, other, "REPLACE"), ("EXPIRE", key, 3600), ("PERSIST", key), ("SPOP", key),
        ("HINCRBY", key, n, 1), ("HDEL", key, n), ("SADD", key, *range(n * 30 + 1)),
        ("HPEXPIREAT", key, LATER + n, "FIELDS", 1, n), ("SET", f"brief{n}", n, "PX", 1 + n),
        ("ZINCRBY", key, draw.random(), n), ("ZUNIONSTORE", key, 2, key, other), ("RPUSH", key, n),
        ("LMOVE", key, other, "LEFT", "RIGHT"), ("SORT", key, "ALPHA", "STORE", other),
        ("EVAL", "redis.call('SET', KEYS[1], 'of a script')", 1, key),
    ])


class Writer:
    """Goes on through the cut-over, and counts the increments that were acknowledged."""

    def __init__(self, server):
        self.server, self.draw, self.acknowledged = server, random.Random(1), 0

    def __call__(self):
        self.server.pipeline([random_write(self.draw) for _ in range(10)])
        self.acknowledged += not isinstance(self.server.call("INCR", "counter"), Error)


def assert_same(sources, cluster, client):
    def theirs():
        return {key: held for source in sources for key, held in everything_in(source).items()}

    wait_until(lambda: not any(key.startswith("brief") for key in theirs()), "keys to expire")
    expected = theirs()
    assert everything_in(cluster) == expected
    for key in (key for key, (kind, *_) in expected.items() if kind == "hash" and client):
        assert held_by(cluster.client("s2"), key, True) == held_by(client, key, True), key


@pytest.mark.parametrize(
    "program, flags", [(REDIS, ()), (VALKEY, WHILE_WRITTEN)], ids=["redis", "valkey"]
)
def test_no_write_is_left_behind_through_a_move_and_a_crash(
    new_cluster, new_redis, follow, program, flags
):
    address, source = new_redis(*NO_DELAY, "--repl-backlog-size", "256mb",
                                program=installed(program))
    cluster = new_cluster(servers=5, disks=False)
    source.pipeline(COMMANDS + FIELD_EXPIRY + [("SET", i, "x" * 200) for i in range(4000)])
    writer = Writer(Connection(port_of(address)))
    feed = Feed(cluster, "--on-gap", "snapshot").start()
    feed.wait_up_to_date()
    with repeating(writer):
        process = follow(cluster, address, "--max-rate", "1M", *flags)
        wait_until(lambda: "Copying" in process.log(), "the copy to begin")
        cluster.admin("move", "0-5000", "--to", "s1")
        wait_ready(process)
        assert source.call("CLIENT", "KILL", "TYPE", "replica") == 1
        cluster.admin("move", "5001-9000", "--to", "s1", "--no-wait")
        # That is its only seed.
        cluster["s1"].kill()
        assert cut_over(process) == 0, process.log()
    assert "Not ready" not in process.log() and re.search(r"lag \d+\.\d\d s", process.log())
    assert int(re.search(r"(\d+) keys were equal", process.log())[1]) > 4000
    assert source.call("SET", "late", 1).code == "NOREPLICAS"
    cluster.wait_healthy(up=["s2", "s3", "s4", "s5"])
    assert cluster.client("s2").call("GET", "counter") == str(writer.acknowledged)
    assert_same([source], cluster, source)
    # What went in also comes out.
    feed.catch_up()
    assert {key: feed.contents(key) for key in feed.keys} == {
        key: contents_of(source, key) for key in source.call("KEYS", "*")}


@pytest.mark.parametrize("program", [REDIS, VALKEY], ids=["redis", "valkey"])
def test_a_cluster_is_followed_through_a_failover(new_cluster, new_redis, follow, program):
    flags = (*NO_DELAY, "--cluster-enabled", "yes", "--cluster-config-file")
    addresses, nodes = zip(*(
        new_redis(*flags, f"{i}.conf", "--dbfilename", i, program=installed(program))
        for i in range(3)))
    cluster = new_cluster(servers=3, disks=False)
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
        process = wait_ready(follow(cluster, addresses[0]))
        assert replica.call("CLUSTER", "FAILOVER", "TAKEOVER") == "OK"
        wait_until(lambda: nodes[0].call("ROLE")[0] == "slave", "the old primary to step down")
        wait_ready(process, times=2)
        assert cut_over(process) == 0, process.log()
    assert {source.call("SET", key, "late").code for key, _ in PAIRS} == {"NOREPLICAS"}
    assert_same(nodes[1:], cluster, source)


def test_changes_that_the_stream_does_not_name(new_cluster, new_redis, follow):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(*NO_DELAY)
    source.call("SET", "counter", "flushed")
    process = wait_ready(follow(cluster, address))
    source.pipeline([("MULTI",), ("FLUSHALL",), *COMMANDS, ("EXEC",)])
    wait_ready(process, times=2)
    source.pipeline([("SELECT", 1), ("SET", "moved", 1), ("MOVE", "moved", 0), ("SET", "k", 1),
                     ("FLUSHDB",), ("SELECT", 0)])
    assert cut_over(process) == 0, process.log()
    assert_same([source], cluster, None)
    again = follow(cluster, address, "--overwrite")
    assert again.wait() == 1 and "an earlier import has cut over" in again.log()


@pytest.mark.parametrize("flags", [(), WHILE_WRITTEN], ids=["paused", "written"])
def test_the_cut_over_finds_each_kind_of_difference(new_cluster, new_redis, follow, flags):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(*NO_DELAY)
    damage = [
        ("DEL", "set"), ("HSET", "large-hash", 7, "x"), ("SET", "extra", 1), ("PERSIST", "string0"),
        ("PEXPIREAT", "long-list", LATER + 1), ("LMOVE", "list", "list", "LEFT", "RIGHT"),
        ("ZINCRBY", "large-sorted", 1, 3), ("HPEXPIREAT", "hash", LATER, "FIELDS", 1, "f"),
    ]
    source.pipeline(COMMANDS)
    process = wait_ready(follow(cluster, address, *flags))
    assert not any(isinstance(reply, Error) for reply in cluster.client().pipeline(damage))
    assert cut_over(process) == 1 and f"differs from it in {len(damage)} slots" in process.log()
    assert source.call("SET", "later", 1) == "OK"


def test_the_cut_over_compares_a_key_that_is_copied_meanwhile(new_cluster, new_redis, follow):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(*NO_DELAY)
    process, target = wait_ready(follow(cluster, address)), cluster.client()
    # Redis lists a replica as waiting for a snapshot until some time after it has loaded one.
    wait_until(lambda: "wait_bgsave" not in source.call("INFO"), "the first snapshot to end")
    source.call("CONFIG", "SET", "repl-diskless-sync-delay", 600)
    process.signal(signal.SIGUSR1)
    wait_until(lambda: "wait_bgsave" in source.call("INFO"), "it to ask for a snapshot")
    source.call("SET", "k", "theirs")
    wait_until(lambda: target.call("GET", "k") == "theirs", "the key to be copied")
    target.call("SET", "k", "damaged")
    source.call("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    assert process.wait() == 1 and "differs from it in the key 'k'" in process.log()
    assert source.call("SET", "later", 1) == "OK"


def test_deadlines_go_by_the_clusters_clock(new_cluster, new_redis, follow, tmp_path):
    address, source = new_redis(*NO_DELAY, program=installed(REDIS))
    cluster, clock = new_cluster(servers=0, disks=False, init=False), FalseClock(tmp_path, "ahead")
    clock.step(wall=7200)
    cluster.environment = clock.environment
    for _ in range(3):
        cluster.add_server()
    cluster.init()

    def write(*keys):
        for key, fields in zip(keys, (1, 2000)):
            source.call("HSET", key, *range(2 * fields))
            source.pipeline([("EXPIRE", key, 3600), ("HEXPIRE", key, 1800, "FIELDS", 1, 0)])

    write("early", "early and large")
    process = wait_ready(follow(cluster, address))
    write("late", "late and large")
    assert cut_over(process) == 0 and "4 keys were equal" in process.log(), process.log()
    client = cluster.client()
    for key in source.call("KEYS", "*"):
        assert 3400 < client.call("TTL", key) <= 3600
        assert 1600 < client.call("HTTL", key, "FIELDS", 1, 0)[0] <= 1800


def test_what_cannot_be_carried_fails_the_import(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    address, source = new_redis("--repl-diskless-sync", "no")
    source.pipeline([("SET", "grows", 1), ("XADD", "goes", "*", "f", 1)])
    process = wait_ready(follow(cluster, address))
    assert "Left out: 'goes'" in process.log()
    source.pipeline([("DEL", "goes"), ("SETRANGE", "grows", 2 << 20, 1)])
    wait_until(lambda: cluster.client().call("GET", "grows") is None, "the old value to go")
    source.pipeline([("SELECT", 1), ("SET", "elsewhere", 1)])
    assert cut_over(process) == 1
    assert "keys were left out: 'grows'" in process.log() and "other databases" in process.log()


def test_a_cluster_that_is_too_small_ends_the_import(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False, memory="64M")
    address, source = new_redis(*NO_DELAY, "--enable-debug-command", "yes")
    source.call("DEBUG", "POPULATE", 100_000, "k", 1000)
    process = follow(cluster, address)
    assert process.wait() == 1 and "OOM" in process.log()
    assert "\nsync_full:1\r" in source.call("INFO")


def test_keys_of_the_cluster_go_only_if_that_is_asked_for(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    address, source = new_redis(*NO_DELAY, "--rename-command", "CONFIG", "")
    cluster.client().call("SET", "own", 1)
    refused = follow(cluster, address)
    assert refused.wait() == 1 and "--overwrite" in refused.log()
    rehearsal = wait_ready(follow(cluster, address, "--overwrite"))
    assert cluster.client().call("GET", "own") is None
    assert rehearsal.kill(signal.SIGINT) == 1 and source.call("SET", "k", 1) == "OK"

    # Without CONFIG, the fence is a pause.
    process = wait_ready(follow(cluster, address, "--overwrite"))
    assert cut_over(process) == 0, process.log()
    with Connection(port_of(address)) as late:
        late.send("SET", "late", 1)
        wait_until(lambda: "blocked_clients:1" in source.call("INFO"), "the write to be held")
    assert source.call("GET", "late") is None and "CLIENT UNPAUSE" in process.log()


def test_a_source_that_cannot_be_followed_is_refused(new_cluster, new_redis, follow):
    cluster = new_cluster(servers=3, disks=False)
    for missing, words in [
        (["PSYNC"], "must allow REPLCONF and PSYNC"),
        (["CONFIG", "CLIENT"], "must allow CONFIG"),
        (["PEXPIRETIME"], "Redis 7 or later"),
    ]:
        renames = [word for command in missing for word in ("--rename-command", command, "")]
        process = follow(cluster, new_redis(*renames)[0])
        assert process.wait() == 1 and words in process.log()
    process = follow(cluster, cluster["s2"].address)
    assert process.wait() == 1 and "the cluster that is to be filled" in process.log()


@pytest.mark.parametrize("allows_it", [True, False], ids=["snapshot", "scan"])
def test_a_large_source_is_copied_from_a_snapshot(new_cluster, new_redis, allows_it):
    cluster = new_cluster(servers=3, disks=False)
    address, source = new_redis(*NO_DELAY, "--enable-debug-command", "yes")
    source.pipeline([("DEBUG", "POPULATE", 500_000), *COMMANDS])
    source.call("FUNCTION", "LOAD", "#!lua name=f\nredis.register_function('f', function() end)")
    source.call("ACL", "SETUSER", "default", "+psync" if allows_it else "-psync")
    command = [GIMBAL, "import", "--redis", address, "--servers", cluster["s1"].address]
    subprocess.run(command, check=True)
    assert ("cmdstat_scan" in source.call("INFO", "commandstats")) != allows_it
    assert sum(cluster.connect(s.name).call("DBSIZE") for s in cluster.servers) == source.call(
        "DBSIZE")
    client = cluster.client()
    for key in {command[1] for command in COMMANDS} | {"key:0", "key:499999"}:
        assert held_by(client, key)[:2] == held_by(source, key)[:2]
    assert abs(client.call("PEXPIRETIME", "set") - LATER) < (1 if allows_it else 2000)


def test_the_example_of_the_manual(new_cluster, new_redis, tmp_path):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(*NO_DELAY)
    source.pipeline(COMMANDS)
    page = section("data.md", "Coming from Redis")
    [script] = (one for one in re.findall(r"```sh\n(.*?)```", page, re.S) if "--follow" in one)
    script = script.replace("REDIS:6379", address).replace("HOST:7000", cluster["s1"].address)
    path = f"{GIMBAL.parent}:{os.environ['PATH']}"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, env={**os.environ, "PATH": path},
                   check=True, timeout=60)
    assert source.call("SET", "late", 1).code == "NOREPLICAS"
    assert_same([source], cluster, None)
