"""Collections of 100,000 elements, in real servers."""

import time

import pytest

from harness import key_in, members, wait_until

SIZE = 100_000
HASH, SORTED_SET, SET = (key_in(0, name) for name in ("hash", "sorted", "set"))


def fill(client, size=SIZE):
    batch = size // 20
    for first in range(0, size, batch):
        numbers = range(first, first + batch)
        # In a pipeline, the time that each may wait would run while the others are served.
        assert client.call("HSET", HASH, *(word for i in numbers for word in (f"f{i}", i))) == batch
        assert (
            client.call("ZADD", SORTED_SET, *(word for i in numbers for word in (i, f"m{i}")))
            == batch
        )
        assert client.call("SADD", SET, *numbers) == batch


def assert_filled(client, size):
    assert sorted(map(int, client.call("HVALS", HASH))) == list(range(size))
    assert client.call("ZRANGE", SORTED_SET, 0, -1) == [f"m{i}" for i in range(size)]
    assert client.call("ZRANK", SORTED_SET, f"m{size * 3 // 4}") == size * 3 // 4
    assert sorted(map(int, client.call("SMEMBERS", SET))) == list(range(size))


def bytes_in_slot(cluster):
    return next(
        tablet["bytes"] for tablet in cluster.status()["tablets"] if tablet["slots"][0] == 0
    )


# Under ThreadSanitizer, reading the larger ones takes longer than any request may.
@pytest.mark.parametrize("size", [SIZE, pytest.param(5000, marks=pytest.mark.sanitized)])
def test_they_outlive_a_move_a_crash_and_a_shutdown_and_only_their_keys_show(new_cluster, size):
    cluster = new_cluster(servers=5)
    fill(cluster.client(), size)
    target = next(
        server.name for server in cluster.servers if server.name not in members(cluster.tablet(0))
    )
    cluster.admin(
        "move", "0-0", "--to", target, "--ownership-first", "--max-rate", 20 * size, "--no-wait"
    )
    cluster.wait_for(lambda status: status["tablets"][0]["owner"] == target, "the handover")
    assert_filled(cluster.client(), size)
    cluster[target].restart()
    # A server that joins after the shutdown has begun is not told to stop.
    cluster.wait_admitted()
    cluster.wait_healthy()
    cluster.admin("shutdown")
    for server in cluster.servers:
        assert server.wait() == 0
    for server in cluster.servers:
        server.start()
    cluster.wait_settled()
    assert_filled(cluster.client(), size)
    owner = cluster.connect(cluster.tablet(0)["owner"])
    assert sorted(owner.scan()) == sorted([HASH, SORTED_SET, SET]) and owner.call("DBSIZE") == 3


def test_their_memory_comes_back_however_they_go(new_cluster):
    cluster = new_cluster(servers=3)
    client = cluster.client()
    fill(client)
    wait_until(lambda: bytes_in_slot(cluster) > 4_000_000, "the pages to be counted")
    assert client.pipeline([("DEL", HASH), ("SET", SORTED_SET, "v"), ("PEXPIRE", SET, 1)]) == [
        1,
        "OK",
        1,
    ]
    wait_until(lambda: bytes_in_slot(cluster) < 100, "the pages to go")


@pytest.mark.parametrize("others", [1, 1000])
@pytest.mark.parametrize("key_expires", [False, True])
def test_a_backup_answers_for_a_field_that_has_just_expired(new_cluster, others, key_expires):
    cluster = new_cluster(servers=3)
    client, backup = cluster.client(), cluster.connect(cluster.tablet(0)["backups"][0])
    assert backup.call("READONLY") == "OK"
    assert client.call("HSET", HASH, *(word for i in range(others) for word in (i, i))) == others
    assert not key_expires or client.call("EXPIRE", HASH, 1000) == 1
    for _ in range(5):
        assert client.call("HSETEX", HASH, "PX", 20, "FIELDS", 1, "ad", 1) == 1
        time.sleep(0.03)
        assert backup.pipeline([("HGET", HASH, "ad"), ("HLEN", HASH)]) == [None, others]


def test_a_full_server_lets_elements_be_removed(new_cluster):
    cluster = new_cluster(servers=3, memory="64M")
    client = cluster.client()
    fill(client)
    for size in (100_000, 100):
        number = 0
        while client.call("SET", key_in(0, f"{size}:{number}"), "v" * size) == "OK":
            number += 1
    assert client.call("SADD", SET, "x" * 60_000).code == "OOM"
    assert client.pipeline(
        [
            ("HDEL", HASH, "f1"),
            ("ZREMRANGEBYRANK", SORTED_SET, 0, 99),
            ("SREM", SET, 1),
            ("HPEXPIRE", HASH, 60_000, "FIELDS", 1, "f2"),
        ]
    ) == [1, 100, 1, [1]]
    assert client.call("ZREMRANGEBYSCORE", SORTED_SET, "-inf", SIZE // 2) == SIZE // 2 - 99
    assert len(client.call("SPOP", SET, SIZE // 2)) == SIZE // 2
    assert client.call("DEL", SET) == 1


@pytest.mark.parametrize("attack", ["many sources", "a long range"])
def test_a_read_takes_little_memory_beside_the_data(new_cluster, attack):
    cluster = new_cluster(servers=3, disks=False)
    client, owner = cluster.client(), cluster[cluster.tablet(0)["owner"]]
    if attack == "many sources":
        client.call("SADD", SET, *(bytes([high, low]) for high in range(2) for low in range(250)))
        requests = [(name, *[SET] * 20_000) for name in ("SUNION", "SINTER")]
    else:
        for first in range(0, 800_000, 2000):
            words = (word for i in range(first, first + 2000) for word in (i, i))
            assert client.call("ZADD", SORTED_SET, *words) == 2000
        requests = [("ZRANGE", SORTED_SET, 0, -1), ("ZDIFFSTORE", SET, 1, SORTED_SET)]
    before = owner.peak_resident_bytes()
    for request in requests:
        assert "too long" in client.call(*request)
    assert owner.peak_resident_bytes() - before < 25 * 2**20
