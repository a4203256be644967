#!/usr/bin/python3
"""When a server's last slots leave it, with no fault, node-redis fails the writes that it has in flight there."""
# Takes: 22 s
# Needs: NODE_PATH
from rig_users import *

with DefaultCluster(servers=6) as cluster:
    ask = talk_to("node", "counter.cjs", PORT)
    assert ask("begin") == "running"
    for server in ("s2", "s3", "s4"):
        time.sleep(1)
        if not CONTROL:
            gimbal("drain", server)
    errors = ask("end")
    verdict(errors != "{}", f"errors in three drains: {errors}; declared down: {cluster.declared_down()}")
