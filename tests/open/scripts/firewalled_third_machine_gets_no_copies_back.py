#!/usr/bin/python3
"""Three machines, of one, two and two servers. The first gets a firewall that lets no new connection from the coordinator in; peers and
clients still reach it. Its server is restarted by SIGTERM. It is then `unreachable`, and no copy returns there,
so the crash of the other two machines loses keys. CONTROL=1 has no firewall."""
# Takes: 50 s
# Needs: TUN
from rig_network import *

HOMES = dict(s1="s1", s2="s2", s3="s2", s4="s4", s5="s4")


class ThreeMachines(Site):
    def home(self, name): return HOMES.get(name, name)
    def zone(self, name): return "a"
    def host(self, name): return super().host(self.home(name))
    def command(self, name): return super().command(name) + (f" --port {7000 + (int(name[1:]) - int(HOMES[name][1:])) * 100}" if name in HOMES else "")
    def spawn(self, name, command, machine="k1"): return super().spawn(name, command, self.home(machine))


with ThreeMachines(servers=5, coordinators=1, etcds=1) as site:
    site.proxy()
    fill(1000, "v")
    rule = f"ip daddr {site.ip('s1')} tcp flags == syn"
    if not CONTROL:
        with site.on("c1"):
            sh(f"/usr/sbin/nft 'add table inet f; add chain inet f o {{ type filter hook output priority 0; }}; add rule inet f o {rule} drop'")
    for name in ["s1"] * 2:
        site.stop(name)
        site.start(name)
        time.sleep(5)
        site.healthy(3)
    time.sleep(int(os.environ.get("WAIT", 0)))
    status = site.status()
    shown = {s["name"]: s["state"] + ", unreachable" * s["unreachable"] for s in status["servers"] if s["name"] == "s1"}
    on_two = sum(len({HOMES[name] for name in [t["owner"], *t["backups"]] if name not in t["stand_ins"]}) < 3 for t in status["tablets"])
    site.power_off(*site.servers[1:])
    with site.on("c1"):
        sh("/usr/sbin/nft flush ruleset")
    site.start(*site.servers[1:])
    site.healthy(10)
    with Link(6379, timeout=60) as link:
        link.send(b"".join(resp("GET", f"z{i}") for i in range(200)))
        gone = [reply for reply in (link.reply() for _ in range(200)) if reply != b"v"]
verdict(gone, f"{shown}; {on_two} of {len(status['tablets'])} tablets were on two machines, which crashed: {len(gone)} of 200 keys are gone {gone[:1]}")
