#!/usr/bin/env python3
"""Under load and with no fault, a server is declared down. That is rare, and has been seen only on a crowded virtual machine.

The cause is not known, so this script has no trigger, and will mostly pass. 300 ms of silence are taken for a crash, and a host that takes
a core's time away can cause as much.
"""
from rig_known import *

SECONDS = 30
with Cluster("--memory", "256M") as c:
    subprocess.run(f"{GIMBAL} bench --servers 127.0.0.1:{PORT} --load --keys 100000 --duration {SECONDS}".split(), capture_output=True)
    down = c.declared_down()
verdict(down, f"in {SECONDS} s of load with no fault, these were declared down: {down}")
