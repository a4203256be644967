#!/usr/bin/env python3
"""Five servers on five machines are 86% full, and one crashes. The repair cannot end, and waits with room to spare. A client then only overwrites stored keys
with values of the same size. The waiting fillers keep each new value, fill up, and writes get OOM for good. CONTROL=1 leaves the crash out.
"""
from rig_suspects import *

cluster = Machines([f"127.0.0.{x}" for x in os.environ.get("LAYOUT", "12345")], memory="32M", balancer=True)
for name in cluster.servers:
    cluster.commands[name] += " --busy-poll off"
with cluster as c:
    count, value = 0, b"v" * 2000
    while max(fullness(c).values()) < float(os.environ.get("LEVEL", 0.86)):
        require(set(at_owners(c, [("SET", f"key{count + i}", value) for i in range(100)])) == {"+OK"}, "a write was refused")
        count += 100
        time.sleep(0.03)
    if not CONTROL:
        c.kill(*os.environ.get("VICTIMS", "s5").split(","))
    time.sleep(12)
    rested, refused = fullness(c), []
    for first in range(0, count - 100, 100):
        replies = at_owners(c, [("SET", f"key{first + i}", value) for i in range(100)])
        refused.append(sum(reply.startswith("-OOM") for reply in replies))
        time.sleep(0.03)
    time.sleep(8)
    later = sum(reply.startswith("-OOM") for reply in at_owners(c, [("SET", f"key{i}", value) for i in range(200)]))
    after = fullness(c)
verdict(later, f"OOM for {sum(refused[:10])} of the first 1000 overwrites, {sum(refused[-10:])} of the last 1000, and {later} of 200 after 8 s of rest; fullness {rested} -> {after}")
