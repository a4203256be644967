#!/usr/bin/env python3
"""One connection's writes to one key go through the proxy one at a time, so the last of a pipeline pass its timeout.

The short timeout here stands for what a slow failover leaves of the default. Cause: the library gives requests in flight no order,
so KeyOrder (src/proxy/key_order.h) holds each write until the one before has ended. The owner itself takes them all at once.
"""
from rig_proxy import *

COUNT = 3 if CONTROL else 500
with Cluster("--no-disk", servers=3) as c, Proxy("--timeout-ms", 20) as proxy, proxy.connect() as link:
    wait_for("a write", lambda: link.call("SET", "k", 0) == "+OK")
    link.send(resp("INCR", "k") * COUNT)
    errors = sum(is_error(link.reply()) for _ in range(COUNT))
verdict(errors, f"of {COUNT} pipelined INCRs of one key, {errors} were not done within 20 ms")
