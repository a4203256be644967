"""What the proxy and stock libraries show their users."""

import contextlib
import itertools
import random
import time

import pytest
import redis

from harness import (Connection, encode, known_issue, pause_together, promise, repeating, slot_of,
                     wait_until)

from .steps import PATIENT, depends_on_speed, errors, owner_of, seldom_shows, timed

KEYS = [f"key{number}" for number in range(500)]


@pytest.mark.parametrize("later_key", ["visits", "{budget}visits"])
def test_a_failed_watch_aborts_no_later_transaction(new_cluster, later_key):
    """redis-py sends no UNWATCH after a WATCH that failed, and its pool reuses the connection."""
    cluster = new_cluster(**PATIENT)
    with redis.Redis(port=cluster.add_proxy().port) as client:
        client.set("budget", 100)
        paused = [cluster[owner_of(cluster, "budget")], cluster["c1"]]
        pause_together(paused)
        with contextlib.suppress(redis.ResponseError), client.pipeline() as transaction:
            transaction.watch("budget")
        for process in paused:
            process.resume()
        time.sleep(2)
        cluster.wait_healthy()
        try:
            assert client.pipeline().incr(later_key).execute() == [1]
        except redis.WatchError:
            promise(False, "a transaction with no WATCH was aborted")


@depends_on_speed
@known_issue("journal/bugs/bug-a-busy-connections-fresh-writes-were-too-old.md")
def test_a_client_that_never_waits_for_replies_can_write_with_once(new_cluster):
    proxy, numbers = new_cluster(**PATIENT).add_proxy(), itertools.count(1)

    def send():
        with contextlib.suppress(OSError):
            connection.socket.sendall(b"".join(encode("SETV", f"k{n % 4}", "v", "ONCE", 7, n)
                                               for n in itertools.islice(numbers, 250)))

    with Connection(proxy.port) as connection, repeating(send):
        try:
            end = time.monotonic() + 14
            while time.monotonic() < end:
                promise(not errors([reply := connection.read()], "UNCERTAIN"), reply)
        finally:
            proxy.kill()


@depends_on_speed
def test_a_backup_answers_a_touch_of_keys_that_expire_in_turn(new_cluster):
    cluster = new_cluster(servers=3, disks=False, **PATIENT)
    keys, first_expiry = [f"{{a}}{number}" for number in range(10_000)], time.time() + 2
    assert not errors(cluster.client().pipeline(
        [("SET", key, "v" * 100, "PXAT", int(first_expiry * 1000) + number)
         for number, key in enumerate(keys)]))
    backup = cluster.connect(cluster.tablet(slot_of("a"))["backups"][0])
    backup.call("READONLY")
    request = encode("TOUCH", *keys)
    time.sleep(max(0, first_expiry + 0.02 - time.time()))
    while time.time() < first_expiry + 3:
        backup.socket.sendall(request)
        took, reply = timed(backup.read)
        promise(took <= 0.5, f"{reply} came after {took:.1f} s")


@seldom_shows("journal/bugs/bug-hmget-indexed-a-whole-hash.md")
def test_the_longest_transaction_of_hmgets_keeps_to_30_ms(new_cluster):
    cluster, chance = new_cluster(servers=3, disks=False, **PATIENT), random.Random(1)
    connection = cluster.connect(owner_of(cluster, "h"))
    for first in range(0, 90_000, 3000):
        fields = [number.to_bytes(3, "big") + b"f" * chance.randrange(4)
                  for number in range(first, first + 3000)]
        assert connection.call("HSET", "h", *(word for f in fields for word in (f, ""))) == 3000
    absent = ["x" * length for length in (3, 4, 5, 6)] + ["y" * length for length in (3, 4, 5)]

    def transaction(reads):
        connection.pipeline([("MULTI",)] + [("HMGET", "h", *absent)] * reads)
        return timed(connection.call, "EXEC")

    reads = max(count for count in range(1, 20) if isinstance(transaction(count)[1], list))
    median = sorted(transaction(reads)[0] for _ in range(40))[20]
    promise(median <= 0.030, f"{reads} HMGETs took {1000 * median:.1f} ms")


@known_issue("journal/watches-that-libraries-lose.md")
def test_a_transaction_that_left_its_watch_on_another_connection_is_not_run(new_cluster):
    """As a library would send it that servers do not know."""
    cluster = new_cluster(servers=3, disks=False, **PATIENT)
    watching, other = (cluster.connect(owner_of(cluster, "budget")) for _ in range(2))
    assert watching.call("WATCH", "budget") == "OK"
    assert cluster.client().call("SET", "budget", 30) == "OK"
    replies = other.pipeline([("MULTI",), ("SET", "budget", 40), ("EXEC",)])
    promise(replies[-1] != ["OK"], "the transaction overwrote another client's write")


def proxy_of_paused_servers(new_cluster, timeout_ms):
    cluster = new_cluster(servers=3, disks=False, **PATIENT)
    proxy = cluster.connect(cluster.add_proxy("--timeout-ms", timeout_ms).name)
    wait_until(lambda: proxy.call("SET", "k", "old") == "OK", "a write")
    pause_together(cluster.servers)
    return cluster, proxy


@known_issue("docs/clients.md")
def test_a_refusal_stops_the_rest_of_a_pipeline_whose_client_stalls(new_cluster):
    cluster, proxy = proxy_of_paused_servers(new_cluster, 500)
    assert proxy.call("GET", "k").code == "TRYAGAIN"
    for server in cluster.servers:
        server.resume()
    time.sleep(0.5)
    reply = proxy.call("SET", "k", "new")
    promise("an earlier request" in str(reply), f"a repeat would see the later write: {reply}")
