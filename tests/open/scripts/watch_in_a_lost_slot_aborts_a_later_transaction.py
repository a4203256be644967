#!/usr/bin/python3
"""After a WATCH that got CLUSTERDOWN, the connection's next transaction in that slot gets nil, though it watches
nothing. CONTROL=1: UNWATCH comes between."""
# Takes: 10 s
from rig_proxy import *

with Cluster(servers=6) as cluster:
    tablet = cluster.tablet("k")
    members = [tablet["owner"], *tablet["backups"]]
    for member in members:
        os.kill(cluster.pid(member), signal.SIGSTOP)
    cluster.kill(*members)
    with cluster.connect(next(s for s in cluster.servers if s not in members)) as link:
        wait_for("the loss", lambda: "CLUSTERDOWN" in str(link.call("GET", "k")))
        wait_for("its refusal", lambda: "CLUSTERDOWN" in str(link.call("WATCH", "k")))
        for words in ["UNWATCH"] * CONTROL + ["MULTI", "SET k 1", "EXEC"]:
            last = link.call(*words.split())
    verdict(last is None, f"the later EXEC got {last}")
