#!/usr/bin/python3
"""A move's target fetches the keys of one slot's pipeline one round trip at a time, so with no fault most of it is refused."""
# Takes: 10 s
import collections
from rig_core import *

DEPTH = int(os.environ.get("DEPTH", 1000))
with distant_cluster(4, float(os.environ.get("ONE_WAY", 0.002))) as cluster:
    tablet, slot = cluster.tablet("{a}"), slot_of("{a}")
    target = outsiders(cluster, tablet)[0]
    with cluster.connect(tablet["owner"]) as link:
        for at in range(0, 100_000, 1000):
            expect("a write", lambda: not is_error(link.call("HSET", "{a}h", *[w for i in range(at, at + 1000) for w in (i, "v" * 100)])))
        store(link, [("{a}n%d" % i, 1) for i in range(DEPTH)])
    move(cluster, slot, slot, target, wait=CONTROL, way="ownership-first", **({} if CONTROL else {"max_rate": 1 << 20}))
    seen, errors = [], 0
    with cluster.connect(target, timeout=20) as link:
        expect("the handover", lambda: not is_error(link.call("HLEN", "{a}h")))
        for requests in [("INCR", "{a}n%d" % i) for i in range(DEPTH)], [("HGET", "{a}h", i) for i in range(DEPTH)]:
            began = time.time()
            replies = collections.Counter(reply.split()[0] for reply in pipeline(link, requests, DEPTH) if is_error(reply))
            errors += sum(replies.values())
            seen.append(f"{DEPTH} {requests[0][0]}s took {1000 * (time.time() - began):.0f} ms, with errors {dict(replies)}")
            time.sleep(0.5)
    if cluster.declared_down():
        give_up("a server was declared down")
verdict(errors > 0, "; ".join(seen))
