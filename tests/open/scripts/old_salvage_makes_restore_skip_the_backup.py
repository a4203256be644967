#!/usr/bin/python3
"""A loss is accepted, with a salvage, and the slot goes back to older disks. Before the restore it is lost again, and starts empty.
`gimbal restore SALVAGE BACKUP --keep-newer`, with all the files in one command as advised, exits with 0 and restores none of the
backup's keys of that slot. In the control there is no second loss."""
# Takes: 21 s
from rig_disks import *


def accept(c, salvage):
    wait_for("the loss", lambda: are_up(c, c.servers) and c.tablet(keys[0])["state"] == "unavailable")
    must("accept-loss", "0-16383", "--salvage", f"{c.dir}/{salvage}", *AT)
    wait_for("service", lambda: not is_error(Client(c).call("GET", keys[0])))


with Cluster(servers=6) as c:
    tablet = c.api("status")["tablets"][0]
    (first, last), donors = tablet["slots"], members(tablet)
    put(c, keys_in([first, first + 100], 2000, "ballast"), "x" * 3000)  # Keeps the capped move from reaching the slot.
    tag = keys_in([last - 10, last], 1)[0]
    keys = ["{%s}%d" % (tag, i) for i in range(100)]
    put(c, keys, "saved")
    must("backup", f"{c.dir}/backup", *SERVERS)
    must("shutdown", *AT)
    wait_for("the stop", lambda: have_exited(c, c.servers))
    for name in donors:
        shutil.copytree(f"{c.dir}/{name}/data", f"{c.dir}/{name}/old-disk")
    start_all(c, c.servers)
    wait_for("the start", lambda: are_up(c, c.servers) and is_healthy(c))
    Client(c).must("SET", "{%s}gap" % tag, 1)
    target = next(name for name in c.servers if name not in donors)
    must("move", f"{first}-{last}", "--to", target, "--new-backups", "--ownership-first", "--max-rate", "50K", "--no-wait", *AT)
    wait_for("the handover", lambda: c.tablet(tag)["owner"] == target and c.tablet(tag)["started"])
    Client(c).must("SET", "{%s}late" % tag, 1)

    cut_the_power(c, donors)
    for name in donors:
        wipe(c, name)
        os.rename(f"{c.dir}/{name}/old-disk", f"{c.dir}/{name}/data")
    start_all(c, donors)
    accept(c, "salvage")
    if not CONTROL:
        cut_the_power(c, c.servers)
        for name in c.servers:
            wipe(c, name)
        start_all(c, c.servers)
        accept(c, "unused")

    must("restore", f"{c.dir}/salvage", f"{c.dir}/backup", "--keep-newer", "--slots", "0-16383", *SERVERS)
    client = Client(c)
    there = sum(client.must("GET", key) == b"saved" for key in keys)
    verdict(there < 100, f"restore exited with 0; the slot has {there} of the backup's 100 keys")
