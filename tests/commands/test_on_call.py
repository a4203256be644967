"""What the engineer on call asks a node."""

import re
import resource
import socket
import subprocess
import time

import pytest

from harness import key_in, wait_until


@pytest.fixture(params=["server", "proxy"])
def door(request, cluster):
    """The owner of slot 5, or a proxy."""
    return cluster.add_proxy() if request.param == "proxy" else cluster[cluster.tablet(5)["owner"]]


def info(connection, section):
    return dict(re.findall(r"([\w|]+):(\S+)", connection.call("INFO", section)))


def address_of(connection):
    return "%s:%d" % connection.socket.getsockname()


def redis_cli(port, *words):
    command = ["redis-cli", "-p", str(port), *words]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def test_hits_misses_expiries_and_redirections_are_counted(cluster):
    owner = cluster.tablet(5)["owner"]
    node = cluster.connect(owner)
    foreign = next(tablet for tablet in cluster.status()["tablets"] if tablet["owner"] != owner)
    node.pipeline([("SET", key_in(5), 1), ("SET", key_in(5, "brief"), 1, "PX", 1)])
    node.pipeline([("GET", key_in(5)), ("MGET", key_in(5), key_in(5, "a"), key_in(5, "b"))])
    assert node.call("GET", key_in(foreign["slots"][0])).code == "MOVED"
    wait_until(lambda: info(node, "stats")["expired_keys"] == "1", "the key to expire")
    stats = info(node, "stats")
    assert (stats["keyspace_hits"], stats["keyspace_misses"]) == ("2", "2")
    assert info(node, "errorstats") == {"errorstat_MOVED": "count=1"}
    assert re.match("calls=1,.*rejected_calls=1,", info(node, "commandstats")["cmdstat_get"])


def test_commands_are_counted_under_their_own_names(cluster, door):
    node, key = cluster.connect(door.name), key_in(5)
    node.pipeline([("INCR", key), ("ONCE", 1, 1, 0, "INCR", key), ("HGET", key, "f"), ("NOPE",)])
    stats = info(node, "commandstats")
    assert re.match("calls=2,.*failed_calls=0", stats["cmdstat_incr"])
    assert re.match("calls=1,.*failed_calls=1", stats["cmdstat_hget"])
    assert info(node, "stats")["total_error_replies"] == "2"


def test_the_slow_log_names_the_key_behind_a_proxy_and_at_its_server(cluster):
    proxy, key = cluster.connect(cluster.add_proxy().name), key_in(5, "k" * 100)
    tablet = cluster.tablet(5)
    assert proxy.pipeline([("CLIENT", "SETNAME", "bidder"), ("GET", key_in(5))]) == ["OK", None]
    cluster[tablet["backups"][0]].pause()
    proxy.send("INCR", key)
    time.sleep(0.1)
    cluster[tablet["backups"][0]].resume()
    assert proxy.read() == 1
    request = ["incr", f"{key[:60]}... ({len(key) - 60} more bytes)", "(slot 5)"]
    assert proxy.call("SLOWLOG", "GET")[0][3:] == [request, address_of(proxy), "bidder"]
    at_server = cluster.connect(tablet["owner"]).call("SLOWLOG", "GET")[0]
    assert at_server[3] == request and at_server[4].startswith("127.")


@pytest.mark.sanitized
def test_connections_are_listed_and_ended(cluster, door):
    operator, one, other = (cluster.connect(door.name) for _ in range(3))
    ids = [connection.call("CLIENT", "ID") for connection in (operator, one, other)]
    one.pipeline([("CLIENT", "SETNAME", "bidder"), ("GET", key_in(5))])
    line = operator.call("CLIENT", "LIST", "ID", ids[1])
    assert re.fullmatch(f"id={ids[1]} addr={address_of(one)} name=bidder .* cmd=get .*\n", line)
    assert all(f"id={number} " in operator.call("CLIENT", "LIST") for number in ids)
    assert operator.call("CLIENT", "KILL", address_of(one)) == "OK"
    assert operator.call("CLIENT", "KILL", "ID", ids[2]) == 1
    assert operator.call("CLIENT", "KILL", "ID", ids[0]) == 0
    assert operator.call("CLIENT", "KILL", "ID", ids[0], "SKIPME", "no") == 1
    for connection in one, other, operator:
        with pytest.raises(ConnectionError):
            connection.read()


