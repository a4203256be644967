#!/usr/bin/python3
"""A zone loses power, and with it one member of etcd and the first of two name servers. The coordinators have never
looked up the other members of etcd, so nothing is failed over until the resolver's 5 s have passed."""
# Takes: 27 s
# Needs: TUN
from rig_network import *


class Deployed(SiteWithNameServers):
    def boot(self):
        super().boot(order=("k1", "e1") if CONTROL else ("e1", "k1"))


with Deployed() as site:
    site.proxy()
    site.lead_etcd("e2")
    for name in site.coordinators:  # As usual, they start when etcd is already running.
        site.stop(name)
        site.start(name)
        time.sleep(1)
    assert site.healthy()
    time.sleep(3)
    writes = Writes()
    time.sleep(1)
    site.power_off("s1", "s4", "c1", "e1")
    time.sleep(12)
    writes.end()
    verdict(writes.gap > 2, f"after one zone of three was lost, some keys took no write for {writes.gap:.1f} s")
