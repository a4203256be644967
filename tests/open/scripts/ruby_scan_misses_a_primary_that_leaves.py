#!/usr/bin/python3
"""A server gets SIGTERM while ruby-redis is half way through a scan. It misses keys, with no error."""
# Takes: 10 s
import signal
from rig_users import *

TOTAL = 5000
with DefaultCluster() as cluster:
    cluster.load([f"user:{i}" for i in range(TOTAL)])
    ask = talk_to("ruby", "scanner.rb", PORT, TOTAL, "half-way")
    assert ask("begin") == "resting"
    if not CONTROL:
        os.kill(cluster.pid("s5"), signal.SIGTERM)
        while cluster.pid("s5"):
            time.sleep(0.1)
        time.sleep(1)
        cluster.await_health()
    found = ask("go on")
    verdict(found.isdigit() and int(found) < TOTAL, f"of {TOTAL} keys, found {found}")
