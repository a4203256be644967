"""Hashes, MULTI, WATCH and SCAN keep the same promises as commands on strings."""

import time

import pytest

from harness import PORT, WITHIN_2_S, Connection, members

from .test_crash_mid_move import Move
from .test_partitions import CUTS
from .test_soak import Nemesis


def scan(cluster, slot):
    """Every key that the slot's owner lists."""
    server = next(name for name in cluster.server_names if not cluster.faults.is_stopped(name))
    with Connection(PORT, cluster.network.connect(server, PORT)) as connection:
        address, port = next(owner[:2] for first, last, owner, *_ in connection.call("CLUSTER", "SLOTS")
                             if first <= slot <= last)
    owner = next(name for name in cluster.server_names if cluster.network.hosts[name].address == address)
    keys, cursor = set(), "0"
    with Connection(port, cluster.network.connect(owner, port)) as connection:
        for _ in range(10_000):
            cursor, page = connection.call("SCAN", cursor, "MATCH", "ballast:*", "COUNT", 100)
            keys |= set(page)
            if cursor == "0":
                return keys
    pytest.fail("the scan does not end")


@pytest.mark.parametrize("kind, victims", [("default", ["target"]), ("default", ["source", "backup"]),
                                           ("new_backups", ["source", "target"])], ids=str)
def test_transactions_outlive_crashes_mid_move(cluster, kind, victims):
    move = Move(cluster, kind)
    move.loads.append(cluster.load("--compound", "--slots", move.range, rate=500))
    time.sleep(0.5)  # So that there are hashes to move.
    move.start()
    move.wait_until_midway()
    names = {move.parties[victim] for victim in victims}
    cluster.faults.kill(*names)
    cluster.wait_for(lambda status: not any(
        names & set(members(tablet)) for tablet in status["tablets"]), "the dead to be replaced")
    cluster.wait_healthy(up=set(cluster.server_names) - names)
    move.assert_promises_kept(*WITHIN_2_S)


@pytest.mark.parametrize("cut", ["owner_isolated", "owner_isolated_with_a_client", "owner_cannot_hear"])
def test_transactions_outlive_a_partition(cluster, cut):
    load = cluster.load("--compound")
    cluster.faults.cut(CUTS[cut](cluster, members(cluster.wait_healthy()["tablets"][0])))
    time.sleep(3)
    cluster.faults.heal()
    cluster.wait_healthy()
    load.assert_promises_kept(*WITHIN_2_S)


def test_transactions_outlive_random_faults_and_moves(new_cluster):
    cluster = new_cluster(servers=7, coordinators=3)
    load, nemesis = cluster.load("--compound", "--hot-keys", 48), Nemesis(cluster, seed=2)
    for _ in range(4):
        nemesis.round()
    cluster.wait_healthy()
    load.assert_promises_kept(*WITHIN_2_S)


def test_a_scan_mid_move_misses_nothing_though_the_source_crashes(cluster):
    move = Move(cluster, "default")
    deleted = set(move.ballast.keys[::10])
    move.start()
    move.wait_until_midway()
    assert set(cluster.call_all([("DEL", key) for key in deleted])) == {1}
    cluster.faults.kill(move.parties["source"])
    assert move.parties["target"] in move.tablet()["filling"]
    # The range may be spread over the target's shards.
    assert scan(cluster, move.slots[0]) | scan(cluster, move.slots[1]) == set(move.ballast.keys) - deleted
