#!/usr/bin/env python3
"""One slot of 70% of --memory moves to an empty server while a client writes and deletes long keys in it, and the writes get OOM.

The target keeps every tombstone until the whole slot has come. The move's --max-rate gives way, but even its full pace is too
slow for the room that is left. CONTROL=1 leaves the move out.
"""
from rig_disk import *

with Cluster("--no-disk", "--memory", "64M", servers=4) as c:
    put(c, [f"{{t}}{i}" for i in range(45000)], "v" * 1000)
    slot, target = slot_of("{t}"), next(name for name in c.servers if name not in members(c.tablet("{t}")))
    if not CONTROL:
        must("move", f"{slot}-{slot}", "--to", target, "--max-rate", "30K", "--no-wait", *AT)
        wait_for("the move to begin", lambda: c.tablet("{t}")["owner"] == target)
    end, number, replies = time.time() + 15, 0, collections.Counter()
    while time.time() < end:
        keys = [f"{{t}}x{number + i}".ljust(4000, "k") for i in range(100)]
        number += len(keys)
        replies.update(reply.split()[0] for reply in at_owners(c, [words for key in keys for words in (("SET", key, 1), ("DEL", key))]))
    used = {server["name"]: server["memory_used"] >> 20 for server in c.api("status")["servers"]}
verdict(replies["-OOM"] > 0, f"{replies['-OOM']} of {number} writes got OOM; the servers use {used} MiB")
