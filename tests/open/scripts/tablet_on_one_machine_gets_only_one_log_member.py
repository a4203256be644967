#!/usr/bin/python3
"""Three machines of three servers; the link between two is broken. The third, which reaches both, reboots. With all three up again,
writes are acknowledged on two machines for seconds. NO_CUT=1 reboots two machines instead. CONTROL=1 reboots nothing."""
# Takes: 30 s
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


with ThreeMachines(servers=9, coordinators=1, etcds=1) as site:
    site.gimbal("balancer", "off")
    site.proxy()
    fill(4000)
    rebooted = site.servers[2::3] + site.servers[::3] * ("NO_CUT" in os.environ)
    site.cut("NO_CUT" not in os.environ)
    time.sleep(3)
    if not CONTROL:
        site.power_off(*rebooted)
        time.sleep(5)
        site.start(*rebooted)
    assert until(lambda: [server["state"] for server in site.status()["servers"]] == ["up"] * 9, 10)
    began, times = time.monotonic(), []
    on_two = lambda: {(*t["slots"], t["epoch"]) for t in site.status()["tablets"] if len(set(map(site.home, [t["owner"], *t["backups"]]))) < 3}
    with Link(6379, timeout=20) as link:
        while time.monotonic() < began + 10:
            before = on_two()
            slots = [slot_of(f"w{i}") for i in range(20) if link.call("SET", f"w{i}", "v") == "+OK"]
            if any(first <= slot <= last for first, last, _ in before & on_two() for slot in slots):
                times.append(time.monotonic() - began)
verdict(max(times, default=0) > 1.5, f"writes were acknowledged on two machines until {max(times, default=0):.1f} s after every server was up")
