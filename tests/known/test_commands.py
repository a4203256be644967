"""Known issues that need no script. Each test is expected to fail."""

import signal
import time

import pytest

from clients.test_libraries import NodeLibrary, node_modules  # noqa: F401
from harness import Error, key_in, load, wait_until

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="a known issue")


@pytest.mark.parametrize("command", ["DBSIZE", "FLUSHALL"])
def test_a_move_without_faults_shows_a_sweep_no_error(new_cluster, command):
    cluster = new_cluster()
    records = load(cluster.client(), (10, 10), 10_000)
    target = cluster.outsiders(cluster.tablet(10))[0]
    cluster.admin("move", "10", "--to", target, "--max-rate", "10K", "--no-wait", "--ownership-first")
    connection = cluster.connect(target)
    wait_until(lambda: connection.call("EXISTS", next(iter(records))) == 1, "the handover")
    assert not isinstance(connection.call(command), Error)


def test_a_sweep_that_begins_after_a_rolling_restart_needs_no_attempt_for_each_shard(new_cluster):
    cluster = new_cluster()
    for server in cluster.servers:
        server.kill(signal.SIGTERM)
        server.start()
        cluster.wait_for(lambda status: status["healthy"] and all(each["state"] == "up" for each in status["servers"]),
                         f"{server.name} to be back")
    cluster.admin("rebalance")
    cluster.wait_settled()
    # A stock client stops at the first error, so each of these costs it an attempt.
    replies = [cluster.connect(name).call("SCAN", 0) for name in {tablet["owner"] for tablet in cluster.status()["tablets"]}]
    assert len([reply for reply in replies if isinstance(reply, Error)]) <= 1, replies


def test_a_full_cluster_deletes_under_the_callers_own_name(new_cluster):
    client = new_cluster(servers=3, memory="32M").client()
    keys = [f"{{k}}{i}" for i in range(50_000)]
    client.pipeline([("SET", key, 1) for key in keys])
    for size in (100_000, 100):
        count = 0
        while client.call("SET", f"{{k}}ballast{size}.{count}", "v" * size) == "OK":
            count += 1
    replies = client.pipeline([("DELV", key, "ONCE", 1, i) for i, key in enumerate(keys)])
    assert not any(isinstance(reply, Error) for reply in replies)


def test_ioredis_keeps_its_watch_through_a_move(request, new_cluster, node_modules):  # noqa: F811
    cluster, key = new_cluster(), key_in(10)
    other, library = cluster.client(), NodeLibrary("ioredis", cluster["s1"].port, "primaries")
    request.addfinalizer(library.close)
    library.run([["set", key, 100]])
    library.run([["watch", key]])
    other.call("DECRBY", key, 70)
    target = cluster.outsiders(cluster.tablet(10))[0]
    cluster.admin("move", "10", "--to", target)
    # A MOVED for any slot makes it load the map too.
    wait_until(lambda: library.run([["ownerOf", 10]]) == [cluster[target].address], "the client to learn of the move")
    library.run([["swap", key, 99]])
    assert other.call("GET", key) == "30"


def test_glide_keeps_its_watch_through_a_move(request, new_cluster, node_modules):  # noqa: F811
    cluster, key = new_cluster(), key_in(10)
    other, library = cluster.client(), NodeLibrary("valkey-glide", cluster["s1"].port, "primaries")
    request.addfinalizer(library.close)
    library.run([["set", key, "100"]])
    library.run([["watch", [key]]])
    other.call("DECRBY", key, 70)
    cluster.admin("move", "10", "--to", cluster.outsiders(cluster.tablet(10))[0])
    # It follows the MOVED, and updates its map in the background.
    library.run([["get", key]])
    time.sleep(0.5)
    library.run([["swap", key, "99"]])
    assert other.call("GET", key) == "30"


def test_the_longest_mget_is_answered_when_its_keys_have_just_expired(new_cluster):
    client = new_cluster(servers=3).client()
    keys = [f"{{k}}{i}" for i in range(65_000)]
    expiry = time.time() + 15
    client.pipeline([("SET", key, 1, "PXAT", int(expiry * 1000)) for key in keys])
    time.sleep(max(0, expiry + 0.005 - time.time()))
    assert not isinstance(client.call("MGET", *keys), Error)
