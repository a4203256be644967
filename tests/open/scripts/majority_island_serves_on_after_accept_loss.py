#!/usr/bin/python3
"""Four of seven servers are cut off. After `gimbal accept-loss` has given them up, they go on answering reads and acknowledging writes.
CONTROL=1 cuts only three off."""
# Takes: 19 s
from rig_leads import *

ISLAND = ["s1", "s2", "s3", "s4"][:4 - CONTROL]
hosts = ["10.9.0.2"] * len(ISLAND) + ["10.9.0.1"] * (7 - len(ISLAND))
with far_machine() as there, Machines(hosts, at_first=3, here="10.9.0.1", prefixes=dict.fromkeys(ISLAND, there)) as c:
    c.start(*c.servers[3:])
    require(wait_for(lambda: c.are_up(*c.servers), 20), "the servers did not join")
    time.sleep(1)
    island = c.connect(c.tablet("k")["owner"])
    require(island.call("SET", "k", "first") == "+OK", "the first write failed")
    for_clients = ", ".join(str(port_of(c, name)) for name in ISLAND)
    drop(f"ip saddr 10.9.0.2 tcp sport != {{ {for_clients} }}")
    sh(f"nft 'add chain ip cut out {{ type filter hook output priority 0; }}; add rule ip cut out ip daddr 10.9.0.2 tcp dport != {{ {for_clients} }} drop'")
    time.sleep(10)
    code, said = gimbal("accept-loss", "0-16383", *AT)
    if code != 0:
        verdict(False, f"accept-loss refused: {said}")
    require(wait_for(lambda: c.ask_owner("SET", "k", "second") == "+OK", 20), "the others do not serve")
    read, written = island.call("GET", "k"), island.call("SET", "k", "third")
verdict(read == b"first" or written == "+OK", f"after SET second, the island read {read} and answered {written} to SET third")
