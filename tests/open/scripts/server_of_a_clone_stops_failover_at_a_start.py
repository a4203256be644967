#!/usr/bin/python3
"""A cluster starts while one server of its clone has the original's --coordinators. That one is then stopped, but the original
fails over no crash. CONTROL=1 leaves that server with its own coordinator."""
# Takes: 30 s
# Heavy: it starts three times, and waits
from rig_leads import *

with Machines(["127.0.0.1"] * 4, disks=True) as c:
    at = start_a_copy(c)
    os.mkdir(f"{c.dir}/copy-s5")
    c.commands["copy-s5"] = c.commands["copy-s4"].replace("--name s4", "--name s5").replace(str(port_of(c, "copy-s4")), str(PORT + 1100))
    c.start("copy-s5")
    require(wait_for(lambda: gimbal("move", "0-100", "--to", "s5", *at)[0] == 0, 20), "the clone's new server got no slots")
    key = next(key for key in range(99) if c.tablet(key)["owner"] == "s1")
    must("shutdown", *at)
    must("shutdown", *AT)
    require(wait_for(lambda: not any(map(c.pid, [*c.servers, "copy-s5"])), 20), "the servers did not exit")
    c.kill("c1")
    if not CONTROL:
        c.commands["copy-s5"] = c.commands["copy-s5"].replace(at[1], AT[1])
    c.start("c1", "copy-s5")
    time.sleep(3)
    c.start(*c.servers)
    time.sleep(3)
    c.kill("copy-s5")
    time.sleep(3)
    c.kill("s1")

    def is_written(name):
        with c.connect(name) as link:
            return link.call("SET", key, "w") == "+OK"

    served = wait_for(lambda: any(map(is_written, c.servers[1:])), 10)
    status = gimbal("status", *AT)[1]
verdict(not served, f"writes were taken within 10 s of a crash: {bool(served)}; gimbal status: {status[-300:]!r}")
