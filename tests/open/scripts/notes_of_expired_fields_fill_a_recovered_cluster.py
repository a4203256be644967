#!/usr/bin/python3
"""A cluster is about 70% full of small hashes. After a power cut and `gimbal recover`, one field of each expires. That adds a hidden
record for each hash, for 30 days, and with no client writing the memory rises where it should fall. In the control there is no power cut."""
from rig_moves import *

with Farm(servers=3, memory="64M", disk=True) as farm:
    used = lambda: (server := farm.server("s1"))["memory_used"] / server["memory_budget"]
    keys, due = [f"user:{i}" for i in range(farm.server("s1")["memory_budget"] // 140)], int(time.time()) + 55

    def each(command, keys=keys):
        client = farm.client()
        return {str(reply)[:30] for at in range(0, len(keys), 2000) for reply in client.many([command(key) for key in keys[at:at + 2000]], 3)}

    each(lambda key: ("HSET", key, "name", "x", "session", "y"))
    (got := each(lambda key: ("HEXPIREAT", key, due, "FIELDS", 1, "session"))) == {"[':1']"} or give_up(f"a write was refused at {used():.0%}, of {len(keys)} keys: {got}")
    time.sleep(3)
    before = used()
    if not os.environ.get("CONTROL"):
        farm.kill(*farm.servers)
        farm.start(*farm.servers)
        wait_until(lambda: farm.run("recover")[0] == 0, 20) and time.time() < due or give_up("no recovery in time")
    time.sleep(max(0, due + 1 - time.time()))
    reads = each(lambda key: ("HLEN", key))
    time.sleep(20)
    writes = each(lambda key: ("SET", "new" + key, "v"), keys[:100])
    verdict(used() > before or writes != {"+OK"} or reads != {":1"}, f"the expiry took the memory from {before:.0%} to {used():.0%}; reads got {reads}, and writes {writes}")
