"""`gimbal proxy`, as one plain connection sees it."""

import contextlib
import itertools
import os
import random
import re
import resource
import select
import signal
import socket
import time

import pytest

from commands.random_collections import RandomCollections, comparable
from commands.random_commands import RandomCommands
from commands.test_differential import agree, typed
from harness import (GIMBAL, SLOTS, Connection, PortBlock, Process, SecureCluster, encode, hostile, key_in, load,
                     members, pause_together, run_gimbal, wait_until)
from harness.http import get

MIB = 2**20


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(threads=2, disks=False)


@pytest.fixture
def proxy(cluster):
    return cluster.connect(cluster.add_proxy().name)


def metric(process, name):
    text = get(process.port + 1, "/metrics").text
    return sum(float(value) for value in re.findall(rf"^gimbal_proxy_{name}{{.*}} (\S+)$", text, re.MULTILINE))


@pytest.mark.parametrize("protocol, depth", [(2, 100), (3, 100), (3, 1)])
def test_replies_are_those_of_redis(proxy, new_redis, protocol, depth):
    redis = new_redis()[1]
    for connection in (proxy, redis):
        connection.call("HELLO", protocol)
    requests = list(RandomCommands(seed=protocol * depth).requests(4000))
    for start in range(0, len(requests), depth):
        batch = requests[start:start + depth]
        for i, replies in enumerate(zip(proxy.pipeline(batch), redis.pipeline(batch)), start):
            assert agree(requests[i], *replies), (replies, requests[max(0, i - 12):i + 1])


def test_collections_have_the_shapes_of_resp3(proxy, new_redis):
    redis = new_redis()[1]
    for connection in (proxy, redis):
        connection.call("HELLO", 3)
    generator = RandomCollections(seed=1, names=8)
    for _ in range(100):
        batch = generator.requests(50)
        for request, ours, theirs in zip(batch, proxy.pipeline(batch), redis.pipeline(batch)):
            assert typed(comparable(request, ours)) == typed(comparable(request, theirs)), request[:20]
        for connection in (proxy, redis):
            connection.pipeline([("DEL", key) for key in generator.keys_of_the_wrong_type(connection)])
    replies = proxy.pipeline([("MULTI",), ("ZADD", "z", 1.5, "a"), ("ZRANGE", "z", 0, 0, "WITHSCORES"), ("EXEC",)])
    assert typed(replies[-1]) == typed([1, [["a", 1.5]]])
    assert typed(proxy.call("ZRANK", "z", "a", "WITHSCORE")) == typed([0, 1.5])
    proxy.call("SADD", "s", "m")
    proxy.send("SMEMBERS", "s")
    assert proxy.socket.recv(1) == b"~"


def test_equal_reads_that_draw_at_random_each_get_their_own_draw(proxy):
    numbers = [word for number in range(100) for word in (number, number)]
    proxy.pipeline([("SADD", "s", *numbers), ("HSET", "h", *numbers), ("ZADD", "z", *numbers)])
    for request in [("SRANDMEMBER", "s"), ("HRANDFIELD", "h"), ("ZRANDMEMBER", "z"),
                    ("EVAL_RO", "return math.random(100)", 1, "s")]:
        assert len(set(proxy.pipeline([request] * 100))) > 20, request


def test_scripts_without_keys_take_turns_with_other_clients(cluster):
    process = cluster.add_proxy("--threads", 1, "--timeout-ms", 50_000)
    innocent, *crowd = (cluster.connect(process.name) for _ in range(41))
    for connection in (innocent, *crowd):
        assert connection.call("GET", "k") is None
    for connection in crowd:
        connection.socket.sendall(encode("EVAL", "while true do end", 0) + encode("PING"))
    assert "too long" in crowd[0].read()
    assert innocent.call("GET", "k") is None
    assert len(select.select([connection.socket for connection in crowd], [], [], 0)[0]) < len(crowd) / 2
    for connection in crowd[1:]:
        assert "too long" in connection.read() and connection.read() == "PONG"


@pytest.mark.cpus(5)
def test_a_script_that_is_loaded_once_runs_on_every_connection(cluster):
    process = cluster.add_proxy("--threads", 4)
    first, *others = (cluster.connect(process.name) for _ in range(17))
    sha = first.call("SCRIPT", "LOAD", "return redis.call('incr', KEYS[1])")
    assert [other.call("EVALSHA", sha, 1, "n") for other in others] == list(range(1, 17))


