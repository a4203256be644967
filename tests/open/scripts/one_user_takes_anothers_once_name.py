#!/usr/bin/python3
"""One team writes under the name that another is about to give to ONCE, for a key of its own in the same slot. The other's write is refused.
CONTROL=1 uses another name."""
# Shows: always
# Takes: 3 s
from rig_types import *

with Cluster("--no-disk", servers=3) as cluster, at_owner(cluster, "{a}") as one, at_owner(cluster, "{a}") as other:
    must(one, "ONCE", 8 if CONTROL else 7, 1, 0, "INCR", "ads:{a}")
    reply = patiently(other, "ONCE", 7, 1, 0, "INCR", "billing:{a}")
verdict(str(reply).startswith("-ERR"), f"the second write got {reply}")
