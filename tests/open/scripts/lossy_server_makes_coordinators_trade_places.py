#!/usr/bin/python3
"""One server of six loses 30% of its packets. The sound coordinators depose each other every few seconds, and each starts
the stand-ins' 20 s anew, so its data may stay uncopied. (CONTROL=1 has the same loss, and one coordinator.)"""
# Takes: 66 s
# Needs: TUN
from rig_network import *

with Site(coordinators=1 if CONTROL else 3) as site:
    site.proxy()
    fill(10000)
    writes = Writes()
    for other in site.machines[1:]:
        site.path(other, "s3", loss=0.3)
        site.path("s3", other, loss=0.3)
    end, since, longest, leaders = time.monotonic() + 60, {}, 0, [site.status()["coordinator"]]
    while (now := time.monotonic()) < end:
        time.sleep(0.5)
        status = until(site.status, 10)
        leaders += {status["coordinator"]} - {leaders[-1]}
        since = {t["slots"][0]: since.get(t["slots"][0], now) for t in status["tablets"] if t["filling"]}
        longest = max([longest] + [now - then for then in since.values()])
    writes.end()
    verdict(longest > 35 or len(leaders) > 4, f"{len(leaders) - 1} takeovers in a minute; a tablet lacked its third copy for "
                                              f"{longest:.0f} s, and {len(since)} still do")
