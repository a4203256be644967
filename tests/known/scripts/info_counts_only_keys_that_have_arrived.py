#!/usr/bin/python3
"""With no fault and no write, the sum of INFO's keys and expires falls during a move, as DBSIZE did (W8). CONTROL=1 moves with --copy-first."""
from rig_disk import *
import re

with Cluster("--no-disk") as c:
    keys = [f"{{a}}{i}" for i in range(2000)]
    assert set(at_owners(c, [("SET", key, "v" * 500, "EX", 9999) for key in keys])) == {"+OK"}
    target = next(name for name in c.servers if name not in members(c.tablet("a")))
    must("move", slot_of("a"), "--to", target, "--max-rate", "50K", "--copy-first" if CONTROL else "--ownership-first", "--no-wait", *AT)
    time.sleep(1)
    found = re.findall(rb"keys=(\d+),expires=(\d+)", b"".join(c.connect(name).call("INFO", "keyspace") for name in c.servers))
    counted, expiring = (sum(int(pair[i]) for pair in found) for i in (0, 1))
verdict(counted != len(keys), f"of {len(keys)} keys that expire, INFO at all primaries adds up to keys={counted},expires={expiring}")
