"""Keys that make Redis use each of its encodings.

The RDB files in src/transfer/corpus/import_file hold them. To add one from an empty server, run in
tests/: python3 -m stored.redis_sample PORT, and copy the file that it saves.
"""

import random
import sys

from harness import Connection

LATER = 4_000_000_000_000
INTEGERS = [
    sign * 2**bits + step
    for bits in (0, 4, 7, 12, 15, 23, 31, 63)
    for sign in (1, -1)
    for step in (0, -1)
]
# The last two are at the edge of a listpack's sizes.
STRINGS = ["", "007", b"\0\xff\r\n", random.Random(1).randbytes(300)] + [
    "s" * size for size in (63, 64, 125, 126, 254, 4095, 4096, 20_000, 16_378, 16_379)
]
SCORES = ["inf", "-inf", 0, 1.5, -3, 1e300, 0.1, 2**53, 5e-324]


def pairs(firsts, seconds):
    return [word for pair in zip(firsts, seconds) for word in pair]


COMMANDS = [
    *(("SET", f"string{i}", value) for i, value in enumerate(INTEGERS + STRINGS)),
    ("SET", "12345", "the key is a number"),
    ("SET", "long" * 30, "the key is compressed"),
    ("SET", "", "the key is empty"),
    ("RPUSH", "list", *INTEGERS, *STRINGS),
    ("RPUSH", "long-list", *range(600)),
    ("HSET", "hash", *pairs(INTEGERS, reversed(INTEGERS)), "f", "", "g", "v"),
    ("HSET", "large-hash", *pairs(range(600), STRINGS + [1] * 600), "f", 1, "g", 2),
    *(("SADD", f"integers{bits}", 1, -(2**bits)) for bits in (10, 20, 40)),
    ("SADD", "set", "a", "", 3),
    ("SADD", "large-set", *range(600), *STRINGS),
    ("ZADD", "sorted", *pairs(SCORES, INTEGERS)),
    ("ZADD", "large-sorted", *pairs(SCORES * 30, range(270))),
    *(("PEXPIREAT", key, LATER) for key in ("string0", "set", "long-list")),
]
KEYS = sorted({command[1] for command in COMMANDS})

# From Redis 7.4 and Valkey 9 on.
FIELD_EXPIRY = [
    ("HPEXPIREAT", key, at, "FIELDS", 1, field)
    for key in ("hash", "large-hash")
    for field, at in (("f", LATER), ("g", LATER + 2**33))
]

# Gimbal can hold none of it. Each server takes what it knows.
FOREIGN = [
    ("XADD", "stream", "1-1", "f", "v"),
    ("XADD", "stream", "2-1", "f", "v"),
    ("XGROUP", "CREATE", "stream", "group", 0),
    ("XREADGROUP", "GROUP", "group", "reader", "STREAMS", "stream", ">"),
    ("XNACK", "stream", "group", "FAIL", "IDS", 1, "1-1"),
    ("XADD", "stream", "IDMP", "producer", "name", "*", "f", "v"),
    ("VADD", "vectors", "VALUES", 2, 1, 2, "element"),
    ("ARINSERT", "array", "x", 7, 1.5, "a longer string"),
    ("SELECT", 3),
    ("SET", "elsewhere", 1),
    ("SELECT", 0),
]


def held_by(server, key, field_expiry=False):
    """The key's type, value and expiry, in a form that is the same for Redis and Gimbal."""
    kind = server.call("TYPE", key)
    if kind == "hash":
        words = server.call("HGETALL", key)
        names, deadlines = words[::2], words[::2]
        if field_expiry:
            deadlines = server.call("HPEXPIRETIME", key, "FIELDS", len(names), *names)
        value = sorted(zip(names, words[1::2], deadlines))
    elif kind == "zset":
        words = server.call("ZRANGE", key, 0, -1, "WITHSCORES")
        value = list(zip(words[::2], map(float, words[1::2])))
    elif kind == "set":
        value = sorted(server.call("SMEMBERS", key))
    else:
        value = server.call("LRANGE", key, 0, -1) if kind == "list" else server.call("GET", key)
    return kind, value, server.call("PEXPIRETIME", key)


if __name__ == "__main__":
    Connection(int(sys.argv[1])).pipeline([*COMMANDS, *FIELD_EXPIRY, *FOREIGN, ("SAVE",)])
