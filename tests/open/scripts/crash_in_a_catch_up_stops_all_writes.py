#!/usr/bin/python3
"""A slot takes 70% of a server, and 60% of its keys are overwritten while one member is paused. The owner crashes as that member comes back.
With one complete member it may not thin its old copy, but takes the changes until its memory is full. Then every write of its tablets gets OOM.
Once the owner has been started again, the tablet stays at two copies. DISK=1 restarts the member instead. CONTROL=1 lets it catch up first."""
# Takes: 45 s
# Heavy: it fills three servers
from rig_moves import *

disk = bool(os.environ.get("DISK"))
with Farm(servers=3, spare=1, memory=["256M"] * 3 + ["176M"], disk=disk) as farm:
    owner, _, away = members(farm.tablets(0, 0)[0])
    keys, client = [f"{{{TAGS[0]}}}{i:06}" for i in range(46000)], farm.client()

    def put(keys, value):
        return {reply[:4] for at in range(0, len(keys), 200) for reply in client.many([("SET", key, value) for key in keys[at:at + 200]], 5)}

    put(keys, "v" * 4000) == {"+OK"} or give_up("a write was refused")
    time.sleep(2)
    farm.signal(signal.SIGUSR2 if disk else signal.SIGSTOP, away)
    wait_until(lambda: away not in members(farm.tablets(0, 0)[0]) and not (disk and farm.runs(away)), 20) or give_up("it did not leave")
    put(keys[:27600], "w" * 4000) == {"+OK"} or give_up("an overwrite was refused")
    farm.start(away) if disk else farm.signal(signal.SIGCONT, away)
    wait_until(lambda: away in members(t := farm.tablets(0, 0)[0]) and t["started"], 20, 0.002) or give_up("it was not taken back")
    os.environ.get("CONTROL") and (wait_until(farm.settled, 30) or give_up("it did not catch up"))
    farm.kill(owner)
    time.sleep(15)
    print(farm.run("status")[1])
    replies = put(keys[-200:], "x" * 4000), put([f"{{{TAGS[slot]}}}new" for slot in range(2000, 16384, 100)], "x")
    farm.start(owner)
    healed = wait_until(lambda: farm.tablets(0, 0)[0]["state"] == "ok", 20)
    verdict(not healed or replies != ({"+OK"}, {"+OK"}),
            f"15 s after one crash overwrites get {replies[0]}, and small keys of other tablets {replies[1]}; "
            f"with all four servers up again the tablet is {farm.tablets(0, 0)[0]['state']}")
