#!/usr/bin/python3
"""A server behind a link of 20 Mbit/s gets the copies of one that has crashed. The median of the requests that share the link
rises by over a millisecond. CONTROL=1 has no crash."""
# Takes: 15 s
from rig_load import *

sh("for n in 3 4 5; do ip addr add 10.9.0.$n/32 dev lo; done")
with far_machine() as there, Machines(["10.9.0.3", "10.9.0.4", "10.9.0.5", "10.9.0.2"], here="10.9.0.1", memory="512M", prefixes={"s4": there}) as c:
    def median_ms():
        times = []
        for _ in range(200):
            began = time.time()
            link.call("GET", key)
            times.append(time.time() - began)
            time.sleep(0.01)
        return round(1000 * sorted(times)[100], 2)

    put(c, [f"key{i}" for i in range(20_000)], "v" * 10_000)
    key = next(f"absent{i}" for i in range(1000) if c.tablet(f"absent{i}")["owner"] == "s4")
    sh("tc qdisc add dev near2 root tbf rate 20mbit burst 4k latency 100ms")
    with c.connect("s4") as link:
        at_rest = median_ms()
        if not CONTROL:
            c.kill("s1")
            require(wait_for(lambda: any("s4" in t["filling"] for t in c.api("status")["tablets"]), 10), "no repair began")
        time.sleep(2)
        later = median_ms()
verdict(later > 1.5 * at_rest + 1, f"the median read took {at_rest} ms at rest, and {later} ms later")
