#!/usr/bin/python3
"""From the start of a move of 100 MB, a third of the round trips between servers take 3 ms, and not 0.5. Among requests it goes
at under 8 MB/s. CONTROL=1 has no requests."""
# Takes: 40 s
# Needs: TUN
# Heavy: it takes three cores
from rig_network import *

with Site(servers=4, coordinators=1, etcds=1, memory="1G") as site:
    def set_trips(ms):
        for a in site.servers:
            for b in site.servers:
                site.path(a, b, trip_ms=ms)

    def make_noise():
        while True:
            set_trips(random.choice([0.5, 0.5, 3]))
            time.sleep(0.005)

    set_trips(0.5)
    site.gimbal("balancer", "off")
    tablet = site.status()["tablets"][0]
    slots, target = "%d-%d" % tuple(tablet["slots"]), next(s for s in site.servers if s not in [tablet["owner"], *tablet["backups"]])
    keys = f"bench --servers {site.ip('s1')}:7000 --range {slots} --keys 50000 --value-size 2000 --password-file password --tls-ca ca.pem"
    assert site.gimbal(*keys.split(), "--load", "--duration", 0).returncode == 0
    if not CONTROL:
        site.spawn("load", f"{GIMBAL} {keys} --rate 3000 --duration 100")
    time.sleep(4)
    threading.Thread(target=make_noise, daemon=True).start()
    began = time.time()
    assert site.gimbal("move", slots, "--to", target).returncode == 0
    pace = 100 / (time.time() - began)
verdict(pace < 8, f"it moved {pace:.1f} MB/s")
