#!/usr/bin/python3
"""One hash loses 10 fields a millisecond on a busy shard. Meanwhile no expired key of the shard's other slots is freed."""
# Takes: 47 s
from rig_core import *

FIELDS, SECONDS = 400_000, 40
with Cluster("--no-disk", "--memory", "1G", servers=3) as cluster:
    owner, other = cluster.tablet("{a}")["owner"], tag_in(slot_of("{a}") + 1)
    link = cluster.connect(owner)
    for at in range(0, 20_000, 1000):
        link.call("SADD", "{a}set", *range(at, at + 1000))
    begin = int(time.time() * 1000) + 15_000
    for at in range(0, FIELDS, 1000):
        words = ["TRANSACT", "{a}", 0]
        for first in range(at, at + 1000, 10):
            deadline = begin + first * SECONDS * 1000 // FIELDS + (10**7 if CONTROL else 0)
            words += [26, "HSETEX", "{a}caps", "PXAT", deadline, "FIELDS", 10, *[w for i in range(10) for w in (first + i, 1)]]
        expect("a write", lambda: not is_error(link.call(*words)))
    time.sleep(max(0, begin / 1000 - time.time()))
    end = time.time() + 30

    def read():
        with cluster.connect(owner) as own:
            while time.time() < end:
                own.call("SINTERCARD", 2, "{a}set", "{a}set")

    def watch():
        time.sleep(8)
        with cluster.connect(owner) as own:
            if set(pipeline(own, [("SET", f"{other}{i}", "x" * 1000, "PX", 100) for i in range(500)], 20)) != {"+OK"}:
                give_up("a SET was refused")
            written = time.time()
            while time.time() < end and (left := int(own.call("DBSIZE")[1:]) - 2) > 0:
                time.sleep(0.5)
            return left, time.time() - written

    _, (left, seconds) = in_parallel(read, watch)
verdict(left > 0, f"{left} of 500 keys with PX 100 in another slot were still stored after {seconds:.0f} s")
