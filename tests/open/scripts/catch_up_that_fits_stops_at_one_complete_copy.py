#!/usr/bin/python3
"""With disks, a slot takes 70% of a server, and a third of its keys are overwritten while one member restarts. The owner crashes as that member
comes back. The changes fit beside its old copy, but it stops at 92% to wait for a second disk, which only it can be. So the tablet stays at one
complete copy. CONTROL=1 overwrites fewer keys. OWNER=1 also starts the owner again."""
# Takes: 35 s
from rig_moves import *

with Farm(servers=3, spare=1, memory=["256M"] * 3 + ["176M"], disk=True) as farm:
    tablet = lambda: farm.tablets(0, 0)[0]
    owner, _, away = members(tablet())
    keys, client = [f"{{{TAGS[0]}}}{i:06}" for i in range(46000)], farm.client()

    def put(keys, value):
        return {reply[:4] for at in range(0, len(keys), 200) for reply in client.many([("SET", key, value) for key in keys[at:at + 200]], 5)}

    put(keys, "v" * 4000) == {"+OK"} or give_up("a write was refused")
    time.sleep(2)
    farm.signal(signal.SIGUSR2, away)
    wait_until(lambda: away not in members(tablet()) and not farm.runs(away), 20) or give_up("it did not leave")
    put(keys[:12000 if os.environ.get("CONTROL") else 15500], "w" * 4000) == {"+OK"} or give_up("an overwrite was refused")
    farm.start(away)
    wait_until(lambda: away in members(t := tablet()) and t["started"], 20, 0.002) or give_up("it was not taken back")
    farm.kill(owner)
    wait_until(lambda: away not in tablet()["filling"], 15)
    if os.environ.get("OWNER"):
        farm.start(owner)
        wait_until(farm.settled, 20)
    copies = 3 - tablet()["copies_missing"]
    verdict(copies < 2, f"after one crash the tablet has {copies} complete copies; {away} uses {farm.server(away)['memory_used'] >> 20} of 256 MiB")
