#!/usr/bin/python3
"""0.1.0 promised that HSCAN gives a whole hash at once. After the upgrade and one write, it gives a few fields and a cursor.
CONTROL=1 does not upgrade."""
# Takes: 6 s
# Needs: OLD_GIMBAL
from rig_tools import *

with Local(servers=3, program=OLD_GIMBAL) as cluster:
    Client().do("HSET", "h", *[word for i in range(5000) for word in (f"field{i}", i)])
    assert CONTROL or cluster.upgrade()[0] == 0
    Client().do("HSET", "h", "field0", "new")
    cursor, words = Client().do("HSCAN", "h", 0)
verdict(len(words) < 10_000, f"HSCAN gave {len(words) // 2} of 5000 fields, and the cursor {cursor}")
