"""gimbal import --follow, from real Redis servers that are being written to."""

import contextlib
import json
import random
import signal
import subprocess
import threading

import pytest

from harness import GIMBAL, SLOTS, Client, Connection, Error, PortBlock, Process, run_gimbal, slot_of, wait_until

KEYS = 3000
READY = "Ready to cut over"
READS = {"string": ("GET",), "hash": ("HGETALL",), "set": ("SMEMBERS",), "zset": ("ZRANGE", 0, -1, "WITHSCORES")}


class RedisCluster:
    """Three primaries with a replica each."""

    def __init__(self, folder, stack):
        ports = PortBlock()
        stack.callback(ports.release)
        self.nodes = []
        for i in range(6):
            port = ports.take(2)
            command = ["redis-server", "--bind", "127.0.0.1", "--port", port, "--cluster-port", port + 1, "--save", "",
                       "--dir", folder, "--dbfilename", f"{i}.rdb", "--cluster-config-file", f"{i}.conf",
                       "--cluster-enabled", "yes", "--cluster-node-timeout", 3000, "--repl-diskless-sync-delay", 0,
                       "--cluster-replica-validity-factor", 0, "--repl-backlog-size", "64mb"]
            self.nodes.append(Process(f"redis{i}", port, command, folder).start())
            stack.callback(self.nodes[-1].kill)
        wait_until(lambda: all("Ready to accept" in node.log() for node in self.nodes), "Redis to start")
        self.primaries, self.replicas = self.nodes[:3], self.nodes[3:]
        for i, node in enumerate(self.nodes):
            if i < 3:
                assert call(node, "CLUSTER", "ADDSLOTSRANGE", i * SLOTS // 3, (i + 1) * SLOTS // 3 - 1) == "OK"
            for other in self.nodes[:i]:
                assert call(node, "CLUSTER", "MEET", "127.0.0.1", other.port, other.port + 1) == "OK"
        for primary, replica in zip(self.primaries, self.replicas):
            wait_until(lambda: call(replica, "CLUSTER", "REPLICATE", call(primary, "CLUSTER", "MYID")) == "OK")
        wait_until(lambda: all("cluster_state:ok" in call(node, "CLUSTER", "INFO") for node in self.nodes))
        wait_until(lambda: all("master_link_status:up" in call(node, "INFO") for node in self.replicas))
        wait_until(lambda: all(call(node, "CLUSTER", "NODES").count("slave") == 3 for node in self.nodes))

    def await_promotion(self, index):
        self.primaries[index] = self.replicas[index]
        wait_until(lambda: call(self.primaries[index], "ROLE")[0] == "master", "the failover")
        wait_until(lambda: all("cluster_state:ok" in call(node, "CLUSTER", "INFO") for node in self.primaries))


def call(node, *words):
    with Connection(node.port) as connection:
        return connection.call(*words)


def random_write(rng):
    """Two keys share each tag, and any key may take any type."""
    tag, n = rng.randrange(KEYS // 2), rng.randrange(50)
    key, other = rng.sample([f"{{{tag}}}a", f"{{{tag}}}b"], 2)
    return rng.choice([
        ("SET", key, rng.random()), ("SET", key, n, "PX", rng.choice([5, 200, 3_600_000])), ("INCR", key),
        ("APPEND", key, "x"), ("MSET", key, n, other, n), ("DEL", key), ("UNLINK", key, other), ("RENAME", key, other),
        ("COPY", key, other, "REPLACE"), ("EXPIRE", key, 3600), ("PERSIST", key), ("HINCRBY", key, f"f{n}", 1),
        ("HDEL", key, f"f{n}"), ("SADD", key, n), ("SPOP", key), ("SMOVE", key, other, n),
        ("ZINCRBY", key, rng.random(), f"m{n}"), ("ZUNIONSTORE", key, 2, key, other),
    ])


class Writer(threading.Thread):
    """Writes until it is stopped, whatever happens to the servers but the last."""

    def __init__(self, port):
        super().__init__()
        self.port, self.batches, self.stopping = port, 0, threading.Event()

    def run(self):
        rng = random.Random(1)
        while not self.stopping.wait(0.05):
            with contextlib.suppress(OSError), contextlib.closing(Client(self.port)) as client:
                while not self.stopping.wait(0.005):
                    client.pipeline([random_write(rng) for _ in range(100)])
                    self.batches += 1

    def write_more(self):
        enough = self.batches + 30
        wait_until(lambda: self.batches >= enough, "more writes")

    def stop(self):
        self.stopping.set()
        self.join()


class Import:
    def __init__(self, address, cluster, stack, *flags):
        self.log_path = cluster.folder / "import.log"
        command = [GIMBAL, "import", "--follow", "--json", "--redis", address, "--servers", cluster["s1"].address, *flags]
        with open(self.log_path, "w") as log:
            self.process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))
        stack.callback(self.process.kill)

    def await_line(self, text, times=1):
        def said():
            assert self.process.poll() is None, self.log_path.read_text()
            return self.log_path.read_text().count(text) >= times
        wait_until(said, repr(text))

    def finish(self):
        self.process.send_signal(signal.SIGINT)
        return self.result()

    def result(self, exit_code=0):
        wait_until(lambda: self.process.poll() is not None, "the import to end")
        assert self.process.returncode == exit_code, self.log_path.read_text()
        return json.loads(self.process.stdout.read())


