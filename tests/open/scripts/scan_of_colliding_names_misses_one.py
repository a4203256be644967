#!/usr/bin/python3
"""Forty fields of a hash have names with one hash. A scan deletes those that it is given, and never gets some of the others.
CONTROL=1 has names that do not collide."""
# Shows: always
# Takes: 2 s
from rig_tools import *


def name(i):
    # Where the low half of a lane equals XXH3's secret, two stripes can trade their high halves.
    lane = lambda secret, high: bytes.fromhex(secret) + struct.pack("<I", high) + b"." * 56
    return (b"." * 64 + lane("7c01812c", i) + lane("ded46de9", 0 if CONTROL else 100 - i)).ljust(300, b".")


with Local("--no-disk", servers=3):
    client, cursor, seen = Client(), 0, set()
    for i in range(40):
        client.do("HSET", "h", name(i), "v" * 1_000_000)
    while cursor != b"0":
        cursor, words = client.do("HSCAN", "h", cursor)
        seen.update(words[::2])
        client.do("HDEL", "h", "none", *words[::2])
verdict(len(seen) < 40, f"the scan gave {len(seen)} of 40 fields")
