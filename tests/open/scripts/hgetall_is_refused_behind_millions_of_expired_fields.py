#!/usr/bin/python3
"""Two million fields of a hash expire together, and one stays. HLEN says 1, but HGETALL is refused until most are purged."""
# Takes: 65 s
# Heavy: it writes two million fields
from rig_types import *

with Cluster("--no-disk", servers=3) as cluster, at_owner(cluster, "h") as link:
    midnight = now_ms(link) + 60_000
    must(link, "HSET", "h", "stays", 1)
    for first in range(0, 2000 if CONTROL else 2_000_000, 2000):
        must(link, "HSETEX", "h", "PXAT", midnight, "FIELDS", 2000, *[word for i in range(first, first + 2000) for word in (f"user:{i}", 1)])
    time.sleep(max(0, midnight - now_ms(link)) / 1000 + 0.01)
    count, reply = patiently(link, "HLEN", "h"), patiently(link, "HGETALL", "h")
verdict(is_error(reply), f"HLEN got {count}, and HGETALL {reply}")
