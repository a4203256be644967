#!/usr/bin/python3
"""A hash of over 2 KiB that 0.1.0 stored is moved into pages by its first change, which counts as growth. So a full server
answers OOM to HDEL, which is promised to work there. In the control 0.2.0 has written the hash."""
# Takes: 8 s
# Needs: OLD_GIMBAL
from rig_tools import *

with Local("--memory", "64M", servers=3, program=GIMBAL if CONTROL else OLD_GIMBAL) as cluster:
    Client().do("HSET", "user:1", *[word for i in range(400) for word in (f"feature{i}", i)])
    assert cluster.upgrade()[0] == 0
    client = Client()
    for size in 50_000, 1000, 20:
        next(i for i in range(10**6) if is_error(client.call("SET", f"{{user:1}}{size}:{i}", "x" * size)))
    reply = client.call("HDEL", "user:1", *[f"feature{i}" for i in range(100)])
verdict(is_error(reply), f"HDEL of 100 fields of 400 gets {reply}")
