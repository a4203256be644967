#!/usr/bin/python3
"""A client asks each primary for its DBSIZE. A slot moves to one that it has asked from one that it has not, and the sum lacks its keys.
CONTROL=1 moves nothing."""
# Takes: 2 s
from rig_disks import *

with Cluster("--no-disk") as c:
    put(c, [f"{{k}}{i}" for i in range(100)], "v")
    first, *rest = sorted(c.servers, key=lambda name: name == c.tablet("k")["owner"])
    total = int(c.connect(first).call("DBSIZE")[1:])
    if not CONTROL:
        must("move", f"{slot_of('k')}-{slot_of('k')}", "--to", first, *AT)
    total += sum(int(c.connect(name).call("DBSIZE")[1:]) for name in rest)
verdict(total != 100, f"the sum is {total}, of 100 keys that were there throughout")
