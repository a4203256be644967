#!/usr/bin/env python3
"""Three machines run two servers each, 56% full. One server crashes, and its neighbour cannot hold all the data, so some tablets have their copies on
the other two machines. The status says so. Then those two crash, and acknowledged keys are on no server. CONTROL=1 stores no more than one server can hold.
"""
from rig_suspects import *

with Machines([f"127.0.0.{1 + i // 2}" for i in range(6)], memory="256M", balancer=True) as c:
    keys = [f"key{i}" for i in range(26_000 if CONTROL else 30_000)]
    require(set(at_owners(c, [("SET", key, b"v" * 10_000) for key in keys])) == {"+OK"}, "a write was refused")
    time.sleep(2)
    c.kill("s6")
    time.sleep(1)
    healthy = bool(wait_for(lambda: c.api("status")["healthy"], 20))
    c.kill("s1", "s2", "s3", "s4")
    c.start(*[name for name in c.servers if not c.pid(name)])
    require(wait_for(lambda: c.are_up(*c.servers), 20), "the servers did not come back")
    wait_for(lambda: all(t["state"] in ("ok", "moving", "unavailable") for t in c.api("status")["tablets"]), 20)
    gone = [t["slots"] for t in c.api("status")["tablets"] if t["state"] == "unavailable"]
    lost = sum(any(first <= slot_of(key) <= last for first, last in gone) for key in keys)
verdict(lost, f"healthy before the machines crashed: {healthy}; {lost} of {len(keys)} keys are on no server")
