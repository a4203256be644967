#!/usr/bin/python3
"""Three machines of three servers; the link between two is broken, and the third loses power. Every tablet is `ok` on one machine and takes
a plain SET, but no write with an expiry and none through the proxy, for good. CONTROL=1 turns one of the two off instead of cutting it."""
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


with ThreeMachines(servers=9, coordinators=1, etcds=1) as site:
    site.gimbal("balancer", "off")
    site.proxy()
    site.power_off(*site.servers[::3]) if CONTROL else site.cut()
    time.sleep(7)
    site.power_off(*site.servers[2::3])
    time.sleep(12)
    tablets = site.status()["tablets"]
    link = site.connect(next(t["owner"] for t in tablets if t["slots"][0] <= slot_of("k") <= t["slots"][1]))
    replies = {"SET": link.call("SET", "k", 1), "SET EX": link.call("SET", "k", 1, "EX", 100), "proxy": Link(6379).call("SET", "k", 1)}
verdict(any(map(is_error, replies.values())), f"12 s later the tablets are { {t['state'] for t in tablets} }: {replies}")
