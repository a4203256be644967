#!/usr/bin/python3
"""One machine, with two servers of nine, reboots at a new address, and its name follows late. No dial reaches either server, but each
excuses the other. So both say that they are ready, the balancer makes them owners, and their slots fail until the name follows.
CONTROL=1: the two have a machine each, and both names are late."""
# Takes: 60 s
from rig_network import *


class Shared(Site):
    def machine(self, name): return "s1" if name == "s2" and not CONTROL else name
    def host(self, name): return super().host(self.machine(name))
    def port(self, name): return 7000 if self.machine(name) == name else 7020
    def command(self, name): return super().command(name) + f" --port {self.port(name)}" * (name in self.servers)
    def spawn(self, name, command, machine="k1"): return super().spawn(name, command, self.machine(machine))
    def zone(self, name): return "a"


with Shared(servers=9, coordinators=1, etcds=1, names=True, disks=True) as site:
    site.proxy()
    fill(30000, "v" * 1000)
    load = Writes()
    time.sleep(2)
    site.power_off("s1", "s2")
    time.sleep(3)
    site.readdress(s1=40, s2=41)
    load.gap = 0
    site.start("s1", "s2")
    until(lambda: load.gap > 10, 35)
    status = site.status()
    ready = bool(site.ready("s1", 1))
    shown = [(s["name"], "unreachable" * s["unreachable"], s["slots_owned"]) for s in status["servers"] if s["name"] in ("s1", "s2")]
    load.end()
verdict(load.gap > 2, f"some keys took no write for {load.gap:.1f} s; healthy: {status['healthy']}, s1 is ready: {ready}, {shown} {load.errors[-1:]}")