def test_a_flushed_script_runs_in_no_request_that_carries_it(cluster):
    proxy = cluster.connect(cluster.add_proxy("--timeout-ms", 50_000).name)
    source = "return redis.call('incr', KEYS[1])"
    script = ("EVALSHA", proxy.call("SCRIPT", "LOAD", source), 1, "flushed")
    assert proxy.call("ONCE", 7, 1, 0, *script) == 1
    assert proxy.call("SCRIPT", "FLUSH") == "OK"
    assert proxy.pipeline([("MULTI",), script, ("EXEC",)])[-1][0].startswith("NOSCRIPT")
    assert proxy.call("ONCE", 7, 2, 0, *script).startswith("NOSCRIPT")
    assert proxy.call("ONCE", 7, 1, 0, *script) == 1
    assert proxy.call("SCRIPT", "LOAD", source) == script[1]
    assert proxy.pipeline([("MULTI",), script, ("EXEC",)])[-1] == [2]


def test_mget_and_pipelines_span_slots_and_keep_each_keys_order(proxy):
    keys, counts, rng = [f"k{i}" for i in range(30)], {}, random.Random(1)
    commands, expected = [("HSET", "hash", "f", 1)], [1]
    for _ in range(3000):
        key, some = rng.choice(keys), rng.choices(keys, k=4)
        if rng.random() < 0.3:
            counts[key] = counts.get(key, 0) + 1
            commands.append(("INCR", key))
            expected.append(counts[key])
        else:
            commands += [("GET", key), ("MGET", *some, "hash")]
            values = [str(counts[one]) if one in counts else None for one in (key, *some)]
            expected += [values[0], [*values[1:], None]]
    assert proxy.pipeline(commands) == expected
    assert proxy.call("MGET", *keys * 2000) == [str(counts[key]) for key in keys] * 2000
    assert proxy.call("MSETNX", "k1", 1, "k2", 2).code == "CROSSSLOT"


def test_commands_on_many_keys_span_slots_as_in_one_redis(proxy, new_redis):
    redis, draw = new_redis()[1], random.Random(1)

    def command():
        name = draw.choice(["MSET", "MSET", "DEL", "UNLINK", "EXISTS", "TOUCH", "MGET"])
        keys = [f"{{{draw.randrange(700)}}}{draw.randrange(3)}" for _ in range(draw.choice([1, 2, 5, 50, 2000]))]
        words = [word for key in keys for word in (key, draw.random())] if name == "MSET" else keys
        return name, *words[:-1 if len(words) > 2 and draw.random() < 0.1 else None]

    for _ in range(10):
        batch = [command() for _ in range(20)]
        assert proxy.pipeline(batch) == redis.pipeline(batch)
    # These promise more than each slot can keep by itself.
    for request in [("MSETNX", "a", 1, "b", 2), ("ONCE", 1, 1, 0, "DEL", "a", "b"), ("RENAME", "a", "b")]:
        assert proxy.call(*request).code == "CROSSSLOT"
    assert proxy.pipeline([("MULTI",), ("DEL", "a", "b"), ("EXEC",)])[1].code == "CROSSSLOT"


def test_a_split_write_that_is_refused_only_in_part_is_uncertain(new_cluster):
    cluster = new_cluster(servers=6, memory="64M", disks=False)
    cluster.admin("move", "1-1", "--to", cluster.outsiders(cluster.tablet(0))[0], "--new-backups")
    proxy, number = cluster.connect(cluster.add_proxy().name), itertools.count()
    while proxy.call("SET", key_in(0, next(number)), "v" * 100_000) == "OK":
        pass
    value = "v" * 1_000_000
    assert proxy.call("MSET", key_in(0, "full"), value, key_in(1), value).code == "UNCERTAIN"
    assert proxy.pipeline([("EXISTS", key_in(0, "full")), ("EXISTS", key_in(1))]) == [0, 1]


def test_versions_and_a_clients_own_once_pass_through(proxy):
    version = proxy.call("SETV", "k", "a", "ONCE", 1, 1)
    assert proxy.call("SETV", "k", "b", "NX") == f"CONFLICT {version}"
    assert proxy.call("SETV", "k", "b", "ONCE", 1, 1) == version
    assert proxy.call("GETV", "k") == ["a", version]
    assert proxy.call("DELV", "k", "IFVERSION", version) > version
    assert proxy.pipeline([("ONCE", 1, 2, 0, "INCR", "n")] * 2) == [1, 1]


