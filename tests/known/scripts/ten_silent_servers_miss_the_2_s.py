#!/usr/bin/env python3
"""One of three zones loses power: ten servers of thirty, and one copy of each tablet. No slot can be written for over 3 s.
docs/coordinator.md admits this; the promise allows 2 s for a recovery.
Cause: JudgeNetwork and ServerGrace (watch/verdict.cc) take ten long silences for congestion, in which no silent server is replaced. CUT=9 is the control."""
from rig_coordinator import *

CUT = int(os.environ.get("CUT", 10))
with Cluster("--no-disk", "--memory", "64M", servers=30) as c:
    c.start_afresh(lambda name, line: line + " --zone " + "abc"[int(name[1:]) % 3])
    zone = [name for name in c.servers if int(name[1:]) % 3 == 0][:CUT]
    slots = c.slots_with(*zone)
    c.outage(slots, "s1", time.monotonic(), 5) or give_up("the cluster does not serve")
    time.sleep(3)
    c.power_off(*zone)
    took = c.outage(slots, "s1", time.monotonic(), 35)
    print(*c.events("network"), sep="\n")
verdict(took is None or took > 2, f"{CUT} of 30 servers, all in one of three zones, fell silent; their {len(slots)} tablets served {seconds(took, 35)}")
