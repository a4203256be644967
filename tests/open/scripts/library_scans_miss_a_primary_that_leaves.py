#!/usr/bin/python3
"""node-redis and ruby-redis scan the primaries of their present map, one after another. When a server that they have
not reached yet gets SIGTERM (or TRIGGER=drain, or crash) while they rest between two primaries,
they never ask it, and miss keys with no error."""
# Takes: 14 s
# Safe: CLUSTERSCAN
# Needs: NODE_PATH
import signal
from rig_users import *

TOTAL = 5000
with DefaultCluster() as cluster:
    cluster.load([f"user:{i}" for i in range(TOTAL)])
    scans = {"node-redis scanIterator()": talk_to("node", "scanner.cjs", PORT, TOTAL),
             "ruby-redis scan_each": talk_to("ruby", "scanner.rb", PORT, TOTAL)}
    for ask in scans.values():
        assert ask("begin") == "resting"
    trigger = "none" if CONTROL else os.environ.get("TRIGGER", "term")
    if trigger == "drain":
        gimbal("drain", "s5")
    elif trigger != "none":
        os.kill(cluster.pid("s5"), signal.SIGTERM if trigger == "term" else signal.SIGKILL)
        while cluster.pid("s5"):
            time.sleep(0.1)
        time.sleep(1)
        cluster.await_health()
    found = {name: ask("go on") for name, ask in scans.items()}
    assert not SAFE or all(map(str.isdigit, found.values())), found
    verdict(any(count.isdigit() and int(count) < TOTAL for count in found.values()), f"of {TOTAL} keys, found {found}")
