#!/usr/bin/python3
"""After a loss Monday's backup is restored, and the scheduled backup runs. Then Tuesday's and the scheduled one are restored in one command with
--keep-newer. The keys keep Monday's values, with exit code 0. CONTROL=1 restores the same two files in two commands."""
# Takes: 12 s
from rig_tools import *

KEYS = [f"key{i}" for i in range(200)]
with Local("--no-disk", servers=3) as c:
    client = Client()
    backup = lambda name: must("backup", f"{c.dir}/{name}", *SERVERS)
    restore = lambda *names: must("restore", *[f"{c.dir}/{name}" for name in names], "--keep-newer", "--slots", "0-16383", *SERVERS)
    for day in "monday", "tuesday":
        for key in KEYS:
            client.do("SET", key, day)
        backup(day)
    c.kill(*c.servers)
    for name in c.servers:
        c.start(name)
    wait_for("the loss", lambda: run("accept-loss", "0-16383", "--salvage", f"{c.dir}/salvage", *AT)[0] == 0)
    client = Client()
    restore("monday")
    backup("scheduled")
    if CONTROL:
        restore("tuesday"), restore("scheduled")
    else:
        restore("tuesday", "scheduled")
    stale = [client.do("GET", key) for key in KEYS].count(b"monday")
    verdict(stale, f"after Tuesday's backup was restored, {stale} of {len(KEYS)} keys have Monday's value")
