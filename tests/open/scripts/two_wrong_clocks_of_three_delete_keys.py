#!/usr/bin/python3
"""The wall clocks of two machines of three are 31 days ahead for 8 s. Keys with 30 days to live are deleted for good.
CONTROL=1 has only one wrong clock."""
# Takes: 17 s
from rig_clock import *

with Machines([f"127.0.0.{i}" for i in (1, 2, 3)], prefixes=dict.fromkeys(["s1"] if CONTROL else ["s1", "s2"], SKEWED)) as c:
    keys = [f"key{i}" for i in range(1000)]
    require(set(at_owners(c, [("SET", key, "v", "EX", 30 * 86400) for key in keys])) == {"+OK"}, "a write was refused")
    for seconds_ahead in 31 * 86400, 0:
        os.pwrite(skew.fileno(), struct.pack("q", seconds_ahead), 8)
        time.sleep(8)
    got = at_owners(c, [("GET", key) for key in keys])
    require(set(got) <= {None, b"v"}, set(got))
verdict(None in got, f"with the clocks right again, {got.count(None)} of {len(keys)} keys are gone")
