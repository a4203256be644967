"""When `gimbal proxy` gives up, and how it stops."""

import itertools
import threading
import time

import pytest

from harness import encode, key_in, pause_together, wait_until


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(servers=3, disks=False)


def connect_to_proxy(cluster, *flags):
    proxy = cluster.connect(cluster.add_proxy(*flags).name)
    wait_until(lambda: proxy.call("SET", "k", "v") == "OK", "the proxy to connect")
    return proxy


def test_by_default_a_request_is_answered_within_2_s(cluster):
    proxy = connect_to_proxy(cluster)
    pause_together(cluster.servers)

    def is_timely():
        began = time.monotonic()
        assert proxy.call("GET", "k").code == "TRYAGAIN"
        return time.monotonic() - began < 2

    # A busy machine can make an answer late, but cannot make a longer timeout look short.
    wait_until(is_timely, "an answer within 2 s", timeout=20)


def test_a_watched_exec_that_was_not_run_is_nil(cluster):
    proxy = connect_to_proxy(cluster, "--timeout-ms", 3000)
    wait_until(lambda: proxy.pipeline([("UNWATCH",), ("WATCH", "k")]) == ["OK", "OK"], "the watch")
    pause_together(cluster.servers)
    transaction = [("MULTI",), ("GET", "k"), ("EXEC",)]
    replies = proxy.pipeline(transaction * 2)
    # A client that was told to try again would do so without its watch. The second transaction has none.
    assert replies[2] is None and replies[5].code == "TRYAGAIN"


def test_nothing_on_a_key_runs_behind_a_request_that_may_be_repeated(cluster):
    proxy = connect_to_proxy(cluster)
    pause_together(cluster.servers)
    deletion = encode("DEL", "k")
    proxy.socket.sendall(encode("GET", "k") + deletion[:-1])
    assert proxy.read().code == "TRYAGAIN"
    for server in cluster.servers:
        server.resume()
    proxy.socket.sendall(deletion[-1:])
    assert "an earlier request on this key" in str(proxy.read())
    wait_until(lambda: proxy.call("GET", "k") == "v", "the repeat")


BOTH = ("MSET", "{k}read", 1, "k", 1)


@pytest.mark.parametrize("refused, later", [
    (("ONCE", 1, 1, 0, *BOTH), ("TRANSACT", "{k}", 0, 2, "DEL", "k")),
    (("TRANSACT", "{k}", 0, len(BOTH), *BOTH), ("ONCE", 1, 1, 0, "DEL", "k")),
    (("FLUSHALL",), ("SET", "k", 1)),
], ids=lambda words: words[0])
def test_a_refusal_stops_and_is_stopped_by_keys_that_are_not_named(cluster, refused, later):
    proxy = connect_to_proxy(cluster)
    pause_together(cluster.servers)
    proxy.socket.sendall(encode("GET", "{k}read") + encode(*refused) + encode(*later)[:-1])
    assert [proxy.read().code, proxy.read().code] == ["TRYAGAIN"] * 2
    for server in cluster.servers:
        server.resume()
    proxy.socket.sendall(b"\n")
    assert "an earlier request on this key" in str(proxy.read())
    wait_until(lambda: proxy.call(*refused) in ("OK", ["OK"]), "the repeat")


@pytest.mark.parametrize("commands", [[("WATCH", "k")] * 40 + [("GET", "k")], [("MGET", *range(20_000))]],
                         ids=["WATCH", "MGET"])
def test_the_timeout_counts_from_receipt_also_for_what_must_wait_to_be_parsed(cluster, commands):
    proxy = connect_to_proxy(cluster, "--timeout-ms", 500)
    pause_together(cluster.servers)
    began = time.monotonic()
    last = proxy.pipeline(commands)[-1]
    assert (last[-1] if isinstance(last, list) else last).code == "TRYAGAIN"
    # With a timeout for each command, or for each 512 keys, it would take 20 s.
    assert time.monotonic() - began < 10


def test_input_does_not_age_while_its_client_takes_no_replies(cluster):
    proxy, value = connect_to_proxy(cluster, "--timeout-ms", 3000), "v" * 2**20
    assert proxy.call("SET", "k", value) == "OK"
    proxy.socket.sendall(b"".join(encode(*words) for words in [("GET", "k"), ("WATCH", "k")] * 20))
    time.sleep(3.5)
    assert [proxy.read() for _ in range(40)] == [value, "OK"] * 20


