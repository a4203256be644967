#!/usr/bin/env python3
"""etcd comes back empty under a running coordinator, which still has the whole map. Then one server crashes, and its tablets stay out for good.

operations.md admits it, and its way back is to stop every server. The promise allows 2 s; with one etcd member, as `gimbal local up` has,
this is one lost disk and one crash. Cause: FindAmnesia() (coordinator/watch/amnesia.cc) ends all decisions, and nothing can put
the map that the coordinator (Parts::last_map) and every server hold back into etcd.
"""
from rig_operations import *

enter_private_network()
SERVERS = {f"s{i}": f"127.0.1.{i}" for i in range(1, 6)}

with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for name, address in SERVERS.items():
        d.server(name, address)
    d.begin(5)
    key = d.key_of("s1")
    d.kill("e1")
    if not CONTROL:
        shutil.rmtree(f"{d.dir}/e1.data")
    d.etcd("e1", {"e1": "127.0.0.1"})
    wait_for("etcd's start", lambda: post(f"http://127.0.0.1:{ETCD}/health")["health"] == "true")
    time.sleep(5)
    d.kill("s1")
    took = holds_within(20, lambda: any(ask(SERVERS[name], PORT, "SET", key, "v", timeout=0.3) == "+OK" for name in SERVERS))
    said = d.admin("status").stdout.splitlines()[-1]
verdict(took is None or took > 2, (f"a key of the crashed s1 could be written after {took:.1f} s" if took else
                                   "a key of the crashed s1 could not be written for 20 s") + f". gimbal status: {said}")
