#!/usr/bin/env python3
"""After a power cut, one of three servers is back without its disk and with too little memory for a slot. The other backup has the slot
on its disk and room for it, but waits for its turn for ever, so the slot stays at one complete copy. CONTROL=1 leaves the memory as it was."""
from rig_disk import *
import re

with Cluster("--memory", "256M", servers=3) as c:
    keys, value = [f"{{t}}{i}" for i in range(6000)], b"v" * 30000
    put(c, keys, value)
    time.sleep(4)
    tablet = lambda: c.tablet(keys[0])
    emptied = members(tablet())[2]
    signal_each(c, signal.SIGSTOP, c.servers)
    c.kill(*c.servers)
    shutil.rmtree(f"{c.dir}/{emptied}/data")
    run = c.read(f"{emptied}/run")
    with open(f"{c.dir}/{emptied}/run", "w") as file:
        file.write(run if CONTROL else re.sub(r"--memory \S+", "--memory 128M", run))
    for name in c.servers:
        c.start(name)
    wait_for("the servers", lambda: are_up(c, c.servers) and tablet()["state"] == "unavailable", 30)
    time.sleep(2)
    print(gimbal("recover", *AT, timeout=25))
    filling = tablet()["filling"]
verdict(len(filling) > 1, f"{emptied} was emptied; still filling: {filling}")
