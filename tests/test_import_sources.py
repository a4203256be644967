"""gimbal import harms no source, and believes none that cannot show that it has everything."""

import concurrent.futures
import contextlib
import itertools
import select
import socket
import threading
import time

import pytest

from harness import key_in, run_gimbal, wait_until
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


def import_around(cluster, address, change, command=b"SCAN"):
    """The change is made while the first such command of the import is on its way."""
    with concurrent.futures.ThreadPoolExecutor() as pool, socket.create_server(
        ("127.0.0.1", 0)
    ) as listener:
        changes = [change]

        def carry(one, other):
            with contextlib.suppress(OSError):
                while data := one.recv(65536):
                    if command in data and changes:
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


@contextlib.contextmanager
def lagging_replica(new_redis):
    """Gives its address, its primary, and an event without which the replica is sent nothing."""
    (primary_address, primary), (address, replica) = (
        new_redis("--repl-diskless-sync-delay", 0, "--repl-timeout", 600) for _ in range(2)
    )
    flows = threading.Event()
    flows.set()

    def carry(one, other, is_the_stream):
        with contextlib.suppress(OSError), one:
            while data := one.recv(2000):
                if is_the_stream:
                    flows.wait()
                    time.sleep(0.02)
                other.sendall(data)

    def accept():
        with contextlib.suppress(OSError):
            for number in itertools.count():
                near = listener.accept()[0]
                far = socket.create_connection(primary_address.split(":"))
                for ends in (near, far, False), (far, near, number == 0):
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        assert replica.call("REPLICAOF", *listener.getsockname()) == "OK"
        wait_until(lambda: "master_link_status:up" in replica.call("INFO"), "the replica to follow")
        yield address, primary, flows
        flows.set()
        listener.shutdown(socket.SHUT_RDWR)


def test_a_replica_whose_link_is_up_but_silent_is_refused(new_redis):
    with lagging_replica(new_redis) as (address, primary, flows):
        flows.clear()
        assert primary.call("SET", "k", 1) == "OK"
        result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "hears nothing from its primary" in result.stderr


def test_an_import_waits_until_a_replica_has_caught_up(new_cluster, new_redis):
    cluster = new_cluster(servers=3, disks=False)
    with lagging_replica(new_redis) as (address, primary, _):
        primary.pipeline([("SET", number, "x" * 1000) for number in range(300)])
        result = transfer(cluster, "import", "--redis", address)
    assert result.returncode == 0, result.stderr
    assert cluster.client().pipeline([("EXISTS", str(i)) for i in range(300)]) == [1] * 300


def test_a_replica_whose_primary_cannot_be_asked_is_refused(new_redis):
    with lagging_replica(new_redis) as (address, primary, _):
        assert primary.call("ACL", "SETUSER", "default", "-info") == "OK"
        result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "does not confirm" in result.stderr


@pytest.mark.parametrize("question", [b"PTTL", b"HPTTL"])
def test_a_stall_of_the_source_ends_nothing_early(new_cluster, question):
    source, target = new_cluster(servers=3, disks=False), new_cluster(servers=3, disks=False)
    key, expiry = key_in(0), 4_000_000_000_000
    assert source.client().pipeline(
        [
            ("HSET", key, "f", 1),
            ("HPEXPIREAT", key, expiry, "FIELDS", 1, "f"),
            ("PEXPIREAT", key, expiry),
        ]
    ) == [1, [1], 1]
    address = source[source.tablet(0)["owner"]].address
    result = import_around(target, address, lambda: time.sleep(2), question)
    assert result.returncode == 0, result.stderr
    of_key, [of_field] = target.client().pipeline(
        [("PEXPIRETIME", key), ("HPEXPIRETIME", key, "FIELDS", 1, "f")]
    )
    assert min(of_key, of_field) > expiry - 1900


