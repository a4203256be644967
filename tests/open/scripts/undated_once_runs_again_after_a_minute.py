#!/usr/bin/python3
"""An INCR under a ONCE without @born is repeated after 130 s, and counts twice. CONTROL=1 dates the name."""
# Takes: 76 s
# Heavy: it waits for two minutes
from rig_disks import *

with Cluster("--no-disk", servers=3) as c, c.connect(c.tablet("n")["owner"]) as link:
    request = "ONCE", 7, f"1@{int(time.time() * 1000)}" if CONTROL else 1, 0, "INCR", "n"
    assert link.call(*request) == ":1"
    time.sleep(130)
    reply, value = link.call(*request), Client(c).must("GET", "n")
verdict(value != b"1", f"the repeat got {reply}, and n is {value}")