def contents(ports):
    """Each key's type, its value and whether it expires, once those that were about to expire have gone."""
    found = {}
    for port in ports:
        with Connection(port) as node:
            for key in node.scan("COUNT", 1000):
                kind, lives_for = node.pipeline([("TYPE", key), ("PTTL", key)])
                if kind == "none":
                    continue
                value = node.call(READS[kind][0], key, *READS[kind][1:])
                assert not isinstance(value, Error), value
                if kind in ("hash", "zset"):
                    value = dict(zip(value[::2], value[1::2] if kind == "hash" else map(float, value[1::2])))
                found[key] = (kind, set(value) if kind == "set" else value, lives_for >= 0)
    return found


def contents_of_gimbal(cluster):
    return contents({owner[1] for _, _, owner, *_ in cluster.connect("s1").call("CLUSTER", "SLOTS")})


@pytest.fixture
def stack():
    with contextlib.ExitStack() as made:
        yield made


@pytest.fixture
def following(new_cluster, tmp_path, stack):
    """An import that began under writes, and has said that it is ready."""
    cluster, redis = new_cluster(servers=4), RedisCluster(tmp_path, stack)
    with contextlib.closing(Client(redis.nodes[0].port)) as client:
        client.pipeline([("SET", f"old{i}", i) for i in range(KEYS)])
    writer = Writer(redis.nodes[2].port)
    writer.start()
    stack.callback(writer.stop)
    writer.write_more()
    running = Import(redis.nodes[0].address, cluster, stack)
    running.await_line(READY)
    return cluster, redis, writer, running


def assert_ends_identical(cluster, redis, writer, running):
    writer.write_more()
    writer.stop()
    result = running.finish()
    expected = contents(node.port for node in redis.primaries)
    assert {kind for kind, _, _ in expected.values()} == set(READS)
    assert contents_of_gimbal(cluster) == expected
    return result


def test_it_waits_for_the_writers_and_ends_identical(following):
    cluster, redis, writer, running = following
    running.process.send_signal(signal.SIGINT)
    running.await_line("clients are still writing", times=2)
    writer.stop()
    result = running.result()
    assert result["repaired"] == result["restarts"] == 0 and result["compared"] >= KEYS
    assert contents_of_gimbal(cluster) == contents(node.port for node in redis.primaries)


def test_broken_connections_and_a_crash_in_gimbal_cost_no_second_copy(following):
    cluster, redis, writer, _ = following
    for kind in ("replica", "normal", "replica"):
        assert all(call(node, "CLIENT", "KILL", "TYPE", kind) > 0 for node in redis.primaries)
        writer.write_more()
    cluster["s2"].kill()
    result = assert_ends_identical(*following)
    assert result["repaired"] == result["restarts"] == 0


def test_a_gap_in_the_stream_is_mended(following):
    _, redis, writer, running = following
    running.process.send_signal(signal.SIGSTOP)
    with Connection(redis.primaries[0].port) as node:
        node.pipeline([("CONFIG", "SET", "repl-backlog-size", "16kb"), ("CLIENT", "KILL", "TYPE", "replica")])
        node.pipeline([("DEL", f"old{i}") for i in range(0, KEYS, 2)] + [("SET", f"old{i}", "new") for i in range(1, KEYS, 2)])
        wait_until(lambda: node.call("SET", "{b}filler", "x" * 100_000) == "OK" and
                   int(node.call("INFO").split("repl_backlog_histlen:")[1].split()[0]) < 300_000)
        node.pipeline([("SET", "{b}filler", "x" * 100_000)] * 10)
    running.process.send_signal(signal.SIGCONT)
    assert assert_ends_identical(*following)["restarts"] == 1


