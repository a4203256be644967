#!/usr/bin/python3
"""After a shutdown one server of four does not start. It should be replaced after 30 s, but with a new coordinator every 15 s
it is still awaited after a minute. CONTROL=1 has no takeovers."""
# Takes: 75 s
# Heavy: it waits for a minute
from rig_disks import *

with Cluster(servers=4) as c:
    put(c, [f"key{i}" for i in range(200)], "v")
    must("shutdown", *AT)
    wait_for("the servers to exit", lambda: have_exited(c, c.servers))
    start_all(c, c.servers[:3])
    wait_for("the servers", lambda: are_up(c, c.servers[:3]))
    began = time.time()
    for _ in range(4):
        if replaced := within(15, lambda: all("s4" not in members(t) and t["state"] == "ok" for t in c.api("status")["tablets"])):
            break
        if not CONTROL:
            signal_each(c, signal.SIGTERM, ["c1"])
            wait_for("the coordinator to exit", lambda: have_exited(c, ["c1"]))
            c.start("c1")
            wait_for("the coordinator", lambda: c.api("status"))
verdict(not replaced, f"after {time.time() - began:.0f} s the absent server is {'replaced' if replaced else 'still awaited'}")
