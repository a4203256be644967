#!/usr/bin/python3
"""Disks fail, the power is cut, and the operator accepts the loss. The power is at once cut again, with sound disks, and
`gimbal recover` refuses for the old failure. CONTROL=1 has 5 s between the recovery and the second cut."""
# Takes: 20 s
from rig_disks import *


def cut_and_start(c):
    cut_the_power(c, c.servers)
    start_all(c, c.servers)
    wait_for("the servers", lambda: are_up(c, c.servers) and set(states(c)) == {"unavailable"})


with Cluster(servers=3) as c:
    keys, client = [f"key{i}" for i in range(60)], Client(c)
    put(c, keys, "old")
    time.sleep(2)
    for name in c.servers:
        resource.prlimit(c.pid(name), resource.RLIMIT_FSIZE, (1, 1))
    for key in keys:
        client.must("SET", key, "new")
        time.sleep(0.1)
    cut_and_start(c)
    accepting = subprocess.Popen([GIMBAL, "accept-loss", "0-16383", *AT], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for("the recovery", lambda: "unavailable" not in states(c))
    time.sleep(5 * CONTROL)
    accepting.kill()
    cut_and_start(c)
    code, said = run("recover", *AT)
    assert code == 0 or "failing" in said, said
verdict(code != 0, f"recover exited with {code}: {said[:300]!r}")
