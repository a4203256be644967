#!/usr/bin/python3
"""One of two machines has its wall clock an hour behind. Keys with 1 s to live, set before that, can still be read 10 s later.
CONTROL=1 has three machines."""
# Takes: 12 s
from rig_clock import *

with Machines(["127.0.0.1", "127.0.0.2", "127.0.0.3" if CONTROL else "127.0.0.2"], prefixes={"s1": SKEWED}) as c:
    keys = [f"key{i}" for i in range(100)]
    require(set(at_owners(c, [("SET", key, "v", "EX", 1) for key in keys])) == {"+OK"}, "a write was refused")
    os.pwrite(skew.fileno(), struct.pack("q", -3600), 8)
    time.sleep(10)
    got = at_owners(c, [("GET", key) for key in keys])
    require(set(got) <= {None, b"v"}, set(got))
verdict(b"v" in got, f"{got.count(b'v')} of {len(keys)} keys have outlived their expiry by 9 s")
