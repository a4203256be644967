#!/usr/bin/env python3
"""With its default flags the proxy holds a request for 3 s when a tablet cannot recover at once, here after one server and the coordinator crashed.

The promise allows a delay of at most 2 s, or a refusal; the servers refuse after 1.5 s. The default of --timeout-ms is 3000, and the
fault tests and the independent check pass only because they set it to 1800. TIMEOUT_MS=1800 is the control.
"""
from rig_known import *

flags = ["--timeout-ms", os.environ["TIMEOUT_MS"]] if "TIMEOUT_MS" in os.environ else []
with Cluster("--no-disk") as c, proxy(c, *flags) as port, Link(port, timeout=10) as link:
    require(link.call("SET", "k", "v") == "+OK", "the key was not stored")
    c.kill(c.tablet("k")["owner"], "c1")
    time.sleep(1)
    seen = []
    for command in (("GET", "k"), ("SET", "k", "w")):
        began = time.time()
        reply = link.call(*command)
        seen.append((round(time.time() - began, 2), command[0], str(reply)[:40]))
verdict(max(seen)[0] > 2, "; ".join(f"{name} was answered after {took} s with {reply!r}" for took, name, reply in seen))