def test_a_repeat_that_waited_for_a_paused_proxy_is_not_passed_on(cluster, proxy):
    write = ("ONCE", 1, 1, 0, "INCR", "n")
    assert proxy.call(*write) == 1
    cluster["p1"].pause()
    proxy.send(*write)
    # The proxy cannot tell how much of the 60 s its client had used, so it allows itself only 8.
    time.sleep(8.5)
    cluster["p1"].resume()
    assert proxy.read().code == "UNCERTAIN"
    wait_until(lambda: proxy.call(*write) == 1, "the first outcome")


def test_a_write_is_not_passed_on_after_its_deadline(proxy):
    now = proxy.call("GIMBAL", "DEADLINE")
    assert proxy.pipeline([("GIMBAL", "DEADLINE", now - 1), ("SET", "k", 1)])[1].code == "UNCERTAIN"
    assert proxy.call("GET", "k") is None


def test_a_watch_holds_across_a_move_and_notices_a_write(cluster, proxy):
    key, other = key_in(20), cluster.connect("p1")
    transaction = [("MULTI",), ("INCR", key), ("PING",), ("EXEC",)]
    assert proxy.pipeline([("SET", key, 1), ("WATCH", key)]) == ["OK", "OK"]
    cluster.admin("move", "10-29", "--to", cluster.outsiders(cluster.tablet(20))[0])
    assert proxy.pipeline(transaction)[-1] == [2, "PONG"]
    assert proxy.call("WATCH", key) == "OK"
    assert other.call("SET", key, 2) == "OK"
    assert proxy.pipeline([*transaction, ("GET", key)])[-2:] == [None, "2"]
    assert proxy.pipeline([("MULTI",), ("GET", "a"), ("GET", "b"), ("EXEC",)])[-1].code == "CROSSSLOT"


def test_scan_dbsize_and_flushall_cover_the_cluster_while_slots_move(cluster, proxy):
    records = load(cluster.client(), (0, SLOTS - 1), SLOTS)
    cursor, keys = proxy.call("SCAN", 0, "COUNT", 1000)
    # Slots that the scan has passed, and others that it has not, change hands.
    for slots, server in (("0-1500", "s2"), ("9000-12000", "s1")):
        cluster.admin("move", slots, "--to", server)
    while cursor != "0":
        cursor, more = proxy.call("SCAN", cursor, "COUNT", 1000)
        keys += more
    assert sorted(keys) == sorted(records)
    assert proxy.pipeline([("SET", "one more", 1), ("DBSIZE",), ("FLUSHALL",), ("SET", "k", 1), ("DBSIZE",)]) == [
        "OK", SLOTS + 1, "OK", "OK", 1]


def test_a_deadline_that_has_passed_stops_only_writes(proxy):
    proxy.call("GIMBAL", "DEADLINE", 1)
    assert str(proxy.call("SET", "k", 1)).startswith("UNCERTAIN")
    assert proxy.pipeline([("DBSIZE",), ("MULTI",), ("GET", "k"), ("EXEC",), ("WATCH", "k")]) == [0, "OK", "QUEUED", [None], "OK"]


def test_a_late_key_is_a_tryagain_element_and_never_nil(new_cluster):
    cluster = new_cluster(servers=6, disks=False)
    stopped = members(cluster.tablet(0))
    # Slot 1 goes to the three other servers.
    cluster.admin("move", "1-1", "--to", cluster.outsiders(cluster.tablet(0))[0], "--new-backups")
    process = cluster.add_proxy("--read-deadline-ms", 500, "--timeout-ms", 30_000)
    proxy = cluster.connect("p1")
    late, other = key_in(0), key_in(0, "other")
    assert proxy.pipeline([("SET", late, "v"), ("SET", key_in(1), "w")]) == ["OK", "OK"]
    pause_together([cluster[name] for name in stopped])
    wait_until(lambda: proxy.call("MGET", late, key_in(1))[1] == "w", "the other key to be served")
    replies = proxy.pipeline([("MGET", late, key_in(1)), ("MGET", late, other), ("GET", late), ("PING",)])
    assert [reply.code for reply in (replies[0][0], *replies[1], replies[2])] == ["TRYAGAIN"] * 4
    assert replies[3] == "PONG"
    assert metric(process, "late_total") >= 3
    for name in stopped:
        cluster[name].resume()
    wait_until(lambda: proxy.call("GET", late) == "v", "the key to be served again")


