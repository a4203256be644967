#!/usr/bin/python3
"""Three machines of two servers; one loses 30% of the packets to and from the others. Every tablet's writes stall for much of the time.
CONTROL=1 loses all of those packets."""
# Takes: 35 s
# Needs: TUN
from rig_network import *


class ThreeMachines(Site):
    def home(self, name): return f"s{(int(name[1:]) - 1) % 3 + 1}" if name in self.servers else name
    def zone(self, name): return "a"
    def host(self, name): return self.ip(self.home(name))
    def command(self, name): return super().command(name) + " --port 7100" * (name != self.home(name))
    def spawn(self, name, command, machine="k1"): return super().spawn(name, command, self.home(machine))


def write_for(seconds):
    """How long each round of 32 writes took."""
    times, end = [], time.monotonic() + seconds
    with Link(6379, timeout=20) as link:
        while (began := time.monotonic()) < end:
            link.send(b"".join(resp("SET", f"w{i}", "v" * 400) for i in range(32)))
            for _ in range(32):
                link.reply()
            times.append(time.monotonic() - began)
            time.sleep(0.01)
    return times


with ThreeMachines(coordinators=1, etcds=1) as site:
    epoch = lambda: max(tablet["epoch"] for tablet in site.status()["tablets"])
    site.gimbal("balancer", "off")
    site.proxy()
    fill(4000)
    loss = 1 if CONTROL else 0.3
    for other in "s1", "s2":
        site.path(other, "s3", loss=loss)
        site.path("s3", other, loss=loss)
    write_for(8)
    first = epoch()
    times = write_for(20)
    epochs, stalled = epoch() - first, sum(t for t in times if t > 0.15)
verdict(stalled > 5, f"from 8 s after the fault, 20 s took {epochs} epochs; writes stalled for {stalled:.1f} s, at most {max(times):.2f} s at once; {len(times)} rounds")
