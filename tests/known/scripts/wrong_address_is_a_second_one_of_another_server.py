#!/usr/bin/env python3
"""The --host of a server is a second address at which another server listens. It gets tablets, and no client can use their slots.

Cause: the coordinator's dial only connects, and leads to an address that no other server announces. With CONTROL=1 the address is right.
"""
from rig_operations import *

enter_private_network()
KEYS = [f"key:{i}" for i in range(600)]
with Deployment() as d, FarPlace(round_trip=0) as far:
    d.etcd("e1", {"e1": "127.0.0.1"}, "--unsafe-no-fsync")
    d.coordinator("c1", far.NEAR, ["127.0.0.1"], "--grace-ms", 2000)
    # s1 listens on every address of its machine, and s5 has the same port on another machine.
    SECOND = "10.9.0.3"
    subprocess.run(["ip", "address", "add", f"{SECOND}/24", "dev", "near"], check=True)
    for i in range(1, 5):
        d.server(f"s{i}", far.NEAR, "--bind", "0.0.0.0", port=PORT + 10 * (i - 1))
    d.server("s5", far.FAR if CONTROL else SECOND, "--bind", far.FAR, before=far.enter)
    wait_for("the servers' joining", lambda: len(d.api("status")["servers"]) == 5)
    # If init does not count s5, and names it, the operator asks for fewer.
    if (first := d.admin("init", "--servers", 5, "--timeout", 10)).returncode:
        print(first.stdout)
        if "s5" not in first.stdout or d.admin("init", "--servers", 3).returncode:
            give_up("gimbal init")
    if d.admin("balancer", "off").returncode:
        give_up("gimbal balancer")
    d.settle(5)
    time.sleep(5)
    failed = [reply for reply in (ask_cluster(far.NEAR, "GET", key) for key in KEYS) if reply is not None]
    status = d.api("status")
    s5 = next(server for server in status["servers"] if server["name"] == "s5")
verdict(failed, f"after 5 s, s5 owns {s5['slots_owned']} slots (unreachable: {s5['unreachable']}; healthy: {status['healthy']}); "
                f"{len(failed)} of {len(KEYS)} reads failed {failed[:1]}")
