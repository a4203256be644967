#!/usr/bin/python3
"""The coordinator stops, and all three disks fill. The cluster takes writes for 15 s more, until a power cut.
`gimbal recover` goes on without them. CONTROL=1 leaves the coordinator running, and it then refuses."""
# Takes: 25 s
from rig_disks import *

with Cluster(servers=3) as c:
    keys, client = [f"key{i}" for i in range(150)], Client(c)
    put(c, keys, "old")
    time.sleep(6)
    if not CONTROL:
        c.kill("c1")
    for name in c.servers:
        resource.prlimit(c.pid(name), resource.RLIMIT_FSIZE, (1, 1))
    for key in keys:
        client.must("SET", key, "new")
        time.sleep(0.1)
    cut_the_power(c, [name for name in (*c.servers, "c1") if c.pid(name)])
    start_all(c, ["c1", *c.servers])
    wait_for("the servers", lambda: are_up(c, c.servers) and set(states(c)) == {"unavailable"})
    code, said = run("recover", *AT)
    lost = sum(client.must("GET", key) != b"new" for key in keys) if code == 0 else 0
verdict(lost > 50, f"recover exited with {code}, and gave up {lost / 10:.0f} s of writes: {said!r}")
