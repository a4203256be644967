"""Sorted sets and hashes that take many records keep the same promises as strings."""

import time

import pytest

from harness import WITHIN_2_S, members

from .test_crash_mid_move import Move
from .test_soak import Nemesis


@pytest.mark.parametrize(
    "kind, victims",
    [
        ("default", ["target"]),
        ("default", ["source", "backup"]),
        ("new_backups", ["source", "target"]),
    ],
    ids=str,
)
def test_collections_outlive_crashes_mid_move(cluster, kind, victims):
    move = Move(cluster, kind)
    move.loads.append(cluster.load("--collections", "--slots", move.range, rate=500))
    time.sleep(0.5)  # So that there are collections to move.
    move.start()
    move.wait_until_midway()
    names = {move.parties[victim] for victim in victims}
    cluster.faults.kill(*names)
    cluster.wait_for(
        lambda status: not any(names & set(members(tablet)) for tablet in status["tablets"]),
        "the dead to be replaced",
    )
    cluster.wait_healthy(up=set(cluster.server_names) - names)
    move.assert_promises_kept(*WITHIN_2_S)


def test_collections_outlive_random_faults_and_moves(new_cluster):
    cluster = new_cluster(servers=7, coordinators=3)
    load, nemesis = cluster.load("--collections", "--hot-keys", 48, rate=500), Nemesis(
        cluster, seed=3
    )
    for _ in range(4):
        nemesis.round()
    cluster.wait_healthy()
    load.assert_promises_kept(*WITHIN_2_S)
