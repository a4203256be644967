#!/usr/bin/env python3
"""A replacement with a wrong --host gets copies from a repair that has no other choice. Then the coordinator is restarted.
When sound servers join, it keeps its copies. After two more crashes it owns slots that no client can reach.

Cause: Addresses::newcomers_ is only in the active coordinator's memory, and a server that is in the map is never noted again. CONTROL=1 leaves the restart out.
"""
from rig_operations import *

enter_private_network()
KEYS = [f"key:{i}" for i in range(300)]
with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"}, "--unsafe-no-fsync")
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for i in range(1, 4):
        d.server(f"s{i}", f"127.0.1.{i}")
    d.begin(3)
    d.admin("balancer", "on")
    for key in KEYS:
        ask_cluster("127.0.1.1", "SET", key, key)
    d.kill("s3")
    time.sleep(1)
    d.server("wrong", "127.0.9.9", "--bind", "127.0.1.9")
    time.sleep(3)
    if not CONTROL:
        d.kill("c1")
        d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    time.sleep(3)
    for i in range(3, 6):
        d.server(f"s{i}", f"127.0.1.{i}")
    time.sleep(15)
    copies = sum("wrong" in t["backups"] + [t["owner"]] for t in d.api("status")["tablets"])
    d.kill("s1", "s2")
    time.sleep(15)
    failed = [reply for key in KEYS if (reply := ask_cluster("127.0.1.3", "GET", key)) != key.encode()]
    status = d.api("status")
    wrong = next(server for server in status["servers"] if server["name"] == "wrong")
verdict(failed, f"it kept {copies} copies; 15 s after two crashes it owns {wrong['slots_owned']} slots (unreachable: {wrong['unreachable']}; "
                f"healthy: {status['healthy']}); {len(failed)} of {len(KEYS)} reads failed {failed[:1]}")
