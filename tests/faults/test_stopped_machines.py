"""Three machines of two servers each. One is told to stop, and others are then lost for good."""

import signal

import pytest

from harness import SLOTS, key_in, members, wait_until
from harness.network import both_ways

THIRD, OTHERS = ["s1", "s4"], ["s2", "s3", "s5", "s6"]
OLD, NEW = ([key_in(slot, age) for slot in range(0, SLOTS, 16)] for age in ("old", "new"))


@pytest.fixture
def new_machines(new_cluster):
    def start(**options):
        cluster = new_cluster(machines=3, coordinators=1, etcd=1, threads=1, **options)
        insist(cluster, [("SET", key, "v") for key in OLD], "OK")
        return cluster
    return start


def insist(cluster, commands, reply):
    def all_answer():
        try:
            first = next(server.name for server in cluster.servers if server.running())
            return set(cluster.call_all(commands, first)) == {reply}
        except OSError:
            return False
    wait_until(all_answer, f"every reply to be {reply}")


def replace(cluster, names):
    for name in names:
        cluster[name].pause()
    for name in names:
        cluster[name].kill()
        cluster.wipe(name)
    for name in names:
        cluster[name].start()


def assert_everything_is_kept(cluster):
    cluster.wait_admitted()
    cluster.wait_settled()
    insist(cluster, [("GET", key) for key in OLD + NEW], "v")


def assert_it_stays_and_outlives_the_others(cluster):
    wait_until(lambda: any("it stays, because no server on a third machine" in cluster[name].log()
                           for name in THIRD), "a server to say why it stays")
    assert "no server on a third machine" in " ".join(cluster.status()["obstacles"])
    insist(cluster, [("SET", key, "v") for key in NEW], "OK")
    replace(cluster, OTHERS)
    insist(cluster, [("GET", key) for key in OLD + NEW], "v")


def test_a_machine_without_disks_stays_and_outlives_the_other_two(new_machines):
    cluster = new_machines(disks=False)
    for name in THIRD:
        cluster[name].signal(signal.SIGTERM)
    assert_it_stays_and_outlives_the_others(cluster)


def test_so_does_its_last_server_if_that_is_told_to_restart(new_machines):
    cluster = new_machines(disks=False)
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    cluster["s4"].signal(signal.SIGUSR2)
    assert_it_stays_and_outlives_the_others(cluster)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGUSR2], ids=lambda how: how.name)
def test_a_machine_with_disks_saves_its_copies_and_counts_as_one_crash(new_machines, how):
    cluster = new_machines()
    for name in THIRD:
        cluster[name].signal(how)
    assert [cluster[name].wait() for name in THIRD] == [0, 0]
    insist(cluster, [("SET", key, "v") for key in NEW], "OK")
    replace(cluster, ["s2", "s5"])
    for name in THIRD:
        cluster[name].start()
    assert_everything_is_kept(cluster)


def test_a_stopped_machines_disks_keep_its_keys_beyond_the_promise(new_machines):
    cluster = new_machines()
    cluster.wait_saved()
    for name in THIRD:
        cluster[name].terminate()
    assert [cluster[name].wait() for name in THIRD] == [0, 0]
    cluster.wait_for(lambda status: status["replicated"] and not any(
        set(THIRD) & {*members(tablet), *tablet["donors"]} for tablet in status["tablets"]),
        "the repair")
    replace(cluster, OTHERS)
    for name in THIRD:
        cluster[name].start()
    cluster.wait_for(lambda status: all(server["state"] == "up" for server in status["servers"])
                     and all(tablet["disks"] for tablet in status["tablets"]), "the disks")
    wait_until(lambda: cluster.gimbal("accept-loss", "0-16383").returncode == 0, "the order")
    insist(cluster, [("GET", key) for key in OLD], "v")


def test_a_stop_after_a_mended_link_keeps_three_machines(new_machines):
    cluster = new_machines()
    cluster.network.set_cuts(both_ways(["s1"], ["s3"]))
    cluster.wait_for(lambda status: all(
        server["cut_off_from"] for server in status["servers"] if server["name"] in THIRD),
        "the cut to be noticed")
    cluster.network.set_cuts([])
    cluster.wait_for(lambda status: status["healthy"] and not any(
        server["cut_off_from"] for server in status["servers"]), "the link to be mended")
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    insist(cluster, [("SET", key, "v") for key in NEW], "OK")
    replace(cluster, OTHERS)
    cluster["s1"].start()
    assert_everything_is_kept(cluster)


def test_a_firewalled_machine_gets_its_copies_back(new_machines):
    cluster = new_machines()
    assert [cluster[name].kill(signal.SIGTERM) for name in THIRD] == [0, 0]
    cluster.wait_for(lambda status: status["replicated"] and not any(
        tablet["donors"] for tablet in status["tablets"]), "the repair")
    cluster["c1"].host.run("nft", "-f", "-", input=f"""
        add table ip firewall
        add chain ip firewall out {{ type filter hook output priority 0; }}
        add rule ip firewall out ip daddr {cluster["s1"].host.address} tcp flags == syn reject
        """)
    cluster.wipe("s1")
    cluster["s1"].start()
    cluster.wait_for(lambda status: status["healthy"] and any(
        server["unreachable"] for server in status["servers"]), "the copies to be apart")
    replace(cluster, OTHERS)
    insist(cluster, [("GET", key) for key in OLD], "v")