def test_a_late_key_does_not_make_those_behind_it_late(new_cluster):
    cluster = new_cluster(servers=6, disks=False)
    stopped = [cluster[name] for name in members(cluster.tablet(0))]
    cluster.admin("move", "1-1", "--to", cluster.outsiders(cluster.tablet(0))[0], "--new-backups")
    process = cluster.add_proxy("--timeout-ms", 50_000)
    proxy, keys = cluster.connect("p1"), [key_in(1, n) for n in range(10_000)]
    assert proxy.call("MSET", *[word for key in keys for word in (key, key)]) == "OK"
    pause_together(stopped)
    proxy.socket.sendall(encode("MGET", key_in(0), *keys))
    try:
        wait_until(lambda: metric(process, "read_seconds_count") >= len(keys), "the other keys to be read", timeout=30)
    finally:
        for server in stopped:
            server.resume()
    assert proxy.read() == [None, *keys]


@pytest.mark.parametrize("commands", [[("SCAN", 0)], [("DBSIZE",)], [("MULTI",), ("GET", "k"), ("EXEC",)]],
                         ids=["scan", "dbsize", "exec"])
def test_the_read_deadline_covers_every_kind_of_read(new_cluster, commands):
    cluster = new_cluster(servers=3, disks=False)
    proxy = cluster.connect(cluster.add_proxy("--read-deadline-ms", 100, "--timeout-ms", 50_000).name)
    assert proxy.call("SET", "k", 1) == "OK"
    pause_together(cluster.servers)
    proxy.socket.settimeout(25)
    try:
        assert proxy.pipeline(commands)[-1].code == "TRYAGAIN"
    finally:
        for server in cluster.servers:
            server.resume()


def test_the_timeout_counts_from_arrival_also_behind_writes_to_the_same_key(cluster):
    proxy = cluster.connect(cluster.add_proxy("--timeout-ms", 10).name)
    wait_until(lambda: proxy.call("SET", "k", 0) == "OK", "the proxy to connect")
    # They go one at a time, and each is a round trip to the owner and another to its backups.
    assert proxy.pipeline([("SETV", "k", 1)] * 500)[-1].code == "TRYAGAIN"


def test_flushall_empties_a_full_cluster(new_cluster):
    cluster = new_cluster(servers=3, memory="64M", disks=False)
    proxy, number = cluster.connect(cluster.add_proxy().name), itertools.count()
    for size in (100_000, 1000, 1):
        while proxy.call("SET", key_in(0, next(number)), "v" * size) == "OK":
            pass
    assert proxy.pipeline([("FLUSHALL",), ("DBSIZE",)]) == ["OK", 0]


def test_a_full_cluster_lets_elements_be_removed(new_cluster):
    cluster = new_cluster(servers=3, memory="64M", disks=False)
    proxy, number = cluster.connect(cluster.add_proxy().name), itertools.count()
    small, large = key_in(0, "small"), key_in(0, "large")
    assert proxy.pipeline([("SADD", small, 1, 2), ("SADD", large, *range(5000))]) == [2, 5000]
    for size in (100_000, 1000, 1):
        while proxy.call("SET", key_in(0, next(number)), "v" * size) == "OK":
            pass
    assert proxy.pipeline([("SREM", small, 1), ("SREM", large, 1)]) == [1, 1]


def test_large_replies_wait_for_a_client_that_sends_all_before_it_reads(cluster):
    process = cluster.add_proxy("--memory", "128M")
    proxy, keys = cluster.connect("p1"), [f"k{i}" for i in range(100)]
    assert set(proxy.pipeline([("SET", key, key.ljust(MIB)) for key in keys])) == {"OK"}
    replies = proxy.pipeline([*(("GET", key) for key in keys * 3), *[("ECHO", "e" * MIB)] * 10, ("DEL", keys[0])])
    assert [reply[:3].strip() for reply in replies[:300]] == keys * 3 and replies[-1] == 1
    assert process.peak_resident_bytes() < 128 * MIB


