#!/usr/bin/python3
"""After a loss the operator runs the printed `gimbal restore SALVAGE BACKUP` with Monday's backup, then fetches Tuesday's and runs it again with
all three files. Keys that came from Monday's backup, and are in no salvage, keep Monday's values. CONTROL=1 leaves the salvage out of the first."""
# Takes: 15 s
from rig_disks import *

with Cluster("--no-disk", servers=6) as c:
    tablet = c.api("status")["tablets"][0]
    (first, last), donors = tablet["slots"], members(tablet)
    put(c, keys_in([first, first + 100], 2000, "ballast"), "x" * 3000)  # Keeps the capped move from reaching the slot.
    tag = keys_in([last - 10, last], 1)[0]
    keys = ["{%s}%d" % (tag, i) for i in range(100)]
    for day in "monday", "tuesday":
        put(c, keys, day)
        must("backup", f"{c.dir}/{day}", *SERVERS)
    target = next(name for name in c.servers if name not in donors)
    must("move", f"{first}-{last}", "--to", target, "--new-backups", "--ownership-first", "--max-rate", "50K", "--no-wait", *AT)
    wait_for("the handover", lambda: c.tablet(tag)["owner"] == target and c.tablet(tag)["started"])
    Client(c).must("SET", "{%s}other" % tag, "salvaged")
    cut_the_power(c, donors)
    start_all(c, donors)
    wait_for("the loss", lambda: are_up(c, c.servers) and c.tablet(tag)["state"] == "unavailable")
    must("accept-loss", "0-16383", "--salvage", f"{c.dir}/salvage", *AT)
    for files in ["monday"] + ["salvage"] * (not CONTROL), ["monday", "tuesday", "salvage"]:
        must("restore", *(f"{c.dir}/{name}" for name in files), "--keep-newer", "--slots", f"{first}-{last}", *SERVERS)
    stale = get(c, keys).count(b"monday")
verdict(stale, f"{stale} of {len(keys)} keys still have Monday's value after Tuesday's backup was restored with exit code 0")
