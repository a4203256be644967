"""A crash comes when the cluster is already in difficulty."""

import statistics
import time

import pytest

from harness import WITHIN_2_S, Ballast, both_ways, epochs, members, servers_up, within


@pytest.mark.parametrize("cut_off, crashed", [(0, 1), (1, 0)])
def test_crash_beside_a_member_that_no_coordinator_reaches(cluster, cut_off, crashed):
    team, load = members(cluster.wait_healthy()["tablets"][0]), cluster.load()
    cluster.faults.cut(both_ways([team[cut_off]], cluster.coordinator_names))
    time.sleep(1.5)
    cluster.faults.kill(team[crashed])
    time.sleep(3)
    cluster.wait_healthy(up=[])
    load.assert_promises_kept(*WITHIN_2_S)


@pytest.mark.parametrize("victim", ["owner", "newcomer"])
def test_second_crash_during_the_repair_of_the_first(cluster, victim):
    tablet = cluster.wait_healthy()["tablets"][0]
    ballast = Ballast(cluster, tablet["slots"], count=600)
    for name in set(cluster.server_names) - set(members(tablet)):
        cluster.network.throttle(name, 30)
    load = cluster.load()
    cluster.faults.kill(tablet["owner"])
    repairing = cluster.wait_for(
        lambda status: status["tablets"][0]["filling"], "the repair")["tablets"][0]
    name = repairing["owner"] if victim == "owner" else repairing["filling"][0]
    cluster.faults.power_off(name)
    cluster.wait_for(lambda status: name not in servers_up(status), "it to be missed")
    cluster.wait_healthy(up=set(cluster.server_names) - {name, tablet["owner"]})
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()


def test_move_that_fills_a_slow_link_ejects_nobody(cluster):
    before = cluster.wait_healthy()
    tablet = before["tablets"][0]
    target = next(name for name in cluster.server_names if name not in members(tablet))
    ballast = Ballast(cluster, tablet["slots"], count=60, value_bytes=100_000)
    cluster.network.throttle(target, 20)
    load = cluster.load()
    cluster.admin("move", "{}-{}".format(*tablet["slots"]), "--to", target)
    after = epochs(cluster.wait_healthy())
    assert all(after[slots] == epoch for slots, epoch in list(epochs(before).items())[1:])
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()


def test_a_repair_uses_a_slow_link_and_builds_no_queue_on_it(new_cluster):
    cluster = new_cluster(servers=4, coordinators=1, etcd=1)
    tablet = cluster.wait_healthy()["tablets"][0]
    filler = next(name for name in cluster.server_names if name not in members(tablet))
    Ballast(cluster, tablet["slots"], count=200, value_bytes=100_000)
    cluster.network.throttle(filler, 20)
    cluster.faults.kill(tablet["owner"])
    samples = []

    def has_sent_half():
        link = cluster.network.throttled(filler)
        if link["bytes"] > 2e6:
            samples.append((time.monotonic(), link["bytes"], link["backlog"]))
        return link["bytes"] > 10e6

    assert within(60, has_sent_half)
    times, sent, queued = zip(*samples)
    link_rate = 20e6 / 8
    assert (sent[-1] - sent[0]) / (times[-1] - times[0]) > link_rate / 2
    assert statistics.median(queued) / link_rate < 0.001


def test_two_crashes_under_large_values(cluster):
    load = cluster.load("--value-bytes", 1_000_000, "--slots", "0-700", rate=300)
    time.sleep(1)
    victims = members(cluster.wait_healthy()["tablets"][0])[:2]
    cluster.faults.power_off(*victims)
    cluster.wait_for(lambda status: not servers_up(status) & set(victims), "them to be missed")
    cluster.wait_healthy(up=[])
    load.assert_promises_kept(*WITHIN_2_S)


def test_crash_when_memory_is_full_loses_nothing_and_reads_go_on(new_cluster):
    cluster = new_cluster(servers=4, coordinators=1, etcd=1, memory="32M")
    ballast, value = Ballast(cluster, (0, 16383), value_bytes=100), "v" * 50_000
    for batch in range(100):
        if "OK" not in cluster.call_all([("SET", f"{batch}:{n}", value) for n in range(50)]):
            break
    cluster.faults.kill("s4")
    cluster.wait_for(lambda status: all("s4" not in members(t) for t in status["tablets"]),
                        "s4 to be replaced")
    time.sleep(1)
    ballast.assert_intact()
    cluster.faults.restart("s4")
    cluster.wait_healthy()
    ballast.assert_intact()


def test_every_machine_freezes_at_once(cluster):
    load = cluster.load()
    cluster.faults.pause(*cluster.nodes)
    time.sleep(2)
    cluster.faults.resume(*cluster.nodes)
    time.sleep(1)
    cluster.wait_healthy()
    load.assert_promises_kept()


def test_etcd_comes_back_empty(cluster):
    ballast, load = Ballast(cluster, (0, 16383), value_bytes=100), cluster.load()
    cluster.faults.kill(*cluster.etcd_names, *cluster.coordinator_names)
    for name in cluster.etcd_names:
        cluster.wipe(name)
    cluster.faults.restart(*cluster.etcd_names, *cluster.coordinator_names)
    cluster.etcd_leader()
    time.sleep(2)
    # An operator's script may well try this; it must not lay out an empty cluster over the data.
    cluster.gimbal("init", "--servers", len(cluster.server_names))
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()