def test_a_failover_that_loses_copied_writes_loses_them_in_gimbal_too(following):
    cluster, redis, writer, _ = following
    primary, replica = redis.primaries[0], redis.replicas[0]
    changed, deleted = [f"old{i}" for i in range(KEYS) if slot_of(f"old{i}") < SLOTS // 3][:2]
    # The replica gets none of these writes, since it can no longer log in.
    assert call(replica, "CONFIG", "SET", "masteruser", "nobody", "masterauth", "wrong") == "OK"
    assert call(replica, "CLIENT", "KILL", "TYPE", "master") == 1
    assert [call(primary, "SET", changed, "lost"), call(primary, "DEL", deleted)] == ["OK", 1]
    assert call(primary, "SET", "{b}lost", 1) == "OK"
    wait_until(lambda: cluster.client().call("GET", "{b}lost") == "1", "the doomed writes to be copied")
    primary.kill()
    redis.await_promotion(0)
    assert call(replica, "EXISTS", "{b}lost") == 0
    assert assert_ends_identical(*following)["restarts"] >= 1


def test_a_planned_failover_and_a_slot_that_moves(following):
    _, redis, writer, _ = following
    assert call(redis.replicas[0], "CLUSTER", "FAILOVER") == "OK"
    redis.await_promotion(0)
    writer.write_more()
    source, target = redis.primaries[1:]
    slot = next(slot_of(f"old{i}") for i in range(KEYS) if SLOTS // 3 < slot_of(f"old{i}") < 2 * SLOTS // 3)
    source_id, target_id = (call(node, "CLUSTER", "MYID") for node in (source, target))
    assert call(target, "CLUSTER", "SETSLOT", slot, "IMPORTING", source_id) == "OK"
    assert call(source, "CLUSTER", "SETSLOT", slot, "MIGRATING", target_id) == "OK"
    while keys := call(source, "CLUSTER", "GETKEYSINSLOT", slot, 100):
        call(source, "MIGRATE", "127.0.0.1", target.port, "", 0, 5000, "KEYS", *keys)
    for node in (target, source):
        assert call(node, "CLUSTER", "SETSLOT", slot, "NODE", target_id) == "OK"
    assert_ends_identical(*following)


@pytest.mark.parametrize("has_filter", [True, False], ids=["empty-snapshot", "snapshot-on-disk"])
def test_it_names_what_it_cannot_carry_before_it_starts(new_cluster, new_redis, stack, has_filter):
    cluster, (address, redis) = new_cluster(servers=3), new_redis("--repl-diskless-sync-delay", 0)
    redis.pipeline([("SET", "kept", 1), ("LPUSH", "jobs", 1), ("XADD", "log", "*", "a", 1), ("SET", "huge", "x" * (2 << 20)),
                    ("SELECT", 3), ("SET", "elsewhere", 1), ("SELECT", 0)])
    if not has_filter:  # As with Redis 6, which cannot leave the data out of a snapshot.
        redis.pipeline([("CONFIG", "SET", "repl-diskless-sync", "no"),
                        ("ACL", "SETUSER", "default", "-replconf", "+replconf|ack", "+replconf|capa")])
    refused = run_gimbal("import", "--follow", "--redis", address, "--servers", cluster["s1"].address)
    assert refused.returncode == 1 and contents_of_gimbal(cluster) == {}
    for obstacle in ("type list, such as 'jobs'", "type stream, such as 'log'", "1 MiB, such as 'huge'", "database 3"):
        assert obstacle in refused.stderr

    running = Import(address, cluster, stack, "--leave-out")
    running.await_line(READY)
    assert redis.call("EVAL", "redis.call('SET', KEYS[1], 2)", 1, "scripted") is None
    assert redis.call("WAIT", 1, 200) == 0
    assert len(running.finish()["left_out"]) == 3
    assert contents_of_gimbal(cluster).keys() == {"kept", "scripted"}


def test_it_overwrites_only_when_told_and_follows_a_flush(new_cluster, new_redis, stack):
    cluster, (address, redis) = new_cluster(servers=3), new_redis("--repl-diskless-sync-delay", 0)
    client = cluster.client()
    client.call("SET", "mine", 1)
    for first in range(0, 300_000, 10_000):
        redis.call("SADD", "large", *range(first, first + 10_000))
    refused = run_gimbal("import", "--follow", "--redis", address, "--servers", cluster["s1"].address)
    assert refused.returncode == 1 and "--overwrite" in refused.stderr and client.call("GET", "mine") == "1"

    running = Import(address, cluster, stack, "--overwrite")
    running.await_line(READY)
    assert client.call("GET", "mine") is None and client.call("SCARD", "large") == 300_000
    redis.pipeline([("FLUSHALL",), ("SET", "after", 1), ("SET", "turns", 1)])
    wait_until(lambda: client.call("GET", "turns"), "the key to be copied")
    redis.pipeline([("DEL", "turns"), ("LPUSH", "turns", 1)])
    running.process.send_signal(signal.SIGINT)
    assert running.result(exit_code=1)["left_out"] == ["of type list"]
    assert contents_of_gimbal(cluster).keys() == {"after"}
