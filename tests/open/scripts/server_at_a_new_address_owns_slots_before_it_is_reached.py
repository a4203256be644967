#!/usr/bin/python3
"""A server crashes and returns with its disk at a new address, and the name service gives the old one for 10 s more. Its
tablets were serving elsewhere, but it is made their owner again before anyone has reached it, which stops writes for 3 s."""
# Takes: 20 s
# Needs: TUN
from rig_network import *

with Site(names=True, disks=True, etcds=1) as site:
    site.proxy()
    fill(20000)
    time.sleep(2)
    writes = Writes()
    site.kill("s1")
    site.readdress(s1=40)
    if CONTROL:
        site.publish("s1")
    site.start("s1")
    time.sleep(10)
    site.publish("s1")
    writes.end()
    verdict(writes.gap > 2, f"after one crash some keys took no write for {writes.gap:.1f} s; {writes.errors[-1:]}")
