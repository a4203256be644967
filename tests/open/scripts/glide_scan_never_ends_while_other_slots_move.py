#!/usr/bin/python3
"""CLUSTER INFO gives the whole map's version as `cluster_my_epoch`, and GLIDE scans a node again if that has changed.
So while one slot moves now and then between two other servers, its scan lists the first node's keys for ever."""
# Takes: 33 s
# Needs: NODE_PATH
import json, threading
from rig_users import *

TOTAL, SECONDS = 50000, 30
with DefaultCluster() as cluster:
    cluster.load([f"user:{i}" for i in range(TOTAL)])
    gimbal("move", 16383, "--to", "s5")
    ask, done = talk_to("node", "glide_scanner.cjs", PORT), threading.Event()

    def move_one_slot():
        for target in ["s4", "s5"] * SECONDS:
            if CONTROL or done.wait(0.7):
                return
            gimbal("move", 16383, "--to", target)
    mover = threading.Thread(target=move_one_slot)
    mover.start()
    scan = json.loads(ask(SECONDS))
    done.set()
    mover.join()
    verdict(scan["distinct"] < TOTAL / 2, f"of {TOTAL} keys, three fifths on servers that no move concerns: {scan}")
