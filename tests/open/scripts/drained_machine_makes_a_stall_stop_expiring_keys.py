#!/usr/bin/python3
"""Of three machines one is drained, and still runs. The clocks of the other two differ by 1 s. A server stalls for 0.25 s. It then waits 5 s
for the drained machine's time, for which it never asks, and serves no key with an expiry. CONTROL=1 has equal clocks."""
import os
from rig_clock import SKEWED, skew
from rig_moves import *

os.pwrite(skew.fileno(), struct.pack("q", 0 if os.environ.get("CONTROL") else 1), 8)
farm = Farm(servers=5, machines=[0, 0, 1, 1, 2], memory="128M")
for name in "s1", "s2":
    farm.lines[name][:0] = SKEWED.split()
with farm:
    (said := farm.run("drain", "s5", "--force"))[0] == 0 or give_up(f"no drain: {said}")
    waits, errors = [], set()
    while len(waits) < 10 and max(waits, default=0) <= 2:
        time.sleep(1)
        wait_until(farm.settled, 20) or give_up("not healthy")
        tablet = next(t for t in farm.tablets() if t["owner"] in ("s3", "s4"))
        key, client = f"{{{TAGS[tablet['slots'][0]]}}}session", farm.client()
        client.call("SET", key, "v", "EX", 1000) == "+OK" or give_up("no write")
        farm.signal(signal.SIGSTOP, tablet["owner"])
        time.sleep(0.25)
        farm.signal(signal.SIGCONT, tablet["owner"])
        began = time.monotonic()
        while (reply := client.call("GET", key, seconds=0)) != b"v" and time.monotonic() < began + 15:
            errors.add(str(reply)[:70])
            time.sleep(0.06)
            client.reload()
        waits.append(round(time.monotonic() - began, 2))
    verdict(max(waits) > 2, f"after stalls of 0.25 s a key with an expiry could not be read for {waits} s: {errors}")
