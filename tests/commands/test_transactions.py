"""MULTI, EXEC and WATCH where Redis is no guide: between connections, and across moves."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Connection, Error, key_in

SLOT = 20
KEY = key_in(SLOT, "k")
TRANSACTION = [("MULTI",), ("SET", KEY, "mine"), ("EXEC",)]


@pytest.fixture
def cluster(new_cluster):
    return new_cluster()


@pytest.mark.parametrize("before", [None, "a"])
@pytest.mark.parametrize("elsewhere", [False, True])
def test_watch_notices_a_change_that_was_undone(cluster, before, elsewhere):
    tablet, other = cluster.tablet(SLOT), cluster.client()
    restore = ("SET", KEY, before) if before else ("DEL", KEY)
    other.call(*restore)
    watcher = cluster.connect(tablet["owner"])
    assert watcher.call("WATCH", KEY) == "OK"

    if elsewhere:
        cluster.admin("move", "10-29", "--to", cluster.outsiders(tablet)[0])
    assert other.call("SET", KEY, "b") == "OK"
    other.call(*restore)
    if elsewhere:
        cluster.admin("move", "10-29", "--to", tablet["owner"])

    assert watcher.pipeline(TRANSACTION)[-1] is None
    assert other.call("GET", KEY) == before
    assert watcher.pipeline([("WATCH", KEY), *TRANSACTION])[-1] == ["OK"]


def test_a_watched_transaction_is_never_redirected(cluster):
    tablet = cluster.tablet(SLOT)
    watcher = cluster.connect(tablet["owner"])
    assert watcher.call("WATCH", KEY) == "OK"
    cluster.admin("move", "10-29", "--to", cluster.outsiders(tablet)[0])

    assert watcher.pipeline(TRANSACTION)[-1] is None
    assert watcher.pipeline(TRANSACTION)[-1].code == "MOVED"
    assert watcher.call("WATCH", KEY).code == "MOVED"


def test_discard_may_follow_an_exec_that_was_redirected(cluster):
    """phpredis sends it, and after an error takes each later reply for that of the next request."""
    tablet = cluster.tablet(SLOT)
    outsider, owner = cluster.connect(cluster.outsiders(tablet)[0]), cluster.connect(tablet["owner"])
    assert outsider.pipeline(TRANSACTION)[-1].code == "MOVED"
    assert outsider.call("DISCARD") == "OK"
    assert outsider.call("DISCARD").code == "ERR"
    assert owner.pipeline(TRANSACTION)[-1] == ["OK"]
    assert owner.call("DISCARD").code == "ERR"


@pytest.mark.sanitized
def test_watched_counters_lose_nothing_through_moves(cluster):
    """The count moves between two keys, so that each is absent half of the time."""
    keys = [KEY, key_in(SLOT, "twin")]
    cluster.client().call("SET", KEY, 0)
    moving = True

    def count():
        connection, added = Connection(cluster["s1"].port), 0
        while moving or added == 0:
            watched, values = connection.pipeline([("WATCH", *keys), ("MGET", *keys)])
            if errors := [reply for reply in (watched, values) if isinstance(reply, Error)]:
                assert errors[0].code == "MOVED"
                connection.close()
                connection = Connection(int(errors[0].rpartition(":")[2]))
                continue
            assert values.count(None) == 1
            to = values.index(None)
            outcome = connection.pipeline([
                ("MULTI",), ("SET", keys[to], int(values[1 - to]) + 1), ("DEL", keys[1 - to]), ("EXEC",)])[-1]
            assert outcome in (None, ["OK", 1])
            added += outcome is not None
        connection.close()
        return added

    with ThreadPoolExecutor() as pool:
        counters = [pool.submit(count) for _ in range(4)]
        try:
            for _ in range(6):
                cluster.admin("move", "10-29", "--to", cluster.outsiders(cluster.tablet(SLOT))[0])
        finally:
            moving = False
    total = sum(counter.result() for counter in counters)
    assert set(cluster.client().call("MGET", *keys)) == {None, str(total)}
