#!/usr/bin/python3
"""Three machines have two servers each, and more data than one server can hold. After a SIGTERM a write is acknowledged on two machines,
whose crash loses it. CONTROL=1 gives the servers twice the memory."""
# Takes: 20 s
from rig_leads import *

with Machines([f"127.0.0.{1 + i // 2}" for i in range(6)], memory="128M" if CONTROL else "64M") as c:
    must("bench", "--servers", f"127.0.0.1:{PORT}", "--load", "--duration", 0, "--keys", 70_000, "--value-size", 1000)
    time.sleep(3)
    c.signal(signal.SIGTERM, "s6")
    require(wait_for(lambda: not c.pid("s6"), 40), "s6 did not exit")
    time.sleep(3)
    exposed = [t for t in c.api("status")["tablets"] if len({c.hosts[name] for name in members(t)}) < 3]
    key = keys_in((exposed or c.api("status")["tablets"])[0]["slots"], 1)[0]
    if not wait_for(lambda: c.ask_owner("SET", key, "v") == "+OK", 10):
        verdict(False, "the write was refused")
    cut_power(c, "s1", "s2", "s3", "s4")
    c.start("s1", "s2", "s3", "s4", "s6")
    require(wait_for(lambda: c.are_up(*c.servers), 30), "the servers did not join")
    value = wait_for(lambda: c.ask_owner("GET", key) == b"v" and b"v", 10) or c.ask_owner("GET", key)
verdict(exposed and value != b"v", f"{len(exposed)} tablets were on two machines; after their crash an acknowledged key gives {value}")
