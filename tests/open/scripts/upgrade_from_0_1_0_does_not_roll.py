#!/usr/bin/python3
"""One server of a cluster of 0.1.0 is restarted as the new program, and cannot join. CONTROL=1 restarts it as 0.1.0."""
# Takes: 15 s
# Needs: OLD_GIMBAL
from rig_tools import *

with Local(servers=4, program=OLD_GIMBAL) as cluster:
    def is_up():
        return any(s["name"] == "s4" and s["state"] == "up" for s in cluster.api("status")["servers"])

    cluster.stop("s4")
    wait_for("its absence", lambda: not is_up())
    cluster.start_as(OLD_GIMBAL if CONTROL else GIMBAL, "s4")
    joined = False
    with contextlib.suppress(TimeoutError):
        wait_for("its return", is_up, 10)
        joined = True
    said = cluster.read("s4/log").splitlines()[-1]
verdict(not joined, f"the restarted server joined within 10 s: {joined}; it says {said!r}")
