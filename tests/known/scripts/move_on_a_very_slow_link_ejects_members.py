#!/usr/bin/env python3
"""A move between servers that run for 25 ms at a time, over a link that is or becomes very slow, gets sound members replaced.

The cause is not established. It is a race, so up to five moves are tried. With CONTROL=1 nothing is moved.
"""
from rig_coordinator import *


def shape(megabits):
    change = f"replace dev lo root tbf rate {megabits}mbit burst 128k latency 2000ms" if megabits else "del dev lo root"
    subprocess.run(["tc", "qdisc", *change.split()], capture_output=True)


def ejections(megabits, stop_ms, midway):
    with Cluster("--no-disk", "--memory", "512M", servers=4) as c, contextlib.ExitStack() as stack:
        tablet = c.api("status")["tablets"][0]
        subprocess.run([GIMBAL, "bench", "--servers", f"127.0.0.1:{PORT}", "--load", "--duration", "0", "--value-size", "1000",
                        "--range", "%d-%d,keys=60000" % tuple(tablet["slots"])], capture_output=True, timeout=40, check=True)
        stack.callback(shape, 0)
        shape(0 if midway else megabits)
        for i, server in enumerate(c.servers):
            stack.enter_context(limping(c, server, stop_ms + 2 * i, 25))
        time.sleep(1)
        [outsider] = set(c.servers) - {tablet["owner"], *tablet["backups"]}
        if not os.environ.get("CONTROL"):
            move = c.api("moves", slots=tablet["slots"], to=outsider)["id"]
            wait_until(lambda: not midway or c.api(f"moves/{move}")["bytes"] > 3e6, 5, 0.05)
        shape(megabits)
        time.sleep(9)
        shape(0)
        return c.events("broken")


found = next(filter(None, (ejections(*case) for case in [(8, 75, True), (4, 75, True), (8, 75, True), (4, 40, False), (6, 40, False)])), [])
verdict(bool(found), f"{len(found)} times a sound link was called broken")
