#!/usr/bin/python3
"""A server crashes, and starts again half a second later with its disk. Most of what it held is copied all the same, where the aim
is a tenth. CONTROL=1 uses `gimbal restart`."""
# Takes: 15 s
# Heavy: it copies as fast as it can
from rig_load import *


def bulk_bytes():
    return int(sh("nft list table ip count").split("bytes ")[1].split()[0])


with Machines([f"127.0.0.{i}" for i in range(1, 6)], disks=True, memory="1G") as c:
    bench("--keys", 200_000, "--value-size", 1000, "--load", "--duration", 0.1)
    time.sleep(3)
    held = next(server["memory_used"] for server in c.api("status")["servers"] if server["name"] == "s1")
    ports = ", ".join(str(port_of(c, name) + 3) for name in c.servers)
    sh(f"nft 'add table ip count; add chain ip count in {{ type filter hook input priority 0; }}; add rule ip count in tcp dport {{ {ports} }} counter'")
    if CONTROL:
        must("restart", "s1", *AT)
    else:
        c.kill("s1")
        time.sleep(0.5)
        c.start("s1")
    require(wait_for(lambda: c.answers_200("s1", "readyz"), 40), "it did not become ready")
    settle(c)
    share = bulk_bytes() / held
verdict(share > 0.1, f"{share:.2f} times what it held was copied")
