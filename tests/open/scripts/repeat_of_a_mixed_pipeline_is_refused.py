#!/usr/bin/python3
"""After TRYAGAIN, a client waits 60 ms and repeats its pipeline. If that has a read and a write in one slot, the repeat is refused
again and again for 0.3 s, though the user's max-rate has room after 15 ms. The control's pipeline has two writes."""
# Takes: 9 s
from rig_access import *

PIPELINE = resp("SET", "k", 1) + (resp("EXPIRE", "k", 100) if CONTROL else resp("GET", "k"))
with Cluster("--secure", servers=3) as cluster:
    set_users(cluster, "ads read-write max-rate=1000")
    burst, link = (log_in(cluster, owners_port(cluster, "k"), "ads") for _ in range(2))
    rounds = []
    for _ in range(5):
        time.sleep(1.1)
        burst.send(resp("TRANSACT", "k", 0, *[2, "GET", "k"] * 1015))
        assert len(burst.reply()) == 1015
        for refusals in range(30):
            link.send(PIPELINE)
            if not any([is_error(link.reply()), is_error(link.reply())]):
                break
            time.sleep(0.06)
        rounds.append(refusals)
if not any(rounds):
    give_up("nothing was refused")
verdict(max(rounds) > 2, f"refusals in a row, 60 ms apart: {rounds}")
