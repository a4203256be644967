#!/usr/bin/env python3
"""This imitates how ruby-redis 4.8 reads CLUSTER SLOTS, since the tests do not install it. It gets MOVED although nothing moves.

Cause: it groups addresses by their exact lists of ranges, and gives each slot to the last group that covers it. A backup's list is no primary's,
so its group has no primary, and the library asks a node at random. With CONTROL=1 it is shown only the primaries.
"""
from rig_suspects import *
import random

random.seed(1)
KEYS = [f"key{i}" for i in range(500)]
with Cluster("--no-disk") as c, c.connect("s1") as seed:
    entries, ranges_of, groups, primary_of, moved = seed.call("CLUSTER", "SLOTS"), {}, {}, {}, 0
    primaries = sorted({int(entry[2][1][1:]) for entry in entries})
    for first, last, *nodes in entries:
        for node in nodes[:1] if CONTROL else nodes:
            ranges_of.setdefault(int(node[1][1:]), []).append(range(int(first[1:]), int(last[1:]) + 1))
    for port, ranges in ranges_of.items():
        groups.setdefault(tuple(ranges), []).append(port)
    for ranges, ports in groups.items():
        primary = next((port for port in ports if port in primaries), None)
        primary_of.update((slot, primary) for slots in ranges for slot in slots)
    for key in KEYS:
        with Link(primary_of[slot_of(key)] or random.choice(primaries)) as link:
            moved += link.call("SET", key, "v").startswith("-MOVED")
    require(not c.declared_down(), "a server was declared down")
verdict(moved, f"{sum(port is None for port in primary_of.values())} slots seem to have no primary; {moved} of {len(KEYS)} writes got MOVED")
