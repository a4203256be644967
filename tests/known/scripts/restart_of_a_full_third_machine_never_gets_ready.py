#!/usr/bin/env python3
"""Three machines run three, three and one server. The lone server has every tablet and is 92% full, the others 30%. All is healthy and takes writes.

The lone server gets the SIGTERM and the restart of a rolling restart. Parting gives it copies only up to 90%, so the rest share a machine
for good: no server is ever ready again, and the roll hangs at this step. CONTROL=1 fills it to 86%.
"""
from rig_suspects import *

cluster = Machines([f"127.0.0.{x}" for x in "1112223"], memory="256M", balancer=True)
for name in cluster.servers:
    cluster.commands[name] += " --busy-poll off"
with cluster as c:
    replies = at_owners(c, [("SET", f"key{i}", b"v" * 10_000) for i in range(23_000 if CONTROL else 24_500)])
    require(set(replies) == {"+OK"}, "a write was refused")
    time.sleep(2)
    require(wait_for(c.is_settled, 10), "it is not healthy before the restart")
    before = fullness(c)["s7"]
    c.signal(signal.SIGTERM, "s7")
    require(wait_for(lambda: c.children["s7"].poll() is not None, 60), "s7 did not exit")
    c.start("s7")
    became_ready = wait_for(lambda: c.answers_200("s7", "readyz"), 60)
    sharing, after = sum(t["shares_a_machine"] for t in c.api("status")["tablets"]), fullness(c)["s7"]
    ready = [name for name in c.servers if c.answers_200(name, "readyz")]
verdict(not became_ready, f"s7 was {before:.0%} full and is {after:.0%} full after its restart; {sharing} tablets share a machine; ready: {ready}")