def test_a_source_that_hides_its_evictions_is_copied_but_not_vouched_for(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis()
    source.pipeline([("SET", "k", "v"), ("ACL", "SETUSER", "default", "-@dangerous")])
    result = transfer(cluster, "import", "--redis", address)
    assert result.returncode == 1 and "must allow INFO" in result.stderr
    assert cluster.client().call("GET", "k") == "v"


def test_only_a_write_to_the_source_meanwhile_is_a_failure(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis()
    source.call("SET", "k", 1)

    def outcome(*command):
        result = import_around(cluster, address, lambda: source.call(*command))
        return result.returncode, "was written to meanwhile" in result.stderr

    assert outcome("EVAL", "return redis.call('GET', KEYS[1])", 1, "k") == (0, False)
    assert outcome("EVAL", "return redis.call('INCR', KEYS[1])", 1, "k") == (1, True)
    assert outcome("SET", "k", 3) == (1, True)


def test_a_source_that_hides_what_its_commands_do_is_doubted(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis()
    source.pipeline([("RPUSH", "jobs", 1, 2, 3), ("HSET", "h", 1, 1), ("BLPOP", "jobs", 1)])
    assert source.call("ACL", "SETUSER", "default", "-command") == "OK"

    def importing(*command):
        return import_around(cluster, address, lambda: source.call(*command))

    assert importing("LLEN", "jobs").returncode == 0
    assert importing("PUBLISH", "channel", "news").returncode == 0
    result = importing("BLPOP", "jobs", 1)
    assert result.returncode == 1 and "ran blpop meanwhile" in result.stderr
    result = importing("FLUSHALL")
    assert result.returncode == 1 and "was written to meanwhile" in result.stderr


def test_transactions_at_a_source_that_is_gimbal_are_noticed(new_cluster):
    source, target = new_cluster(servers=3, disks=False), new_cluster(servers=3, disks=False)
    key, name = key_in(0), source.tablet(0)["owner"]
    owner = source.connect(name)

    def importing(*commands):
        return import_around(target, source[name].address, lambda: owner.pipeline(commands))

    result = importing(("MULTI",), ("SET", key, 1), ("EXEC",))
    assert result.returncode == 1 and "ran exec meanwhile" in result.stderr
    result = importing(("TRANSACT", key, 0, 3, "SET", key, 2))
    assert result.returncode == 1 and "ran transact meanwhile" in result.stderr
    assert owner.call("GET", key) == "2"
    assert importing(("GET", key)).returncode == 0
    result = importing(("FLUSHALL",))
    assert result.returncode == 1 and "was written to meanwhile" in result.stderr


def test_an_expiry_that_reaches_a_replica_is_no_write(new_cluster, new_redis):
    cluster = new_cluster(servers=3, disks=False)
    with lagging_replica(new_redis) as (address, primary, _):

        def expire():
            wait_until(lambda: primary.call("EXISTS", "brief") == 0, "the key to expire")

        primary.pipeline([("SET", "k", 1), ("SET", "brief", 1, "PX", 3000)])
        result = import_around(cluster, address, expire)
        assert result.returncode == 0, result.stderr
        result = import_around(cluster, address, lambda: primary.call("DEL", "k"))
        assert result.returncode == 1 and "was written to meanwhile" in result.stderr


def test_a_deletion_at_a_writable_replica_is_noticed(new_cluster, new_redis):
    cluster = new_cluster(servers=3, disks=False)
    primary_address, primary = new_redis("--repl-diskless-sync-delay", 0)
    address, replica = new_redis("--replica-read-only", "no")
    assert primary.call("SET", "k", 1) == "OK"
    assert replica.call("REPLICAOF", *primary_address.split(":")) == "OK"
    wait_until(lambda: "master_link_status:up" in replica.call("INFO"), "the replica to follow")
    assert transfer(cluster, "import", "--redis", address).returncode == 0
    result = import_around(cluster, address, lambda: replica.call("DEL", "k"))
    assert result.returncode == 1 and "writable replica" in result.stderr


def test_the_targets_own_proxy_is_refused(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    result = transfer(cluster, "import", "--redis", cluster.add_proxy().address)
    assert result.returncode == 1 and "is a Gimbal proxy" in result.stderr