def test_pops_wait_for_a_client_that_has_not_taken_the_earlier_values(new_cluster):
    cluster = new_cluster(servers=3, memory="1G", disks=False)
    process = cluster.add_proxy("--timeout-ms", 50_000)
    client, proxy, keys = cluster.client(), cluster.connect("p1"), [f"k{i}" for i in range(300)]
    assert {client.call("SET", key, key.ljust(MIB)) for key in keys} == {"OK"}
    proxy.socket.sendall(b"".join(encode("GETDEL", key) for key in keys))
    wait_until(lambda: metric(process, "commands_total") >= 300 and metric(process, "requests_in_flight") == 0,
               "the proxy to send all that it will")
    assert [proxy.read().strip() for _ in keys] == keys


def test_no_two_clients_have_one_id_though_they_are_on_different_threads(cluster):
    cluster.add_proxy("--threads", 2)
    clients = [cluster.connect("p1") for _ in range(16)]
    assert len({client.call("CLIENT", "ID") for client in clients}) == len(clients)


@pytest.mark.cpus(5)
def test_every_command_at_its_largest_harms_nobody_else(new_cluster):
    cluster = new_cluster(servers=3, memory="1G", disks=False)
    process = cluster.add_proxy("--memory", "256M")
    with hostile.innocent_client(process.port) as answers:
        for _ in hostile.attack(process.port):
            pass
    print(f"the slowest answer took {max(answer[1] for answer in answers):.2f} s")
    assert answers and [answer for answer in answers if answer[3] is not None or answer[1] > 2] == []
    assert process.peak_resident_bytes() <= 1.1 * 256 * MIB


def test_a_crowd_that_reads_large_values_does_not_make_a_short_request_time_out(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    process, keys = cluster.add_proxy(), [key_in(hostile.SLOT, number) for number in range(50)]
    assert {cluster.client().call("SET", key, "v" * MIB) for key in keys} == {"OK"}
    with hostile.innocent_client(process.port) as answers:
        hostile.exchange(process.port, [b"".join(encode("GET", key) for key in keys)] * 200)
    assert answers and [answer for answer in answers if answer[3] is not None] == []


def test_many_long_pipelines_wait_instead_of_being_refused(cluster):
    process = cluster.add_proxy("--memory", "128M", "--timeout-ms", 50_000)
    clients = [cluster.connect("p1") for _ in range(50)]
    for server in cluster.servers:
        server.pause()
    for client in clients:
        client.socket.sendall(b"".join(encode("GET", number) for number in range(500)))
    wait_until(lambda: 8000 <= metric(process, "commands_total") == metric(process, "commands_total"),
               "the proxy to read all that it will")
    for server in cluster.servers:
        server.resume()
    assert {client.read() for client in clients for _ in range(500)} == {None}


def test_idle_clients_cannot_take_the_descriptors_that_reach_the_cluster(cluster):
    process = cluster.add_proxy()
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (256, 256))
    first = cluster.connect("p1")
    assert first.call("SET", "k", "v") == "OK"
    for _ in range(300):
        with contextlib.suppress(ConnectionError):
            cluster.connect("p1").call("PING")
    # A scan needs new connections, to the shards themselves.
    assert first.scan("COUNT", 1000) == ["k"]


def test_a_transaction_that_only_reads_stores_nothing(new_cluster):
    cluster = new_cluster(servers=3, memory="64M", disks=False)
    proxy, large = cluster.connect(cluster.add_proxy().name), "v" * MIB
    assert proxy.call("SET", "k", large) == "OK"
    for watches in ([0], [1, "k", *proxy.call("STAMP", "k")]):
        for _ in range(70):
            assert proxy.call("TRANSACT", "k", *watches, 2, "GET", "k") == [large]
    assert proxy.call("TRANSACT", "k", 0, 2, "STRLEN", "k", 2, "DEL", "k") == [MIB, 1]


def test_a_request_that_is_too_large_to_relay_is_refused_alone(cluster, proxy):
    assert proxy.call("DEL", *["k"] * 65_535).startswith("ERR request too large")
    assert proxy.call("PING") == "PONG"
    assert proxy.call("GIMBAL", "MULTIPLEX").code == "ERR"
    assert metric(cluster["p1"], "connections") == 1


