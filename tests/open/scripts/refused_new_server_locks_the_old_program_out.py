#!/usr/bin/python3
"""Servers of 0.2.0 that 0.1.0's coordinator has refused write a file of format 3 when they get SIGTERM, though they never joined.
The old program then cannot be started again. In the control they are killed instead."""
# Takes: 7 s
# Needs: OLD_GIMBAL
from rig_tools import *

with Local(program=OLD_GIMBAL) as cluster:
    Client().do("SET", "key", "value")
    must("shutdown", *AT, program=OLD_GIMBAL)
    wait_for("the servers' exit", lambda: not any(map(cluster.pid, cluster.servers)))

    cluster.start_as(GIMBAL, *cluster.servers)
    wait_for("the refusals", lambda: all("refusing a peer" in cluster.read(f"{name}/log") for name in cluster.servers))
    (cluster.kill if CONTROL else cluster.stop)(*cluster.servers)

    cluster.start_as(OLD_GIMBAL, *cluster.servers)
    time.sleep(4)
    running = [name for name in cluster.servers if cluster.pid(name)]
    value = Client().call("GET", "key") if running else None
    last = cluster.read("s1/log").splitlines()[-1]
verdict(value != b"value", f"{len(running)} of 4 old servers run again, and the key is {value}; s1's log ends: {last}")
