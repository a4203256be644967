#!/usr/bin/python3
"""After a flush of the cluster a slot moves, and is written at its new owner. A FLUSHALL at the old owner alone deletes that key.
CONTROL=1 flushes a primary that never had the slot."""
# Takes: 2 s
from rig_disks import *

with Cluster("--no-disk") as c:
    source = c.tablet("k")["owner"]
    target, other = [name for name in c.servers if name != source][:2]
    assert {c.connect(name).call("FLUSHALL") for name in c.servers} == {"+OK"}
    must("move", f"{slot_of('k')}-{slot_of('k')}", "--to", target, *AT)
    Client(c).must("SET", "k", "v")
    reply = c.connect(other if CONTROL else source).call("FLUSHALL")
    value = Client(c).must("GET", "k")
verdict(value is None, f"after {reply} to a FLUSHALL at another primary, a key of {target} is {value}")
