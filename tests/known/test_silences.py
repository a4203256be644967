"""Several machines stall at once."""

import time

from harness import NetworkedCluster, key_in, known_issue, members, pause_together, promise, within

from .steps import SLEEPY, ask, depends_on_speed, store


@known_issue("journal/bugs/bug-lost-machines-passed-for-congestion.md")
def test_a_crash_among_stalled_machines_costs_under_2_s(new_cluster):
    cluster = new_cluster(servers=14, machines=14, disks=False, **SLEEPY)
    time.sleep(2)
    tablet = cluster.tablet(0)
    stalled = [tablet["owner"], *cluster.outsiders(tablet)[:9]]
    pause_together([cluster[name] for name in stalled])
    promise(within(2, lambda: any(ask(cluster, name, "SET", key_in(0), "v", timeout=0.1) == "OK"
                                  for name in tablet["backups"])), "the slot is still out")


@depends_on_speed
@known_issue("journal/bugs/bug-a-blip-of-two-machines-changes-the-layout.md")
def test_a_blip_of_two_machines_leaves_the_layout_as_it_was(new_cluster):
    cluster = new_cluster(kind=NetworkedCluster, servers=24, machines=4, memory="128M", disks=False,
                          **SLEEPY)
    store(cluster.client(), map(str, range(12_000)), "v" * 10_000)
    time.sleep(2)

    def layout():
        return {(*t["slots"], *sorted(members(t))) for t in cluster.wait_settled()["tablets"]}

    before, silent = layout(), cluster.servers[2::4] + cluster.servers[3::4]
    pause_together(silent)
    time.sleep(1.5)
    for server in silent:
        server.resume()
    time.sleep(2)
    promise(layout() == before, f"{len(before - layout())} of {len(before)} tablets have changed")
