#!/usr/bin/python3
"""Two servers of six run for a tenth of the time. Neither is found limping in 12 s. CONTROL=1 starves only one."""
# Takes: 15 s
from rig_load import *

with Cluster("--no-disk", servers=6) as c:
    with starved(pids := [c.pid(name) for name in (["s2"] if CONTROL else ["s2", "s5"])]):
        limping = wait_for(lambda: [server["name"] for server in c.api("status")["servers"] if server["limping"]], 12)
    require(limping or not c.declared_down(), "a server was declared down")
verdict(not limping, f"of {len(pids)} starved servers, these were found limping within 12 s: {limping}")
