#!/usr/bin/python3
"""Three servers; the link between two is broken, and the third owns every tablet. It is killed and started again. No tablet serves
after that, though all three are up and it reaches both others. CONTROL=1 does not restart it. DISKS=1 gives them disks."""
# Takes: 25 s
# Needs: TUN
from rig_network import *


class ThreeMachines(Site):
    def home(self, name): return f"s{(int(name[1:]) - 1) % 3 + 1}" if name in self.servers else name
    def zone(self, name): return "a"
    def host(self, name): return self.ip(self.home(name))
    def port(self, name): return 7000 + (int(name[1:]) - 1) // 3 * 100
    def command(self, name): return super().command(name) + (f" --port {self.port(name)}" if name in self.servers else "")
    def spawn(self, name, command, machine="k1"): return super().spawn(name, command, self.home(machine))
    def connect(self, name, timeout=3): return Remote(self.host(name), self.port(name), self.tls, timeout)

    is_cut = False
    def path(self, a, b, **how): super().path(a, b, **{**how, "loss": 1} if self.is_cut and {a, b} == {"s1", "s2"} else how)

    def cut(self, is_cut=True):
        self.is_cut = is_cut
        self.route()


with ThreeMachines(servers=3, coordinators=1, etcds=1, disks="DISKS" in os.environ) as site:
    site.gimbal("balancer", "off")
    site.proxy()
    fill(500, "v")
    site.cut()
    time.sleep(3)
    if not CONTROL:
        site.kill("s3")
        site.start("s3")
    time.sleep(15)
    states = {server["state"] for server in site.status()["servers"]}
    with Link(6379, timeout=20) as link:
        link.send(b"".join(resp("GET", f"z{i}") for i in range(100)))
        failed = [reply for reply in (link.reply() for _ in range(100)) if reply != b"v"]
verdict(failed, f"15 s later, with every server {states}, {len(failed)} of 100 reads fail {failed[:1]}")
