#!/usr/bin/python3
"""After a crash GLIDE sends each command of a batch to a random node and follows each MOVED by itself. So two
commands on one key run in reverse, with no error: SET and then EXPIRE leaves a key that never expires."""
# Takes: 8 s
# Safe: ClusterBatch(true)
# Needs: NODE_PATH
from rig_users import *

with DefaultCluster() as cluster:
    ask = talk_to("node", "batches.cjs", PORT)
    assert ask("begin") == "running"
    time.sleep(1)
    if not CONTROL:
        cluster.kill("s3")
    time.sleep(4)
    lasting, acknowledged = map(int, ask("end").split())
    verdict(lasting > 0, f"of {acknowledged} acknowledged batches of SET and EXPIRE, {lasting} left a key with no expiry")
