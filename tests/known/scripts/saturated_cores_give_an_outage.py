#!/usr/bin/env python3
"""The check from outside runs with no fault and no move, but its servers and its clients all share one core. Some slots then seem to be out for over 2 s.

That breaks "every tablet serves within 2 s". With CONTROL=1 it may use every core.
"""
from rig_known import *

CHECK = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../tools/promises/run.py")

if not os.environ.get("CONTROL"):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
with tempfile.TemporaryDirectory() as folder:
    done = subprocess.run([sys.executable, "-B", CHECK, "steady", "--gimbal", GIMBAL, "--servers", "3", "--no-disk", "--seconds", "6", "--out", folder],
                          capture_output=True, text=True)
summary = [line for line in done.stdout.splitlines() if "longest outage" in line]
require(summary, done.stdout[-300:] + done.stderr[-300:])
verdict("outage=" in summary[-1], summary[-1])
