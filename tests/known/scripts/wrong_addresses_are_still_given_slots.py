#!/usr/bin/env python3
"""Four servers serve. New ones join with a wrong --host, and the balancer gives them slots that no client can use, while the status is healthy (H25).

HOW=two (the default): two new servers have the same mistake, so only two thirds of the dials get through, and ReviewAddresses blames nobody.
HOW=copied: one new server's --host was copied from s1, which has the same port; AddressCheck takes any TCP connection for proof.
CONTROL=1: one new server with an address where nothing listens, which the fix catches.
"""
from rig_operations import *

enter_private_network()
HOW, KEYS = os.environ.get("HOW", "two"), [f"key:{i}" for i in range(40)]
WRONG = ["127.0.9.5"] if CONTROL else ["127.0.1.1"] if HOW == "copied" else ["127.0.9.5", "127.0.9.6"]
with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for i in range(1, 5):
        d.server(f"s{i}", f"127.0.1.{i}")
    d.begin(4)
    d.admin("balancer", "on")
    for i, host in enumerate(WRONG, 5):
        d.server(f"s{i}", host, "--bind", f"127.0.1.{i}")
    time.sleep(25)
    failed = [reply for reply in (ask_cluster("127.0.1.2", "GET", key) for key in KEYS) if reply is not None]
    status = d.api("status")
    new = [(s["name"], s["slots_owned"], s["unreachable"]) for s in status["servers"] if s["name"] > "s4"]
verdict(failed, f"(name, slots, unreachable): {new}; healthy: {status['healthy']}; {len(failed)} of {len(KEYS)} reads failed {failed[:1]}")
