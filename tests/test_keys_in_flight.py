"""Every command works on a key that has not reached its new owner yet."""

import pytest

from harness import assert_holds, key_in, load, wait_until

SLOT = 7
FAR_FUTURE_MS = 4_000_000_000_000

# What was done to the key `k` at the old owner, the command at the new one, its answer, and the
# value afterwards.
OLD = ("SET", "k", "10")
EXPIRING = ("SET", "k", "10", "PXAT", FAR_FUTURE_MS)
ABSENT = ("GET", "k")
CASES = [
    (OLD, ("GET", "k"), "10", "10"),
    (ABSENT, ("GET", "k"), None, None),
    (OLD, ("EXISTS", "k"), 1, "10"),
    (ABSENT, ("EXISTS", "k"), 0, None),
    (OLD, ("MGET", "k", "other"), ["10", None], "10"),
    (OLD, ("SET", "k", "new"), "OK", "new"),
    (OLD, ("SETEX", "k", 1000, "new"), "OK", "new"),
    (OLD, ("MSET", "k", "new", "other", "x"), "OK", "new"),
    (OLD, ("SET", "k", "new", "GET"), "10", "new"),
    (OLD, ("SET", "k", "new", "NX"), None, "10"),
    (ABSENT, ("SET", "k", "new", "NX"), "OK", "new"),
    (OLD, ("SET", "k", "new", "XX"), "OK", "new"),
    (ABSENT, ("SET", "k", "new", "XX"), None, None),
    (OLD, ("SET", "k", "new", "IFEQ", "10"), "OK", "new"),
    (OLD, ("SET", "k", "new", "IFEQ", "11"), None, "10"),
    (OLD, ("SETNX", "k", "new"), 0, "10"),
    (OLD, ("GETDEL", "k"), "10", None),
    (OLD, ("DEL", "k"), 1, None),
    (ABSENT, ("DEL", "k"), 0, None),
    (OLD, ("UNLINK", "k", "other"), 1, None),
    (OLD, ("INCR", "k"), 11, "11"),
    (ABSENT, ("INCR", "k"), 1, "1"),
    (OLD, ("INCRBY", "k", 5), 15, "15"),
    (OLD, ("DECR", "k"), 9, "9"),
    (OLD, ("DECRBY", "k", 5), 5, "5"),
    (OLD, ("EXPIRE", "k", 1000), 1, "10"),
    (OLD, ("PEXPIRE", "k", -1), 1, None),
    (OLD, ("TTL", "k"), -1, "10"),
    (ABSENT, ("PTTL", "k"), -2, None),
    (EXPIRING, ("PERSIST", "k"), 1, "10"),
    (ABSENT, ("DELV", "k"), 0, None),
    (ABSENT, ("SETV", "k", "new", "IFVERSION", 1), "CONFLICT 0", None),
]


class SlowMove:
    """Moves SLOT so slowly that what is written to it after construction is sure to stay behind."""

    def __init__(self, cluster, flags):
        self.cluster, self.flags, self.client = cluster, flags, cluster.client()
        self.target = cluster.outsiders(cluster.tablet(SLOT))[0]
        self.ballast = load(self.client, (SLOT, SLOT), 2000, value_bytes=1000)

    def begin(self):
        self.id = self.cluster.admin(
            "move", SLOT, "--to", self.target, "--max-rate", "1K", "--no-wait", "--ownership-first",
            *self.flags)["id"]

    def finish(self, expected, pulled):
        """Checks that at least `pulled` keys were fetched early, and that the old copies, when they
        come, undo nothing."""
        wait_until(lambda: self.cluster.http(f"/v1/moves/{self.id}")["priority_keys"] >= pulled, "pulls")
        assert self.target in self.cluster.tablet(SLOT)["filling"]
        assert_holds(self.client, expected)
        self.cluster.admin("move", SLOT, "--to", self.target, "--ownership-first")
        self.cluster.assert_copies_identical(SLOT, SLOT)
        assert_holds(self.client, expected | self.ballast)


@pytest.fixture(params=[[], ["--new-backups"]], ids=str)
def move(new_cluster, request):
    return SlowMove(new_cluster(servers=6), request.param)


def for_case(number, command):
    return [key_in(SLOT, f"{word}{number}") if word in ("k", "other") else word for word in command]


def test_redis_commands(move):
    for number, (setup, *_) in enumerate(CASES):
        move.client.call(*for_case(number, setup))
    move.begin()
    for number, (_, command, answer, _) in enumerate(CASES):
        assert move.client.call(*for_case(number, command)) == answer, command
    after = {key_in(SLOT, f"k{number}"): case[3] for number, case in enumerate(CASES)}
    move.finish(after, pulled=len(CASES) - 3)


def test_versions_and_once(move):
    call = move.client.call
    keys = read, swapped, refused, deleted, revived, repeated, conflicted = [key_in(SLOT, n) for n in "abcdefg"]
    version = {key: call("SETV", key, "old") for key in keys}
    tombstone = call("DELV", revived)
    first = call("SETV", repeated, "once", "ONCE", 1, 1)
    conflict = call("SETV", conflicted, "x", "NX", "ONCE", 2, 1)
    call("DEL", conflicted)
    move.begin()

    assert call("GETV", read) == ["old", version[read]]
    assert call("SETV", swapped, "new", "IFVERSION", version[swapped]) > version[swapped]
    assert call("SETV", refused, "new", "NX") == f"CONFLICT {version[refused]}"
    assert call("DELV", deleted, "IFVERSION", version[deleted]) > version[deleted]
    assert call("SETV", revived, "new", "NX") > tombstone
    assert call("SETV", repeated, "twice", "ONCE", 1, 1) == first
    assert call("SETV", conflicted, "x", "NX", "ONCE", 2, 1) == conflict == f"CONFLICT {version[conflicted]}"
    move.finish({read: "old", swapped: "new", refused: "old", deleted: None, revived: "new",
                 repeated: "once", conflicted: None}, pulled=len(keys))


def test_expiry(move):
    call = move.client.call
    lasting, kept, brief = (key_in(SLOT, name) for name in "abc")
    call("SET", lasting, "old", "EX", 1000)
    call("SET", kept, "old", "EX", 1000)
    call("SET", brief, "old", "PX", 500)
    move.begin()

    assert 800 < call("TTL", lasting) <= 1000
    assert call("SET", kept, "new", "KEEPTTL") == "OK"
    assert 800 < call("TTL", kept) <= 1000
    wait_until(lambda: call("GET", brief) is None, "the key to expire")
    move.finish({lasting: "old", kept: "new", brief: None}, pulled=2)


def test_a_read_of_very_many_keys_neither_stalls_nor_swells_the_target(move):
    keys = [key_in(SLOT, f"k{number}") for number in range(60_000)]
    move.client.call("SET", keys[-1], "last")
    move.begin()
    assert move.client.call("GET", keys[0]) is None
    target = move.cluster[move.target]
    before = target.resident_bytes()
    expected = [None] * (len(keys) - 1) + ["last"]
    wait_until(lambda: move.client.call("MGET", *keys) == expected, "the keys to arrive")
    assert move.cluster.http(f"/v1/moves/{move.id}")["state"] == "running"
    assert target.resident_bytes() - before < 150 * 2**20
    move.finish({keys[-1]: "last"}, pulled=len(keys))
