#!/usr/bin/python3
"""A DEL of 40,000 small hashes works, until the cluster has once been recovered. Then it is refused as too long, though no field
ever had an expiry. CONTROL=1 has no power cut."""
from rig_moves import *

with Farm(servers=3, memory="512M", disk=True) as farm:
    def delete():
        client, keys = farm.client(), [f"{{d}}{i}" for i in range(40000)]
        for at in range(0, len(keys), 2000):
            client.many([("HSET", key, "a", "b") for key in keys[at:at + 2000]])
        return client.call("DEL", *keys)

    (before := delete()) == ":40000" or give_up(before)
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        farm.kill(*farm.servers)
        farm.start(*farm.servers)
        wait_until(lambda: farm.run("recover")[0] == 0, 25) and wait_until(farm.settled, 20) or give_up("no recovery")
    verdict((after := delete()) != before, f"DEL got {before} at first, and then {after}")
