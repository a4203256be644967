#!/usr/bin/env python3
"""The --host of a server is another name for the host of a second server. It gets tablets, and no client can use their slots.

Cause: the coordinator's dial only connects, so the second server passes for both. With CONTROL=1 the address is right.
"""
from rig_operations import *

enter_private_network()
KEYS = [f"key:{i}" for i in range(600)]
with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for i in range(1, 5):
        d.server(f"s{i}", f"127.0.1.{i}")
    wait_for("the servers' joining", lambda: len(d.api("status")["servers"]) == 4)
    d.server("s5", "127.0.1.5" if CONTROL else "127.0.257", "--bind", "127.0.1.5")  # That is 127.0.1.1.
    wait_for("the joining of s5", lambda: len(d.api("status")["servers"]) == 5)
    # Since the fix, init does not count a server that it cannot believe, and names it. The operator then asks for fewer.
    if (first := d.admin("init", "--servers", 5, "--timeout", 10)).returncode:
        print(first.stdout)
        if "s5" not in first.stdout or d.admin("init", "--servers", 3).returncode:
            give_up("gimbal init")
    if d.admin("balancer", "off").returncode:
        give_up("gimbal balancer")
    d.settle(5)
    time.sleep(5)
    failed = [reply for reply in (ask_cluster("127.0.1.1", "GET", key) for key in KEYS) if reply is not None]
    status = d.api("status")
    s5 = next(server for server in status["servers"] if server["name"] == "s5")
verdict(failed, f"after 5 s, s5 owns {s5['slots_owned']} slots (unreachable: {s5['unreachable']}; healthy: {status['healthy']}); "
                f"{len(failed)} of {len(KEYS)} reads failed {failed[:1]}")
