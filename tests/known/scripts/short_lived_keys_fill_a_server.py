#!/usr/bin/env python3
"""One client streams large values that live for 100 ms. A round of expiry takes up to 3 s, so the servers fill with expired keys and say OOM.

With CONTROL=1 it writes more slowly.
"""
from rig_known import *

with Cluster("--memory", "64M", "--no-disk", servers=3) as c, c.connect(c.tablet("k")["owner"]) as link:
    began, written, refusals = time.monotonic(), 0, []
    while time.monotonic() < began + 10 and not refusals:
        replies = pipeline(link, [("SET", f"{{k}}{written + i}", "v" * 10_000, "PX", 100) for i in range(50)])
        refusals, written = [reply for reply in replies if reply.startswith("-OOM")], written + 50
        time.sleep(0.1 if os.environ.get("CONTROL") else 0.005)
    rate = written / (time.monotonic() - began)
    verdict(refusals, f"at {rate:.0f} writes a second about {rate / 1000:.1f} MB are alive; refused: {refusals[:1]}")
