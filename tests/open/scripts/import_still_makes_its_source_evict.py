#!/usr/bin/python3
"""`gimbal import --redis` sizes a collection's next page by its last. For a list of small elements and then large ones it asks for
100 MB at once, and a Redis that is 80% full evicts its cached keys. The control has the large elements first."""
# Takes: 11 s
from rig_tools import *

CACHED = 20_000
with Local("--no-disk", servers=3), Redis("--maxmemory-policy", "volatile-lru") as redis:
    for i in range(CACHED):
        assert redis.call("SET", f"page:{i}", "x" * 1000, "EX", 86400) == "+OK"
    sizes = [100] * 3072 + [500_000] * 200
    for size in reversed(sizes) if CONTROL else sizes:
        assert not is_error(redis.call("RPUSH", "jobs", "x" * size))
    used = int(redis.call("INFO", "memory").split(b"used_memory:")[1].split()[0])
    assert redis.call("CONFIG", "SET", "maxmemory", int(used / 0.8)) == "+OK"
    code, said = run("import", "--redis", redis.address, *SERVERS)
    left = int(redis.call("DBSIZE")[1:])
verdict(left <= CACHED, f"of {CACHED + 1} keys Redis still has {left}; exit code {code}: {said}")
