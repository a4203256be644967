#!/usr/bin/python3
"""Three machines have two servers each, and one machine's wall clock is an hour ahead. A server with a RIGHT clock stalls for 0.25 s.
It forgets its readings, and takes the first two machines that it hears for the whole cluster: locks of 10 s then last for an hour.
In the control the stall is of 0.1 s."""
import os
from rig_clock import SKEWED, skew
from rig_moves import *

os.pwrite(skew.fileno(), struct.pack("q", 3600), 8)
farm = Farm(servers=6, machines=[0, 0, 1, 1, 2, 2], memory="128M")
for name in "s1", "s2":
    farm.lines[name][:0] = SKEWED.split()
with farm:
    lives = []
    for turn in range(12):
        time.sleep(1)
        wait_until(farm.settled, 20) or give_up("not healthy")
        tablet = random.choice([t for t in farm.tablets() if t["owner"] in ("s3", "s4")])
        owner, key = tablet["owner"], f"{{{TAGS[tablet['slots'][0]]}}}lock{turn}"
        with Wire(farm.address[owner]) as wire:
            wire.call("PING")
            farm.signal(signal.SIGSTOP, owner)
            time.sleep(0.1 if os.environ.get("CONTROL") else 0.25)
            wire.send(resp("SET", key, "held", "NX", "EX", 10))
            farm.signal(signal.SIGSTOP, "s5", "s6")  # The third machine answers last, as a busier or farther one would.
            farm.signal(signal.SIGCONT, owner)
            time.sleep(0.05)
            farm.signal(signal.SIGCONT, "s5", "s6")
            if wire.reply() == "+OK":
                time.sleep(0.5)
                lives.append(int(farm.client().call("TTL", key)[1:]))
    len(lives) > 5 or give_up("too few locks were taken")
    verdict(max(lives) > 10, f"{sum(life > 10 for life in lives)} of {len(lives)} locks of 10 s have longer to live: {lives}")
