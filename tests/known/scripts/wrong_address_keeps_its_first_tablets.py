#!/usr/bin/env python3
"""A server with a wrong --host is one of only three at `gimbal init`. It keeps the tablets that it got, and no client can use their slots.

Cause: until the coordinator has reached three servers, it takes a dial that fails for the work of a firewall.
With CONTROL=1 the address is right.
"""
from rig_operations import *

enter_private_network()
KEYS = [f"key:{i}" for i in range(600)]
with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for i in range(1, 3):
        d.server(f"s{i}", f"127.0.1.{i}")
    wait_for("the servers' joining", lambda: len(d.api("status")["servers"]) == 2)
    d.server("s3", "127.0.1.3" if CONTROL else "127.0.9.3", "--bind", "127.0.1.3")
    d.begin(3)
    d.admin("balancer", "on")
    time.sleep(5)
    failed = [reply for reply in (ask_cluster("127.0.1.1", "GET", key) for key in KEYS) if reply is not None]
    status = d.api("status")
    s3 = next(server for server in status["servers"] if server["name"] == "s3")
verdict(failed, f"after 5 s, s3 owns {s3['slots_owned']} slots (unreachable: {s3['unreachable']}; healthy: {status['healthy']}); "
                f"{len(failed)} of {len(KEYS)} reads failed {failed[:1]}")
