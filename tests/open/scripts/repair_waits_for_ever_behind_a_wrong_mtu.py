#!/usr/bin/python3
"""One server's links to the others drop large packets, as with a wrong MTU. Pings and small writes pass, and the status is
healthy. After another server's crash the repair picks that server, copies nothing, and never tries the four others."""
# Takes: 70 s
# Needs: TUN
from rig_network import *

with Site(etcds=1) as site:
    site.proxy()
    fill(5000)
    for other in [] if CONTROL else site.servers:
        site.path(other, "s4", mtu=1500)
        site.path("s4", other, mtu=1500)
    time.sleep(2)
    site.kill("s1")
    time.sleep(2)
    healed = site.healthy(60)
    verdict(not healed, "after one crash: " + " ".join(site.gimbal("status").stdout.partition("WHAT")[2].split() or ["healed"]))