def test_leaked_connections_are_found_and_ended_by_their_age(cluster, door):
    operator, leaked, busy = (cluster.connect(door.name) for _ in range(3))
    leaked_id, busy_id = (connection.call("CLIENT", "ID") for connection in (leaked, busy))

    def seconds(field, number):
        return int(re.search(f" {field}=(\\d+)", operator.call("CLIENT", "LIST", "ID", number))[1])

    wait_until(lambda: seconds("idle", leaked_id) >= 2 and seconds("age", busy_id) >= 2, "age")
    for option in "IDLE", "MAXAGE":
        assert operator.call("CLIENT", "KILL", option, 0).code == "ERR"
        assert operator.call("CLIENT", "KILL", option, 3600) == 0
    # A connection that asks has just been heard.
    assert " idle=0 " in busy.call("CLIENT", "INFO")
    assert busy.call("CLIENT", "KILL", "ID", busy_id, "IDLE", 2, "SKIPME", "no") == 0
    assert operator.call("CLIENT", "KILL", "ID", leaked_id, "IDLE", 2) == 1
    assert operator.call("CLIENT", "KILL", "ID", busy_id, "MAXAGE", 2) == 1
    for connection in leaked, busy:
        with pytest.raises(ConnectionError):
            connection.read()


def test_info_tells_what_the_process_uses(cluster, door):
    node = cluster.connect(door.name)
    assert int(info(node, "memory")["used_memory_rss"]) > 1 << 20
    assert sum(map(float, info(node, "cpu").values())) > 0
    assert info(node, "stats")["rejected_connections"] == "0"


def test_a_client_that_has_said_all_keeps_its_connection_until_it_has_its_replies(cluster, door):
    """The kernel would keep the rest of a closed socket's output only for some minutes."""
    operator, late, value = cluster.connect(door.name), cluster.connect(door.name), "v" * 400_000
    assert operator.call("SET", key_in(5), value) == "OK"
    number = late.call("CLIENT", "ID")
    late.send("GET", key_in(5))
    late.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: "cmd=get" in operator.call("CLIENT", "LIST", "ID", number), "its request")
    time.sleep(0.2)
    assert operator.call("CLIENT", "LIST", "ID", number) != ""
    assert late.read() == value
    wait_until(lambda: operator.call("CLIENT", "LIST", "ID", number) == "", "it to be closed")


def test_reset_makes_a_connection_new(cluster, door):
    node = cluster.connect(door.name)
    node.pipeline([("HELLO", 3, "SETNAME", "bidder"), ("MULTI",), ("SET", key_in(5), 1)])
    assert node.pipeline([("RESET",), ("GET", key_in(5))]) == ["RESET", None]
    assert re.search("name= .* flags=N .* resp=2", node.call("CLIENT", "INFO"))


def test_a_slots_keys_are_counted_and_listed(cluster, door):
    node, keys = cluster.connect(door.name), [key_in(5, number) for number in range(1000)]
    node.pipeline([("SET", key, 1) for key in keys] + [("SET", key_in(6), 1)])
    keys.append(key_in(5, "set"))
    assert node.call("SADD", keys[-1], *range(5000)) == 5000
    assert node.call("CLUSTER", "COUNTKEYSINSLOT", 5) == len(keys)
    assert sorted(node.call("CLUSTER", "GETKEYSINSLOT", 5, 2000)) == sorted(keys)
    assert len(set(node.call("CLUSTER", "GETKEYSINSLOT", 5, 7)) & set(keys)) == 7
    assert node.call("CLUSTER", "COUNTKEYSINSLOT", 16384).code == "ERR"


def test_redis_cli_finds_the_large_key_and_the_hot_one(cluster, door):
    node, large, hot = cluster.connect(door.name), key_in(0, "large"), key_in(5, "hot")
    for first in range(0, 20_000, 2000):
        node.call("ZADD", large, *(f"{i:010}" for i in range(first, first + 2000) for _ in "sm"))
    usage = node.call("MEMORY", "USAGE", large)
    wait_until(lambda: 0.6 < cluster.tablet(0)["bytes"] / usage < 1.5, "a like count of bytes")
    node.pipeline([("SET", key_in(5, number), 1) for number in range(500)])
    node.pipeline([("INCR", hot)] * 3000)
    assert re.search(f"Biggest +zset found .*{re.escape(large)}", redis_cli(door.port, "--memkeys"))
    hottest = re.search(
        r"hot key found with counter: \d+\s+keyname: (\S+)", redis_cli(door.port, "--hotkeys")
    )
    assert hot in hottest[1]


def test_thousands_of_connections_are_listed_and_killed(new_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = new_cluster(servers=3, threads=2, memory="1G", disks=False)
    ids = [cluster.connect("s1").call("CLIENT", "ID") for _ in range(5000)]
    operator = cluster.connect("s1")
    for killed, victim in enumerate(ids[:10]):
        assert operator.call("CLIENT", "LIST").count("\n") == len(ids) + 1 - killed
        assert operator.call("CLIENT", "KILL", "ID", victim) == 1
        wait_until(lambda: operator.call("CLIENT", "LIST", "ID", victim) == "", "the victim to go")
