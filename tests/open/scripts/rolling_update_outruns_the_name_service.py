#!/usr/bin/python3
"""A rolling update waits for /readyz. Each pod returns at a new address, and names lag by 30 s, as with CoreDNS's cache.
A pod that nobody can reach says that it is ready, and once three are like that they get tablets, so writes fail."""
# Takes: 58 s
# Needs: TUN
from rig_network import *

with Site(names=True, disks=True, etcds=1) as site:
    site.proxy()
    fill(5000)
    writes = Writes()
    for i, name in enumerate(reversed(site.servers)):
        assert site.stop(name) == 0
        site.readdress(**{name: 40 + i})
        timer = threading.Timer(0 if CONTROL else 30, site.publish, [name])
        timer.daemon = True
        timer.start()
        site.start(name)
        assert site.ready(name)
        if len(writes.errors) > 100:
            break
    writes.end()
    verdict(writes.errors, f"{len(writes.errors)} writes through the proxy failed, and some keys took none for "
                           f"{writes.gap:.1f} s; {writes.errors[-1:]}")
