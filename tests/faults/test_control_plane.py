"""The coordinators and etcd fail, and the servers do not."""

import time

import pytest

from harness import both_ways, epochs, members, servers_up


def assert_undisturbed(cluster, load, before):
    after = cluster.wait_healthy()
    verdict = load.assert_promises_kept("--available-within-ms", 2000)
    assert epochs(after) == epochs(before), "a membership changed"
    assert not any(verdict["outcomes"][name] for name in ("tryagain", "uncertain", "no_reply"))


@pytest.mark.parametrize("harm, undo", [("kill", "restart"), ("pause", "resume")])
def test_serves_with_every_coordinator_and_etcd_down(cluster, harm, undo):
    before, load = cluster.wait_healthy(), cluster.load()
    getattr(cluster.faults, harm)(*cluster.coordinator_names, *cluster.etcd_names)
    time.sleep(3)
    getattr(cluster.faults, undo)(*cluster.coordinator_names, *cluster.etcd_names)
    cluster.wait_healthy()
    time.sleep(1)
    assert_undisturbed(cluster, load, before)


@pytest.mark.parametrize("standby", [True, False])
def test_paused_coordinator_ejects_nobody(cluster, standby):
    before, load = cluster.wait_healthy(), cluster.load()
    active = before["coordinator"]
    if not standby:
        cluster.faults.kill(*set(cluster.coordinator_names) - {active})
    cluster.faults.pause(active)
    time.sleep(2)
    cluster.faults.resume(active)
    time.sleep(1.5)
    assert_undisturbed(cluster, load, before)


@pytest.mark.parametrize("cut_from", ["server_names", "etcd_names", "nodes"])
def test_cut_off_coordinator_ejects_nobody(cluster, cut_from):
    before, load = cluster.wait_healthy(), cluster.load()
    cluster.faults.cut(both_ways([before["coordinator"]], getattr(cluster, cut_from)))
    time.sleep(2.5)
    cluster.faults.heal()
    time.sleep(1.5)
    assert_undisturbed(cluster, load, before)


@pytest.mark.parametrize("cut_from", ["server_names", "etcd_names"])
def test_standby_replaces_a_cut_off_coordinator_and_repairs(cluster, cut_from):
    before, load = cluster.wait_healthy(), cluster.load()
    cluster.faults.cut(both_ways([before["coordinator"]], getattr(cluster, cut_from)))
    cluster.faults.kill("s1")
    cluster.wait_for(lambda status: "s1" not in servers_up(status) and not any(
        "s1" in members(tablet) for tablet in status["tablets"]), "s1 to be replaced")
    cluster.wait_healthy(up=cluster.server_names[1:])
    load.assert_promises_kept("--available-within-ms", 2000)


def test_status_fails_within_3_s_when_no_coordinator_answers(cluster):
    cluster.faults.pause(*cluster.coordinator_names)
    began = time.monotonic()
    assert cluster.gimbal("status").returncode == 1
    assert time.monotonic() - began <= 3