def test_unix_socket_restart_and_sigterm(cluster, tmp_path):
    path = tmp_path / "proxy.sock"
    process = cluster.add_proxy("--socket", path, "--threads", 2)
    process.restart()
    wait_until(lambda: get(process.port + 1, "/readyz").status == 200, "the proxy to be ready")
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(str(path))
        client.sendall(encode("SET", "k", "v") + encode("GET", "k"))
        client.shutdown(socket.SHUT_WR)
        assert client.makefile("rb").read() == b"+OK\r\n$1\r\nv\r\n"

    # The write cannot commit until the backup is back, or is replaced.
    backup, proxy = cluster[cluster.tablet(0)["backups"][0]], cluster.connect("p1")
    before = metric(process, "commands_total")
    backup.pause()
    proxy.send("INCR", key_in(0))
    wait_until(lambda: metric(process, "commands_total") > before, "the proxy to read the request")
    process.terminate()
    backup.resume()
    assert proxy.read() == 1
    assert process.wait() == 0 and not path.exists()


def test_tls_and_users_on_both_sides(new_cluster):
    cluster = new_cluster(servers=3, kind=SecureCluster)
    process, secrets = cluster.add_proxy(), cluster.secrets
    writer, reader = cluster.connect("p1"), cluster.connect("p1")
    assert [reply.code for reply in writer.pipeline([("GET", "a"), ("MGET", "a", "b"), ("DBSIZE",)])] == ["NOAUTH"] * 3
    assert writer.pipeline([("AUTH", secrets.values["password"]), ("SET", "a", 1)]) == ["OK", "OK"]
    assert reader.pipeline([("AUTH", "reader", secrets.values["reader"]), ("MGET", "a", "b")]) == ["OK", ["1", None]]
    for command in ("DEL a", "FLUSHALL", "ONCE 1 1 0 DEL a", "TRANSACT a 0 2 DEL a"):
        assert reader.call(*command.split()).code == "NOPERM"
    with Connection(process.port) as plain, pytest.raises((ConnectionError, ValueError)):
        plain.call("PING")

    secrets["users"].write_text(f"default read-write {secrets.values['password']} +@scripting\n")
    os.kill(process.pid, signal.SIGHUP)
    wait_until(lambda: "reloaded" in process.log(), "the reload")
    assert reader.call("MGET", "a", "b").code == "NOAUTH"
    assert writer.call("GET", "a") == "1"


def test_a_change_to_its_own_login_does_not_reach_its_clients(new_cluster):
    cluster = new_cluster(servers=3, kind=SecureCluster)
    cluster.add_proxy("--timeout-ms", 30_000)
    proxy, password = cluster.connect("p1"), cluster.secrets.values["password"]
    assert proxy.pipeline([("AUTH", password), ("INCR", "n")]) == ["OK", 1]
    cluster.secrets["users"].write_text(f"default read-write {password} max-rate=1000000\n")
    for server in cluster.servers:
        os.kill(server.pid, signal.SIGHUP)
        wait_until(lambda: "reloaded" in server.log(), "the reload")
    assert proxy.pipeline([("INCR", "n"), ("GET", "n"), ("DBSIZE",)]) == [2, "2", 1]


def test_it_refuses_to_listen_beyond_loopback_without_credentials():
    result = run_gimbal("proxy", "--servers", "127.0.0.1:1", "--bind", "0.0.0.0")
    assert result.returncode == 2 and "--token-file, --users-file" in result.stderr


def test_a_wrong_address_is_named(request, tmp_path):
    assert run_gimbal("proxy", "--servers", "nowhere").returncode == 2
    ports = PortBlock()
    request.addfinalizer(ports.release)
    nobody = f"127.0.0.1:{ports.first + 2}"
    command = [GIMBAL, "proxy", "--servers", nobody, "--port", ports.first, "--timeout-ms", 200]
    process = Process("p1", ports.first, command, tmp_path).start()
    request.addfinalizer(process.kill)
    wait_until(lambda: f"{nobody} could not be reached" in process.log(), "the warning")
    assert get(process.port + 1, "/readyz").status == 503
    with Connection(process.port) as proxy:
        assert re.fullmatch(f"TRYAGAIN .*{nobody}.*", proxy.call("GET", "k"))


@pytest.mark.parametrize("client", ["stock", "gimbal"])
def test_the_load_generator_runs_through_it(cluster, client):
    process = cluster.add_proxy()
    result = run_gimbal("bench", "--servers", process.address, "--client", client, "--load",
                        "--auction", 40, "--keys", 10_000, "--rate", 4000, "--duration", 1)
    assert result.returncode == 0, result.stdout + result.stderr
    assert metric(process, "read_seconds_count") > 0
