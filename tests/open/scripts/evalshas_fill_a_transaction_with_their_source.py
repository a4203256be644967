#!/usr/bin/python3
"""A transaction of 900 EVALSHAs sends 70 KB, and is refused as larger than 8 MiB, since their script has 10 KB. CONTROL=1 loads a short one."""
# Takes: 3 s
# Shows: always
from rig_proxy import *

with Cluster("--no-disk", servers=3) as cluster, cluster.connect(cluster.tablet("a")["owner"]) as link:
    sha = link.call("SCRIPT", "LOAD", "return 1 --" + "x" * (10 if CONTROL else 10_000))
    link.send(resp("MULTI") + resp("EVALSHA", sha, 1, "a") * 900 + resp("EXEC"))
    errors = [reply for reply in (link.reply() for _ in range(902)) if str(reply).startswith("-ERR transaction too large")]
verdict(bool(errors), f"{len(errors)} of its commands were refused {errors[:1]}")
