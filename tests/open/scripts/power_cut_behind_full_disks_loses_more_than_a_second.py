#!/usr/bin/python3
"""All three disks are full, and the cluster takes writes for 15 s more, until a power cut. All of those are lost.
CONTROL=1 has sound disks."""
# Takes: 25 s
from rig_disks import *

with Cluster(servers=3) as c:
    keys, client = [f"key{i}" for i in range(150)], Client(c)
    put(c, keys, "old")
    time.sleep(3)
    for name in [] if CONTROL else c.servers:
        resource.prlimit(c.pid(name), resource.RLIMIT_FSIZE, (1, 1))
    for key in keys:
        client.call("SET", key, "new") == "+OK" or verdict(False, "a write was refused")
        time.sleep(0.1)
    cut_the_power(c, c.servers)
    start_all(c, c.servers)
    wait_for("the servers", lambda: are_up(c, c.servers) and set(states(c)) == {"unavailable"})
    must("accept-loss", "0-16383", *AT)
    lost = sum(client.must("GET", key) != b"new" for key in keys)
verdict(lost > 50, f"{lost / 10:.1f} s of acknowledged writes are lost")
