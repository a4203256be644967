#!/usr/bin/python3
"""Three machines of two servers, and the link between two of them is broken. One server is restarted by SIGTERM, and is back.
Its tablets stay on two machines, whose crash loses keys. CONTROL=1 restarts nothing. WHO=s1 restarts a backup, not a hub."""
# Takes: 30 s
# Needs: TUN
from rig_network import *


class ThreeMachines(Site):
    def home(self, name): return f"s{(int(name[1:]) - 1) % 3 + 1}" if name in self.servers else name
    def zone(self, name): return "a"
    def host(self, name): return self.ip(self.home(name))
    def port(self, name): return 7000 if name == self.home(name) else 7100
    def command(self, name): return super().command(name) + " --port 7100" * (name != self.home(name))
    def spawn(self, name, command, machine="k1"): return super().spawn(name, command, self.home(machine))
    def connect(self, name, timeout=3): return Remote(self.host(name), self.port(name), self.tls, timeout)

    is_cut = False
    def path(self, a, b, **how): super().path(a, b, **{**how, "loss": 1} if self.is_cut and {a, b} == {"s1", "s2"} else how)

    def cut(self, is_cut=True):
        self.is_cut = is_cut
        self.route()


with ThreeMachines(coordinators=1, etcds=1) as site:
    site.gimbal("balancer", "off")
    site.proxy()
    fill(1000, "v")
    site.cut()
    time.sleep(3)
    if not CONTROL:
        site.stop(who := os.environ.get("WHO", "s3"))
        site.start(who)
    time.sleep(10)
    status = site.status()
    states = {server["state"] for server in status["servers"]}
    homes = min(({site.home(name) for name in [t["owner"], *t["backups"]] if name not in t["stand_ins"]} for t in status["tablets"]), key=len)
    crashed = [name for name in site.servers if site.home(name) in sorted(homes)[:2]]
    site.power_off(*crashed)
    site.cut(False)
    site.start(*crashed)
    site.healthy(8)
    with Link(6379, timeout=20) as link:
        link.send(b"".join(resp("GET", f"z{i}") for i in range(1000)))
        gone = [reply for reply in (link.reply() for _ in range(1000)) if reply != b"v"]
verdict(gone, f"with every server {states}, two machines crashed: {len(gone)} of 1000 keys from before the cut are gone {gone[:1]}")
