#!/usr/bin/env python3
"""Every server loses the same share of its CPU time, in spells of three to five seconds. Some are called limping, and their copies go to others that are no better.

With CONTROL=1 no server loses any.
"""
from rig_coordinator import *


def steal(c, name, end):
    chance = random.Random(name)
    while time.time() < end:
        time.sleep(chance.uniform(0, 30))
        with limping(c, name, 75, 25):
            time.sleep(max(0, min(chance.uniform(3, 5), end - time.time())))


with Cluster("--no-disk", "--memory", "128M", servers=10) as c:
    load = subprocess.Popen([GIMBAL, "bench", "--servers", f"127.0.0.1:{PORT}", "--keys", "10000", "--load", "--rate", "2000", "--duration", "60"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    end = time.time() + 30
    for name in [] if os.environ.get("CONTROL") else c.servers:
        threading.Thread(target=steal, args=(c, name, end), daemon=True).start()
    time.sleep(30)
    load.kill()
    verdicts = c.events(" is limping")
verdict(bool(verdicts), f"{len(verdicts)} events call a server limping: {verdicts[:2]}")
