#!/usr/bin/python3
"""Short-lived keys fill the target of a slot's move with tombstones while over 256 MiB are still to come, and writes get OOM."""
# Heavy: it takes 4 GB
# Takes: 20 s
from rig_moves import *

with Farm(servers=3, spare=1, memory=["2G"] * 3 + ["920M"]) as farm:
    farm.fill(0, 0, 800, size=100_000)
    time.sleep(2)
    farm.begin("move", "0", "--to", "s4", "--ownership-first", "--max-rate", "30K")
    wait_until(lambda: farm.tablets(0, 0)[0]["owner"] == "s4", 10) or give_up("the move did not begin")
    client, refused = farm.client(), []
    for at in range(0, 6000, 200):
        keys = [f"{{{TAGS[0]}}}{i}".ljust(60_000, "k") for i in range(at, at + 200)]
        replies = client.many([words for key in keys for words in (("SET", key, "v"), ("DEL", key))])
        if refused := [reply for reply in replies if str(reply).startswith("-OOM")]:
            break
    verdict(bool(refused), f"after {at + 200} keys were set and deleted: {refused[:1]}")
