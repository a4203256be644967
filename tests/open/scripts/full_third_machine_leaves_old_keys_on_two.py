#!/usr/bin/python3
"""Three machines have two servers each, and more data than one server can hold. After one crash and its repair, some keys are on
two machines, whose crash loses them. CONTROL=1 gives the servers twice the memory."""
# Takes: 32 s
from rig_leads import *

with Machines([f"127.0.0.{1 + i // 2}" for i in range(6)], memory="128M" if CONTROL else "64M") as c:
    must("bench", "--servers", f"127.0.0.1:{PORT}", "--load", "--duration", 0, "--keys", 70_000, "--value-size", 1000)
    put(c, [f"key{i}" for i in range(20_000)], "v")
    time.sleep(3)
    c.kill("s6")
    time.sleep(15)
    exposed = [t for t in c.api("status")["tablets"] if len({c.hosts[name] for name in members(t)}) < 3]
    key = keys_in((exposed or c.api("status")["tablets"])[0]["slots"], 1)[0]
    require(c.ask_owner("GET", key) == b"v", "the key is not there")
    cut_power(c, "s1", "s2", "s3", "s4")
    c.start("s1", "s2", "s3", "s4", "s6")
    require(wait_for(lambda: c.are_up(*c.servers), 30), "the servers did not join")
    value = wait_for(lambda: c.ask_owner("GET", key) == b"v" and b"v", 10) or c.ask_owner("GET", key)
verdict(exposed and value != b"v", f"{len(exposed)} tablets were on two machines; after their crash an acknowledged key gives {value}")
