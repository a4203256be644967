#!/usr/bin/python3
"""A server with one large slot is restarted while half of its keys are deleted or overwritten. Its stand-in has the changes, but they do not fit
beside the loaded copy, which it now never frees. So the repair never ends. CONTROL=1 overwrites nothing."""
# Takes: 60 s
from rig_moves import *

with Farm(servers=3, spare=1, memory=["256M"] * 3 + ["128M"], disk=True) as farm:
    restarted = members(farm.tablets(0, 0)[0])[2]
    keys, client = [f"{{{TAGS[0]}}}{i:04000}" for i in range(48000)], farm.client()

    def each(keys, command, *rest):
        return {reply for at in range(0, len(keys), 200) for reply in client.many([(command, key, *rest) for key in keys[at:at + 200]], 5)}

    each(keys, "SET", "v") == {"+OK"} or give_up("a write was refused")
    time.sleep(2)
    farm.signal(signal.SIGUSR2, restarted)
    wait_until(lambda: not farm.runs(restarted), 20) or give_up("it did not exit")
    each(keys[:12000], "DEL") == {":1"} or give_up("a deletion was refused")
    os.environ.get("CONTROL") or each(keys[12000:24000], "SET", "w") == {"+OK"} or give_up("an overwrite was refused")
    farm.start(restarted)
    began = time.time()
    healed = wait_until(farm.settled, int(os.environ.get("WAIT", 45)))
    took = time.time() - began
    healed or print(farm.run("status")[1])
    verdict(not healed, f"{took:.0f} s after the start the tablet is {farm.tablets(0, 0)[0]['state']}, and 20 MB of new keys get {each(keys[:5000], 'SET', 'v')}")
