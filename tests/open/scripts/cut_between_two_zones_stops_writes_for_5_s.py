#!/usr/bin/python3
"""Nine servers in three zones. The link between two zones breaks, while the third, which has the active coordinator and
etcd's leader, reaches both. No tablet takes a write for over 5 s. (CONTROL=1 breaks a link of the third zone.)"""
# Takes: 20 s
# Needs: TUN
from rig_network import *

with Site(servers=9) as site:
    site.proxy()
    active = site.status()["coordinator"]
    site.lead_etcd("e" + active[1:])
    one, other = sorted(set("abc") - {site.zone(active)})
    time.sleep(3)
    writes = Writes()
    time.sleep(1)
    for a in site.machines[1:]:
        for b in site.machines[1:]:
            zones = {site.zone(a), site.zone(b)}
            if zones == {one, other} or CONTROL and zones == {one, site.zone(active)}:
                site.path(a, b, loss=1)
    time.sleep(9)
    writes.end()
    verdict(writes.gap > 2, f"some keys took no write for {writes.gap:.1f} s; {len(writes.errors)} writes failed")
