#!/usr/bin/env python3
"""The longest transaction of HMGETs that a server accepts, on a hash of 90,000 fields, holds its shard for longer than the limit of 30 ms.

Cause: the meter charges too little for each field that HMGET passes, most of all when their lengths vary and it compares each with seven names. The median of 40 tries counts. A fast machine may pass.
With CONTROL=1 the same transaction reads a hash of 9,000 fields.
"""
from rig_suspects import *
import random, statistics

random.seed(1)
FIELDS = [i.to_bytes(3, "big") + b"f" * random.randrange(4) for i in range(90_000)]
ABSENT = ["x" * length for length in (3, 4, 5, 6)] + ["y" * length for length in (3, 4, 5)]


def transaction(link, key, reads):
    """How long its EXEC took, or None if it was refused."""
    pipeline(link, [("MULTI",)] + [("HMGET", key, *ABSENT)] * reads)
    began = time.monotonic()
    return None if is_error(link.call("EXEC")) else time.monotonic() - began


with Cluster("--no-disk", servers=3) as c, c.connect(c.tablet("{h}")["owner"], timeout=20) as link:
    for key, size in (("{h}large", 90_000), ("{h}small", 9_000)):
        for first in range(0, size, 3000):
            reply = link.call("HSET", key, *(word for field in FIELDS[first:first + 3000] for word in (field, "")))
            require(reply == ":3000", f"HSET got {reply}")
    reads = max(n for n in range(1, 20) if transaction(link, "{h}large", n))
    usual = statistics.median(transaction(link, "{h}small" if CONTROL else "{h}large", reads) for _ in range(40))
verdict(usual > 0.030, f"a transaction of {reads} HMGETs is accepted, and the median of 40 took {usual * 1000:.1f} ms")
