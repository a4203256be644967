#!/usr/bin/python3
"""A machine is lost that had the first of two name servers. Long afterwards a new server joins, and the balancer gives it slots. The proxy
first looks its name up when it already owns them, which takes the resolver's 5 s. CONTROL=1: the lost name server is the second."""
# Takes: 30 s
from rig_network import *


class Deployed(SiteWithNameServers):
    def boot(self):
        self.servers.remove("s6")
        super().boot(order=("k1", "e1") if CONTROL else ("e1", "k1"))

    def gimbal(self, *words, **options):  # An operator's commands would wait for the name server too.
        return super().gimbal(*words, "--at", self.ip("c1") + ":7400", **options)


with Deployed(servers=6, coordinators=1) as site:
    site.proxy()
    fill(10000)
    load = Writes()
    time.sleep(2)
    site.power_off("e1")
    time.sleep(3)
    load.gap = 0
    site.start("s6")
    owns = lambda: any(s["name"] == "s6" and s["slots_owned"] for s in site.status()["servers"])
    assert until(owns, 50)
    time.sleep(8)
    load.end()
verdict(load.gap > 2, f"some keys took no write for {load.gap:.1f} s {load.errors[:1]}")
