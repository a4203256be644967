#!/usr/bin/env python3
"""etcd is emptied in the middle of an upgrade from format 3. `gimbal recover` does not end, and does not say why.

Cause: a server of format 3 takes a map with the number of the disks' cluster only after a restart, and the coordinator does not know
which servers have that format. This needs OLD=PROGRAM, a build of commit 3e19b13, and gives no verdict without. CONTROL=1 upgrades none.
"""
import rig
from rig_disk import *

assert "OLD" in os.environ, "this needs OLD=PROGRAM, of format 3"
rig.GIMBAL = OLD = os.path.realpath(os.environ["OLD"])
with Cluster(servers=5) as c:
    put(c, [f"key{i}" for i in range(3000)], "v")
    for name in [] if CONTROL else ["c1", "s1", "s3"]:
        script = c.read(f"{name}/run").replace(OLD, GIMBAL)
        with open(f"{c.dir}/{name}/run", "w") as file:
            file.write(script)
    follow_the_steps_for_a_lost_etcd(c)
    time.sleep(1.5)
    code, said = gimbal("recover", *AT, timeout=15)
verdict(code is None, f"gimbal recover, beside three servers of format 3: {said}")
