#!/usr/bin/python3
"""A key is deleted after a backup, and all the slot's copies are then lost. The restore brings the key back.
CONTROL=1 deletes it before the backup."""
# Takes: 10 s
from rig_disks import *

with Cluster("--no-disk", servers=6) as c:
    client, file = Client(c), f"{c.dir}/backup"
    client.must("SET", "k", "v")
    client.must("DEL", "k" if CONTROL else "other")
    must("backup", file, *SERVERS)
    client.must("DEL", "k")
    cut_the_power(c, members(c.tablet("k")))
    wait_for("the loss", lambda: c.tablet("k")["state"] == "unavailable")
    must("accept-loss", "0-16383", *AT)
    must("restore", file, "--keep-newer", "--slots", f"{slot_of('k')}-{slot_of('k')}", "--servers", f"127.0.0.1:{port_of(c, c.tablet('k')['owner'])}")
    value = Client(c).must("GET", "k")
verdict(value is not None, f"the deleted key is {value}")
