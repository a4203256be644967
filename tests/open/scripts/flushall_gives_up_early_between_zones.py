#!/usr/bin/python3
"""With 4 ms between zones, FLUSHALL says UNCERTAIN at a thread that has 600,000 keys, where 700,000 are documented."""
# Takes: 11 s
# Needs: TUN
from rig_network import *

with Site(etcds=1, coordinators=1) as site:
    site.gimbal("balancer", "off")
    owned = [range(t["slots"][0], t["slots"][1] + 1) for t in site.status()["tablets"] if t["owner"] == "s1"]
    tags = [i for i in range(20000) if any(slot_of(i) in slots for slots in owned)]
    for a in site.machines:
        for b in site.machines:
            site.path(a, b, trip_ms=0.01)
    link = site.connect("s1", 20)
    for first in range(0, 600000, 5000):
        link.send(b"".join(resp("SET", f"{{{tags[i % len(tags)]}}}{i}", "v") for i in range(first, first + 5000)))
        assert {link.reply() for _ in range(5000)} == {"+OK"}
    if not CONTROL:
        site.route()
    time.sleep(1)
    reply = link.call("FLUSHALL")
    verdict(is_error(reply), f"FLUSHALL said {reply}; {link.call('DBSIZE')[1:]} of 600000 keys are left")
