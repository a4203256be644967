"""DUMP and RESTORE, to and from a real Redis."""

import random
import time

from harness import Connection, Error, key_in, wait_until
from stored.redis_sample import COMMANDS, KEYS, LATER, held_by


def dump(server, key):
    return server.call("DUMP", key).encode("latin-1")


def carry(key, source, target):
    deadline = max(source.call("PEXPIRETIME", key), 0)
    assert target.call("RESTORE", key, deadline, dump(source, key), "ABSTTL") == "OK", key


def test_values_go_in_and_back_through_the_proxy(new_cluster, new_redis):
    cluster = new_cluster(servers=3, disks=False)
    (_, source), (_, back) = new_redis(), new_redis("--sanitize-dump-payload", "yes")
    source.pipeline(COMMANDS)
    source.call("SET", "largest", random.randbytes(1 << 20))
    source.call("RPUSH", "megabytes", *(random.randbytes(100_000) for _ in range(30)))
    with Connection(cluster.add_proxy().port) as proxy:
        for key in [*KEYS, "largest", "megabytes"]:
            carry(key, source, proxy)
            carry(key, proxy, back)
            assert held_by(source, key) == held_by(proxy, key) == held_by(back, key), key


def test_restore_answers_as_redis_does(new_cluster, new_redis):
    gimbal, (_, redis) = new_cluster(servers=3, disks=False).client(), new_redis()
    redis.call("SADD", "set", "a")
    good = dump(redis, "set")
    for words in [
        (0, good),
        (0, good),
        ("x", b"bad"),
        (LATER, good, "replace", "absttl"),
        (0, good[:-1] + b"?", "REPLACE"),
        (0, b"", "REPLACE"),
        (-1, good, "REPLACE"),
        ("x", good, "REPLACE"),
        (0, good, "REPLACE", "IDLETIME", 5),
        (0, good, "REPLACE", "FREQ", 255),
        (0, good, "FREQ", 256),
        (0, good, "FREQ", "x"),
        (0, good, "FREQ"),
        (0, good, "IDLETIME", -1),
        (0, good, "IDLETIME", 1, "FREQ", 1),
        (1, good, "ABSTTL"),
        (1, good, "ABSTTL", "REPLACE"),
    ]:
        ours, theirs = (server.call("RESTORE", "k", *words) for server in (gimbal, redis))
        assert ours == theirs and held_by(gimbal, "k") == held_by(redis, "k"), words
    assert gimbal.call("DUMP", "k") is None
    assert isinstance(gimbal.call("DUMP", "k", "more"), Error)
    assert gimbal.call("RESTORE", "k", 3_600_000, good) == "OK"
    assert 3000 < gimbal.call("TTL", "k") <= 3600


def test_a_large_payload_under_once_in_a_transaction_and_on_a_full_server(new_cluster):
    cluster = new_cluster(servers=3, memory="64M", disks=False)
    owner, key = cluster.connect(cluster.tablet(0)["owner"]), key_in(0, "copy")
    owner.call("RPUSH", key_in(0), *["x" * 100_000] * 12)
    payload = dump(owner, key_in(0))
    named = ("ONCE", 7, f"1@{int(time.time() * 1000)}", 0, "RESTORE", key, 0, payload)
    assert owner.pipeline([named, ("RPUSH", key, 1), named, ("LLEN", key)]) == ["OK", 13, "OK", 13]
    again = ("RESTORE", key, 0, payload, "REPLACE")
    assert owner.pipeline([("MULTI",), again, ("LLEN", key), ("EXEC",)])[-1] == ["OK", 12]
    assert "too large" in owner.call("ONCE", 7, 2, 0, "SET", key, payload)

    for i in range(64):
        if (reply := owner.call("RESTORE", key_in(0, i), 0, payload)) != "OK":
            break
    assert reply.code == "OOM" and owner.call("EXISTS", key_in(0, i)) == 0
    assert owner.call("LLEN", key) == 12


def test_in_a_copy_that_is_filling(new_cluster):
    cluster = new_cluster(servers=4, disks=False)
    client, keys = cluster.client(), [key_in(0, i) for i in range(200)]
    client.pipeline([("SADD", key, *range(2000)) for key in keys])
    payload, target = dump(client, keys[0]), cluster.outsiders(cluster.tablet(0))[0]
    cluster.admin("move", "0", "--to", target, "--max-rate", "1K", "--ownership-first", "--no-wait")
    wait_until(lambda: cluster.tablet(0)["owner"] == target and cluster.tablet(0)["started"])

    def answer(*words):
        while (reply := client.call(*words)).startswith("TRYAGAIN"):
            pass
        return reply

    assert answer("DUMP", keys[1]).encode("latin-1") == payload
    assert answer("RESTORE", keys[2], 0, payload).code == "BUSYKEY"
    assert answer("RESTORE", keys[3], 1, payload, "ABSTTL", "REPLACE") == "OK"
    assert answer("TYPE", keys[3]) == "none"