@pytest.mark.parametrize("others", [0, 20])
def test_a_pipeline_does_not_age_behind_its_own_large_replies(cluster, others):
    proxy, value, keys = connect_to_proxy(cluster, "--timeout-ms", 9000), "v" * 500_000, range(60)
    assert all(proxy.call("SET", key, value) == "OK" for key in keys)
    # The proxy learns that replies are large, and so asks for only a few at a time.
    assert proxy.call("GET", 0) == value
    replies = []
    # Writes that show one key's versions go singly, so these connections always have a small request in flight.
    for number in range(others):
        cluster.connect("p1").socket.sendall(encode("SETV", f"n{number}", 1) * 2000)
    # Two stalls stand in for a slow link. Each is well within the timeout, and together they are beyond it.
    # The nine reads that leave during the first are awaited, or one of them could be in flight through both.
    for request, count in [(b"".join(encode("GET", key) for key in keys), 9), (b"", len(keys) - 9)]:
        pause_together(cluster.servers)
        ending = threading.Timer(5, lambda: [server.resume() for server in cluster.servers])
        ending.start()
        proxy.socket.sendall(request)
        replies += [proxy.read() for _ in range(count)]
        ending.join()
    assert [reply for reply in replies if reply != value] == []


def test_a_repeat_behind_a_pipeline_at_a_paused_proxy_is_not_passed_on(cluster):
    proxy, value = connect_to_proxy(cluster, "--timeout-ms", 30_000), "v" * 20_000
    write = ("ONCE", 1, 1, 0, "INCR", "n")
    assert proxy.pipeline([("SET", "k", value), write]) == ["OK", 1]
    cluster["p1"].pause()
    proxy.socket.sendall(encode("GET", "k") * 2000 + encode(*write))
    time.sleep(8.5)
    cluster["p1"].resume()
    # The proxy reads the repeat only when the client takes its replies, well after the pause.
    time.sleep(2)
    assert all(proxy.read() == value for _ in range(2000))
    assert str(proxy.read()).startswith("UNCERTAIN")
    wait_until(lambda: proxy.call(*write) == 1, "the connection to have caught up")


def test_a_repeat_behind_replies_that_its_client_is_slow_to_read_is_not_passed_on(cluster):
    proxy, value = connect_to_proxy(cluster, "--timeout-ms", 30_000), "v" * 20_000
    write = ("ONCE", 1, 1, 0, "INCR", "n")
    assert proxy.pipeline([("SET", "k", value), write]) == ["OK", 1]
    proxy.socket.sendall(encode("GET", "k") * 4000)
    assert proxy.read() == value
    proxy.socket.sendall(encode(*write))
    for _ in range(9):
        time.sleep(1)
        assert all(proxy.read() == value for _ in range(100))
    assert all(proxy.read() == value for _ in range(3099))
    assert str(proxy.read()).startswith("UNCERTAIN")
    wait_until(lambda: proxy.call(*write) == 1, "the connection to have caught up")


def test_a_connection_that_is_always_ahead_of_the_proxy_does_not_grow_old(cluster):
    proxy, value = connect_to_proxy(cluster, "--timeout-ms", 30_000), "v" * 2**20
    assert proxy.call("SET", "k", value) == "OK"
    # The proxy cannot get past a round's reads before the client takes their replies, and by then the next has come.
    rounds = (encode("ONCE", 1, n, 0, "INCR", "n") + (encode("GET", "k") + encode("WATCH", "k")) * 10
              for n in itertools.count(1))
    proxy.socket.sendall(next(rounds) + next(rounds))
    began = time.monotonic()
    for n in itertools.takewhile(lambda _: time.monotonic() < began + 11, itertools.count(1)):
        proxy.socket.sendall(next(rounds))
        assert proxy.read() == n
        assert all(proxy.read() in (value, "OK") for _ in range(20))
        time.sleep(0.05)


