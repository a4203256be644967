#!/usr/bin/python3
"""Every process is given a new peer secret and reloaded. A server that then restarts is refused by the others, so the change
needs a shutdown. CONTROL=1 keeps the secret."""
# Takes: 15 s
from rig_disks import *

with Cluster("--secure", "--no-disk", servers=4) as c:
    if not CONTROL:
        with open(f"{c.dir}/secrets/peer-secret", "w") as file:
            file.write(os.urandom(32).hex() + "\n")
    signal_each(c, signal.SIGHUP, ["c1", *c.servers])
    before = {s["incarnation"] for s in c.api("status")["servers"]}
    c.kill("s4")
    c.start("s4")
    joined = within(10, lambda: any(s["state"] == "up" and s["incarnation"] not in before for s in c.api("status")["servers"]))
    assert c.pid("s4"), c.read("s4/log")
    said = c.read("s4/log").splitlines()[-1]
verdict(not joined, f"the restarted server joined within 10 s: {joined}; it says {said!r}")
