#!/usr/bin/python3
"""300 connections each keep a costly request waiting. Another client's read of 2,000 fields then waits for over a second, or gets TRYAGAIN. CONTROL=1 has three."""
# Takes: 8 s
from rig_types import *

with Cluster("--no-disk", servers=3) as cluster, at_owner(cluster, "{a}") as link:
    for first in range(0, 60_000, 2000):
        must(link, "SADD", "{a}large", *range(first, first + 2000))
    must(link, "HSET", "{a}hash", *[word for i in range(2000) for word in (i, "v" * 200)])
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(at_owner(cluster, "{a}")) for _ in range(3 if CONTROL else 300)]
        for one in crowd:
            one.send(resp("SINTERCARD", 2, "{a}large", "{a}large"))
        time.sleep(0.05)
        began, reply = time.time(), link.call("HGETALL", "{a}hash")
        took = time.time() - began
verdict(is_error(reply) or took > 1, f"the read {'got ' + reply if is_error(reply) else 'was answered'} after {took:.2f} s")
