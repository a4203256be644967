#!/usr/bin/python3
"""A stock client reads a slot of 10 MB, which is moved at 1 MB/s. Its old owner still serves it 3 s later.
CONTROL=1 moves it with --ownership-first."""
# Takes: 10 s
from rig_core import *

with Cluster("--no-disk", servers=4) as cluster:
    tablet, slot = cluster.tablet("{a}"), slot_of("{a}")
    with cluster.connect(tablet["owner"]) as link:
        def is_served():
            replies = pipeline(link, [("GET", "{a}%d" % i) for i in range(50)])
            return not any(is_error(reply) and reply.startswith("-MOVED") for reply in replies)

        store(link, [("{a}%d" % i, "v" * 1000) for i in range(10_000)])
        wait_for(lambda: not is_served(), 3)  # Loads are reported once a second.
        number = move(cluster, slot, slot, outsiders(cluster, tablet)[0], wait=False, max_rate=1 << 20, **({"way": "ownership-first"} if CONTROL else {}))
        passed = wait_for(lambda: not is_served(), 3)
    way = cluster.api(f"moves/{number}")["way"]
verdict(not passed, f"ownership passed within 3 s: {passed}; the move's way is {way}")
