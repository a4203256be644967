#!/usr/bin/python3
"""A client sends FLUSHALL through the proxy, loses its connection before it has read the reply, and repeats the FLUSHALL on a new one.
WAITAOF then counts three disks, though all have hung since before the first. After a power cut every key is back.
CONTROL=1 leaves the first FLUSHALL out."""
from rig_disks import *
from rig_proxy import Proxy

with Cluster(servers=3) as c, Proxy() as proxy:
    keys = [f"key{i}" for i in range(200)]
    put(c, keys, "old")
    time.sleep(3)
    with held([thread for name in c.servers for thread in disk_threads(c, name)]):
        if not CONTROL:
            with proxy.connect() as broken:
                broken.send(resp("FLUSHALL"))
                wait_for("the first FLUSHALL", lambda: proxy.ask("DBSIZE") == ":0")
        with proxy.connect() as link:
            assert link.call("FLUSHALL") == "+OK"
            counts = link.call("WAITAOF", 1, 2, 200)
        signal_each(c, signal.SIGSTOP, c.servers)
    c.kill(*c.servers)
    start_all(c, c.servers)
    wait_for("the servers", lambda: are_up(c, c.servers) and set(states(c)) == {"unavailable"})
    must("recover", *AT)
    back = get(c, keys).count(b"old")
    verdict(counts[0] == ":1", f"with all disks hung, WAITAOF said {counts} after FLUSHALL; after a power cut {back} of 200 keys are back")
