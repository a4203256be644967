"""Servers come back with their memory or without, and more are lost than the promises cover."""

import time

import pytest

from harness import Ballast, both_ways, members, servers_up, slot_of, tablet_at, wait_until

ALL_SLOTS = (0, 16383)


def is_cluster_down(reply):
    return str(reply).startswith("CLUSTERDOWN")


@pytest.mark.parametrize("memory", ["old", "none"])
def test_server_rejoins_and_can_then_be_the_last_copy(cluster, memory):
    tablet = cluster.wait_healthy()["tablets"][0]
    owner, ballast, load = tablet["owner"], Ballast(cluster, tablet["slots"]), cluster.load()
    time.sleep(0.5)
    (cluster.faults.pause if memory == "old" else cluster.faults.kill)(owner)
    cluster.wait_for(lambda status: owner not in servers_up(status), "the owner to be missed")
    time.sleep(1)
    if memory == "none":
        cluster.wipe(owner)
    (cluster.faults.resume if memory == "old" else cluster.faults.restart)(owner)
    cluster.wait_healthy()

    cluster.admin("move", "{}-{}".format(*tablet["slots"]), "--to", owner)
    backups = tablet_at(cluster.wait_healthy(), tablet["slots"][0])["backups"]
    cluster.faults.kill(*backups)
    cluster.wait_for(lambda status: not servers_up(status) & set(backups), "them to be missed")
    cluster.wait_healthy(up=[owner])
    load.assert_promises_kept("--available-within-ms", 2000)
    ballast.assert_intact()


def test_two_servers_restart_before_anyone_misses_them(cluster):
    tablet = cluster.wait_healthy()["tablets"][0]
    ballast, load = Ballast(cluster, tablet["slots"]), cluster.load()
    time.sleep(0.5)
    cluster.faults.kill(*members(tablet)[:2])
    cluster.faults.restart(*members(tablet)[:2])
    cluster.wait_for(lambda status: status["tablets"][0]["epoch"] > tablet["epoch"], "a repair")
    cluster.wait_healthy()
    load.assert_promises_kept("--available-within-ms", 2000)
    ballast.assert_intact()


@pytest.mark.parametrize("count", [1, 2])
def test_servers_stop_cleanly_and_return_on_the_disks_of_an_earlier_clean_stop(cluster, count):
    tablet = cluster.wait_healthy()["tablets"][0]
    victims = members(tablet)[:count]
    ballast, load = Ballast(cluster, tablet["slots"], count=50), cluster.load()
    for _ in range(4):
        time.sleep(0.3)
        cluster.faults.terminate(*victims)
        for victim in victims:
            cluster.swap_disk(victim)
        cluster.faults.restart(*victims)
        time.sleep(0.7)
        cluster.wait_healthy()
    load.assert_promises_kept("--available-within-ms", 2000)
    ballast.assert_intact()


def lose_three(cluster, harm):
    """Returns the victims, and ballast of which exactly their tablets' part answers CLUSTERDOWN."""
    before = cluster.wait_healthy()
    victims = members(before["tablets"][0])
    ballast = Ballast(cluster, ALL_SLOTS, value_bytes=100)
    harm(*victims)
    lost = [set(members(tablet_at(before, slot_of(key)))) == set(victims) for key in ballast.keys]
    assert any(lost) and not all(lost)
    cluster.wait_for(lambda status: all(
        tablet["state"] == ("unavailable" if set(members(tablet_at(before, tablet["slots"][0])))
                            == set(victims) else "ok") for tablet in status["tablets"]),
        "only the victims' tablets to be unavailable")
    for reply, is_lost, *written in zip(ballast.read(), lost, ballast.values, ballast.versions):
        assert is_cluster_down(reply) if is_lost else reply == written, reply
    return victims, ballast, lost


def test_three_losses_refuse_only_their_slots_until_the_copies_return(cluster):
    load = cluster.load()
    victims, ballast, _ = lose_three(cluster, cluster.faults.pause)
    cluster.faults.resume(*victims)
    cluster.wait_healthy()
    load.assert_promises_kept("--allow-clusterdown")
    ballast.assert_intact()


def test_accepting_a_loss_serves_again_with_higher_versions(cluster):
    victims, ballast, lost = lose_three(cluster, cluster.faults.kill)
    for victim in victims:
        cluster.wipe(victim)
    cluster.faults.restart(*victims)
    cluster.wait_for(lambda status: servers_up(status) >= set(victims), "the empty servers")
    time.sleep(1)
    assert list(map(is_cluster_down, ballast.read())) == lost, "empty servers are not copies"

    cluster.admin("accept-loss", "{}-{}".format(*ALL_SLOTS))
    cluster.wait_healthy()
    assert [reply is None for reply in ballast.read()] == lost
    versions = cluster.call_all([("SETV", key, "again") for key in ballast.keys])
    assert all(new > old for new, old in zip(versions, ballast.versions))


def test_two_live_servers_acknowledge_no_write(new_cluster):
    cluster = new_cluster(servers=3, coordinators=1, etcd=1)
    ballast, load = Ballast(cluster, ALL_SLOTS, value_bytes=100), cluster.load()
    victim = tablet_at(cluster.wait_healthy(), slot_of("a"))["backups"][0]
    cluster.faults.kill(victim)
    cluster[victim].wait()
    replies = cluster.call_all([("SET", f"{{a}}{n}", "v") for n in range(10)])
    assert {reply.split()[0] for reply in replies} <= {"TRYAGAIN", "UNCERTAIN"}
    cluster.faults.restart(victim)
    cluster.wait_healthy()
    load.assert_promises_kept()
    ballast.assert_intact()


def test_a_minority_that_is_cut_off_stops_serving_before_it_is_given_up(new_cluster):
    cluster = new_cluster(servers=7)
    island = members(tablet_at(cluster.wait_healthy(), slot_of("k")))
    assert cluster.call_all([("SET", "k", "first")]) == ["OK"]
    mainland = [name for name in cluster.nodes if name not in island]
    cluster.faults.cut(both_ways(island, mainland))
    cluster.wait_for(lambda status: not servers_up(status) & set(island), "the island to be missed")

    cluster.admin("accept-loss", "{}-{}".format(*ALL_SLOTS))
    wait_until(lambda: cluster.call_all([("SET", "k", "second")], first=mainland[0]) == ["OK"],
               "the new members to serve")
    for reply in cluster.call_all([("GET", "k"), ("SET", "k", "third")], first=island[0]):
        assert reply.startswith("TRYAGAIN"), reply
    cluster.faults.heal()
    cluster.wait_healthy()
    assert cluster.call_all([("GET", "k")]) == ["second"]


def test_servers_keep_their_leases_without_coordinators_or_etcd(cluster):
    ballast, load = Ballast(cluster, ALL_SLOTS, value_bytes=100), cluster.load()
    headless = cluster.coordinator_names + cluster.etcd_names
    cluster.faults.kill(*headless)
    time.sleep(12)
    ballast.assert_intact()
    cluster.faults.restart(*headless)
    cluster.wait_healthy()
    load.assert_promises_kept("--available-within-ms", 2000)


def test_a_lost_member_that_wakes_during_the_recovery_changes_no_copy(cluster):
    victims, ballast, lost = lose_three(cluster, cluster.faults.pause)
    cluster.admin("accept-loss", "{}-{}".format(*ALL_SLOTS))
    cluster.faults.resume(*victims)
    cluster.wait_healthy()
    assert [reply is None for reply in ballast.read()] == lost
    cluster.assert_copies_identical()
