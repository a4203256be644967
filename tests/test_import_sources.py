"""gimbal import harms no source, and believes none that cannot show that it has everything."""

import concurrent.futures
import contextlib
import select
import socket

import pytest

from harness import run_gimbal, wait_until
from test_transfer import NOWHERE, transfer


def figure(redis, name):
    return int(redis.call("INFO").split(f"\n{name}:")[1].split()[0])


@pytest.mark.parametrize(
    "write",
    [
        lambda number: ("SET", number),
        lambda number: ("HSET", number, "f"),
        lambda number: ("RPUSH", "list"),
    ],
    ids=["strings", "hashes", "one list"],
)
def test_large_values_make_a_nearly_full_source_evict_nothing(new_cluster, new_redis, write):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(
        "--maxmemory-policy", "allkeys-lru"
    )
    source.call("RPUSH", "list", *range(5000))
    for number in range(100):
        source.call(*write(number), "x" * 500_000)
    keys = source.call("DBSIZE")
    assert (
        source.call("CONFIG", "SET", "maxmemory", figure(source, "used_memory") + 8 * 2**20)
        == "OK"
    )
    result = transfer(cluster, "import", "--redis", address)
    assert (result.returncode, source.call("DBSIZE")) == (0, keys), result.stderr
    assert cluster.connect(cluster.add_proxy("--timeout-ms", 50_000).name).call("DBSIZE") == keys


def import_around(cluster, address, change):
    """The change is made while the import waits for its first page of keys."""
    with concurrent.futures.ThreadPoolExecutor() as pool, socket.create_server(
        ("127.0.0.1", 0)
    ) as listener:
        changes = [change]

        def carry(one, other):
            with contextlib.suppress(OSError):
                while data := one.recv(65536):
                    if b"SCAN" in data and changes:
                        changes.pop()()
                    other.sendall(data)
            other.shutdown(socket.SHUT_RDWR)

        tool = pool.submit(
            transfer, cluster, "import", "--redis", f"127.0.0.1:{listener.getsockname()[1]}"
        )
        with contextlib.ExitStack() as sockets:
            while not tool.done():
                if select.select([listener], [], [], 0.01)[0]:
                    near = sockets.enter_context(listener.accept()[0])
                    far = sockets.enter_context(socket.create_connection(address.split(":")))
                    pool.submit(carry, near, far)
                    pool.submit(carry, far, near)
            pool.shutdown()
        return tool.result()


def test_evictions_during_an_import_are_a_failure(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis(
        "--maxmemory-policy", "allkeys-lru"
    )
    source.call("SET", "k", 1)
    squeeze = [("CONFIG", "SET", "maxmemory", 1), ("DBSIZE",), ("CONFIG", "SET", "maxmemory", 0)]
    result = import_around(cluster, address, lambda: source.pipeline(squeeze))
    assert result.returncode == 1 and "evicted 1 keys" in result.stderr


def two_nodes(new_redis):
    flags = (
        "--cluster-enabled",
        "yes",
        "--cluster-allow-replica-migration",
        "no",
        "--cluster-config-file",
    )
    (address, first), (other, spare) = new_redis(*flags, "first.conf"), new_redis(
        *flags, "spare.conf"
    )
    first.pipeline([("CLUSTER", "SET-CONFIG-EPOCH", 1), ("CLUSTER", "ADDSLOTSRANGE", 0, 16383)])
    spare.call("CLUSTER", "SET-CONFIG-EPOCH", 2)
    bus = spare.call("CLUSTER", "NODES").split("@")[1].split()[0].split(",")[0]
    first.call("CLUSTER", "MEET", *other.split(":"), bus)
    wait_until(
        lambda: all(
            "cluster_state:ok" in (info := node.call("CLUSTER", "INFO"))
            and "current_epoch:2" in info
            for node in (first, spare)
        )
        and spare.call("CLUSTER", "MYID") in first.call("CLUSTER", "NODES"),
        "the source to form",
    )
    return address, first, spare


def hand_over(slot, giver, taker):
    owner = taker.call("CLUSTER", "MYID")
    assert (
        taker.call("CLUSTER", "SETSLOT", slot, "IMPORTING", giver.call("CLUSTER", "MYID")) == "OK"
    )
    assert [node.call("CLUSTER", "SETSLOT", slot, "NODE", owner) for node in (taker, giver)] == [
        "OK",
        "OK",
    ]


def test_a_slot_that_left_and_came_back_is_a_failure(new_cluster, new_redis):
    cluster, (address, first, spare) = new_cluster(servers=3, disks=False), two_nodes(new_redis)
    result = import_around(
        cluster, address, lambda: (hand_over(7, first, spare), hand_over(7, spare, first))
    )
    assert result.returncode == 1 and "changed owner meanwhile" in result.stderr


def test_a_layout_that_a_primary_does_not_confirm_is_refused(new_redis):
    address, first, spare = two_nodes(new_redis)
    assert first.call("CLUSTER", "SETSLOT", 7, "NODE", spare.call("CLUSTER", "MYID")) == "OK"
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "has other slots" in result.stderr


def test_a_replica_whose_link_is_up_but_silent_is_refused(new_redis):
    primary_address, primary = new_redis(
        "--repl-diskless-sync-delay", 0, "--repl-ping-replica-period", 3000
    )
    address, replica = new_redis("--repl-timeout", 600)
    assert replica.call("REPLICAOF", *primary_address.split(":")) == "OK"
    wait_until(lambda: "master_link_status:up" in replica.call("INFO"), "the replica to follow")
    assert primary.pipeline([("SET", "k", 1), ("DEL", "k"), ("WAIT", 1, 0)]) == ["OK", 1, 1]
    # The last that the primary sends is the question of that WAIT.
    wait_until(
        lambda: figure(replica, "slave_repl_offset") == figure(primary, "master_repl_offset"),
        "the replica to have everything",
    )
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "hears nothing from its primary" in result.stderr


def test_the_targets_own_proxy_is_refused(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    result = transfer(cluster, "import", "--redis", cluster.add_proxy().address)
    assert result.returncode == 1 and "is a Gimbal proxy" in result.stderr
