#!/usr/bin/env python3
"""Three machines run two servers each, 49% full. A client overwrites keys, and adds one now and then. One server gets the SIGTERM of a rolling restart,
and is started again 10 s later. Parting copies fills its neighbour to where writes stop. That server has every tablet, so every write gets OOM.
With BALANCER=0 that lasts for good, though the status is healthy and the restarted server is empty. CONTROL=1 leaves the restart out.
"""
from rig_suspects import *

cluster = Machines([f"127.0.0.{x}" for x in "112233"], memory="64M", balancer=os.environ.get("BALANCER") != "0")
for name in cluster.servers:
    cluster.commands[name] += " --busy-poll off"
with cluster as c:
    count, value = 0, b"v" * 2000
    while sum(fullness(c).values()) / 6 < float(os.environ.get("LEVEL", 0.489)):
        batch = 200 if max(fullness(c).values()) < 0.44 else 20
        require(set(at_owners(c, [("SET", f"key{count + i}", value) for i in range(batch)])) == {"+OK"}, "a write was refused")
        count += batch
        time.sleep(0.05)
    require(wait_for(c.is_settled, 20), "it is not healthy before the restart")
    before, added = fullness(c), 0

    def write_for(seconds):
        global added
        replies, end = [], time.time() + seconds
        while time.time() < end:
            added += int(os.environ.get("GROW", 6))
            keys = [f"key{(len(replies) + i) % count}" for i in range(20)] + [f"new{added - i}" for i in range(int(os.environ.get("GROW", 6)))]
            replies += quietly(lambda: at_owners(c, [("SET", key, value) for key in keys])) or []
            time.sleep(0.1)
        return sum(reply.startswith("-OOM") for reply in replies), len(replies)

    if not CONTROL:
        c.signal(signal.SIGTERM, "s6")
    away = write_for(10)
    if not CONTROL:
        require(wait_for(lambda: c.children["s6"].poll() is not None, 30), "s6 did not exit")
        c.start("s6")
    back, later = write_for(10), write_for(10)
    healthy, after = c.api("status")["healthy"], fullness(c)
verdict(away[0] + back[0] + later[0], f"(OOM, writes): {away} while s6 was away, {back} and {later} in the next 10 s and 10 s; healthy: {healthy}; fullness {before} -> {after}")