def test_sigterm_in_a_pipeline_ends_the_connection_in_good_order(cluster):
    proxy, direct = connect_to_proxy(cluster, "--timeout-ms", 30_000), cluster.client()
    backup = cluster[cluster.tablet(0)["backups"][0]]
    backup.pause()
    # The proxy reads only a part of this, and cannot go on while the first write waits.
    proxy.socket.sendall(encode("INCR", key_in(0)) * 2000)
    wait_until(lambda: int(cluster.connect("p1").call("INFO", "stats").split("processed:")[1].split()[0]) > 512,
               "the proxy to read")
    cluster["p1"].terminate()
    backup.resume()
    replies = []
    # A reset would raise ConnectionResetError instead.
    with pytest.raises(ConnectionError, match="the server closed the connection"):
        while True:
            replies.append(proxy.read())
    assert replies == list(range(1, int(direct.call("GET", key_in(0))) + 1))
    assert cluster["p1"].wait() == 0


@pytest.mark.parametrize("is_changed", [False, True])
def test_sigterm_waits_for_the_exec_of_a_watch(cluster, is_changed):
    """Some libraries would send it again on a new connection, without the watch."""
    proxy = connect_to_proxy(cluster, "--timeout-ms", 50_000)
    idle = cluster.connect("p1")
    assert [idle.call("PING"), proxy.call("WATCH", "k")] == ["PONG", "OK"]
    cluster["p1"].terminate()
    assert idle.socket.recv(1) == b""
    if is_changed:
        cluster.client().call("SET", "k", "other")
    assert proxy.call("GET", "k") == ("other" if is_changed else "v")
    assert proxy.pipeline([("MULTI",), ("SET", "k", "own"), ("EXEC",)])[-1] == (None if is_changed else ["OK"])
    assert proxy.socket.recv(1) == b""
    assert cluster["p1"].wait() == 0


def test_a_watch_that_is_never_used_does_not_keep_the_proxy_from_stopping(cluster):
    proxy = connect_to_proxy(cluster)
    assert proxy.call("WATCH", "k") == "OK"
    cluster["p1"].terminate()
    assert proxy.socket.recv(1) == b""
    assert cluster["p1"].wait() == 0


def test_sigterm_answers_the_writes_behind_reads_that_cannot_end_in_time(cluster):
    proxy, direct, count = connect_to_proxy(cluster, "--timeout-ms", 3000), cluster.client(), 30
    for key in range(count):
        wait_until(lambda: direct.call("SET", str(key), "v" * 2**20) == "OK", "a large value")
    # The replies to most of the reads find no room, so they must be fetched again, one at a time. The write runs ahead.
    proxy.socket.sendall(b"".join(encode("GET", key) for key in range(count)) + encode("SET", "written", 1))
    wait_until(lambda: direct.call("GET", "written") == "1", "the write")
    time.sleep(0.5)
    pause_together(cluster.servers)
    cluster["p1"].terminate()
    last = [proxy.read() for _ in range(count + 1)][-1]
    # On a slow machine the servers may have been paused before they answered the write.
    assert last == "OK" or last.code == "UNCERTAIN"
    assert cluster["p1"].wait() == 0


def test_wait_does_not_have_the_read_deadline(cluster):
    proxy = connect_to_proxy(cluster, "--timeout-ms", 30_000, "--read-deadline-ms", 50)
    pause_together(cluster.servers)
    proxy.socket.sendall(encode("INCR", "n") + encode("WAIT", 2, 0))
    time.sleep(0.2)
    for server in cluster.servers:
        server.resume()
    assert [proxy.read(), proxy.read()] == [1, 2]


def test_wait_needs_no_server(cluster):
    """At a server it would queue behind other clients' scans."""
    proxy = connect_to_proxy(cluster, "--timeout-ms", 5000)
    pause_together(cluster.servers)
    assert proxy.call("WAIT", 1, 100) == 2


def test_a_crowds_auctions_that_are_long_overdue_are_refused_whole(cluster):
    first = connect_to_proxy(cluster, "--threads", 1, "--timeout-ms", 30_000)
    crowd = [cluster.connect("p1") for _ in range(32)]
    keys = [key_in(slot, "x" * 200) for slot in range(0, 16_000, 400)]
    for one in crowd:
        assert one.call("MGET", *keys) == [None] * len(keys)
    cluster["p1"].pause()
    for one in crowd:
        one.socket.sendall(encode("MGET", *keys))
    time.sleep(2)
    cluster["p1"].resume()
    replies = [{str(element) for element in one.read()} for one in crowd]
    assert {"TRYAGAIN 200 overloaded"} in replies
    assert all(reply in ({"None"}, {"TRYAGAIN 200 overloaded"}) for reply in replies)
    assert first.call("MGET", "k", *keys[:2]) == ["v", None, None]
