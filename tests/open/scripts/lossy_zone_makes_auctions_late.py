#!/usr/bin/python3
"""One zone of three loses 3% of the packets that it is sent. Over 2% more of stock clients' auctions then miss 10 ms,
where the goal for a whole day is 0.1%. It is the worst event of the bad day. CONTROL=1 loses none."""
# Takes: 15 s
from rig_load import *

c = Machines([f"127.0.0.{11 + i}" for i in range(6)])
for i, name in enumerate(c.servers):
    c.commands[name] += " --zone " + "abc"[i % 3]
with c:
    def late_share():
        phase, = bench("--keys", 20_000, "--auction", 40, "--rate", 4000, "--connections", 64, "--duration", 4, host="127.0.0.11").values()
        return phase["late_auctions"] / phase["auctions"]["count"]

    bench("--keys", 20_000, "--load", "--duration", 0.1, host="127.0.0.11")
    before = late_share()
    if not CONTROL:
        drop("ip daddr { 127.0.0.13, 127.0.0.16 } numgen random mod 100 < 3")
    later = late_share()
verdict(later > before + 0.02, f"{before:.1%} of the auctions were late before, and {later:.1%} later")
