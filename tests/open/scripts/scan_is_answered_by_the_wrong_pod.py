#!/usr/bin/python3
"""During a stock client's SCAN of every primary, two pods are restarted in turn, and the second gets the first one's old
address. The first one's name still leads there, so the wrong server answers, and the scan misses keys with no error."""
# Takes: 6 s
# Needs: TUN
from rig_network import *


def scan(name):
    with Remote(site.host(name), 7000, site.tls, 5) as link:
        cursor = 0
        while cursor != b"0":
            reply = link.call("SCAN", cursor, "COUNT", 1000)
            if is_error(reply):
                raise ConnectionError(reply)
            cursor, keys = reply
            yield from keys


with Site(names=True, disks=True, etcds=1) as site:
    site.proxy()
    fill(6000, "v")
    site.kill("proxy6379")
    listed = {key for name in site.servers[:-1] for key in scan(name)}
    for name, octet in ("s6", 40), ("s5", site.octet["s6"]):
        assert site.stop(name) == 0
        site.readdress(**{name: octet})
        if CONTROL:  # Otherwise the names follow some seconds later.
            site.publish(name)
        site.start(name)
        site.ready(name, 5)
    try:
        listed.update(scan("s6"))
    except OSError as error:
        verdict(False, f"the scan got an error: {error}")
    verdict(len(listed) < 6000, f"the scan of every primary listed {len(listed)} of 6000 keys, with no error")
