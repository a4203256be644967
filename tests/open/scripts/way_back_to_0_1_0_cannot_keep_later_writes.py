#!/usr/bin/python3
"""After the upgrade from 0.1.0, that program cannot start on the cluster's data. So the way back needs the copies from
before the upgrade, which lack every later write. CONTROL=1 does not upgrade."""
# Takes: 30 s
# Needs: OLD_GIMBAL
from rig_tools import *

with Local(servers=3, program=OLD_GIMBAL) as cluster:
    assert CONTROL or cluster.upgrade()[0] == 0
    assert Client().do("SET", "k", "later") == "+OK"
    must("shutdown", *AT, program=cluster.program)
    cluster.down()
    code, said = cluster.up(OLD_GIMBAL)
    value = None if code else Client().do("GET", "k")
verdict(value != b"later", f"0.1.0 starts with exit code {code}, and the key is {value}: {said[:200]}")
