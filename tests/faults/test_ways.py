"""A move takes each way, changes its way and is cancelled, under load, while its parties crash."""

import itertools

import pytest

from harness import WITHIN_2_S, members, tablet_at

from .test_crash_mid_move import VICTIMS, Move

WAYS = ["ownership-first", "through-backups", "copy-first"]
# How a move begins, and what it is then told.
TURNS = [("through-backups", None), *itertools.permutations(WAYS, 2), *((way, "cancel") for way in WAYS)]


class SteeredMove(Move):
    """It is too slow to end until its cap is lifted, so every order finds it running."""

    def __init__(self, cluster):
        super().__init__(cluster, "default")

    def start(self, way):
        self.id = self.cluster.admin("move", self.range, "--to", self.parties["target"], f"--{way}",
                                     "--max-rate", "50K", "--no-wait")["id"]
        self.wait_until_on(way)

    def tell(self, order):
        if order == "cancel":
            self.cluster.admin("cancel", self.id, "--no-wait")
        elif order:
            self.cluster.admin("steer", self.id, order)

    def wait_until_on(self, way):
        roles = {"ownership-first": ["target"], "through-backups": ["backup", "other_backup"],
                 "copy-first": ["source"]}[way]

        def is_on_the_way(status):
            tablet = tablet_at(status, self.slots[0])
            return (tablet["state"] == "moving" and tablet["started"] and self.parties["target"] in tablet["filling"]
                    and tablet["owner"] in [self.parties[role] for role in roles])

        self.cluster.wait_for(is_on_the_way, way)


def test_without_faults_clients_see_only_moved_through_every_change_and_a_cancel(cluster):
    move = SteeredMove(cluster)
    before = members(move.tablet())
    move.start("copy-first")
    for way in (WAYS[index] for index in (0, 1, 0, 2, 1, 2, 0)):
        move.tell(way)
        move.wait_until_on(way)
        move.ballast.assert_repeats_change_nothing()
    assert cluster.admin("cancel", move.id)["state"] == "cancelled"
    assert (move.tablet()["state"], members(move.tablet())) == ("ok", before)
    for verdict in move.assert_promises_kept(*WITHIN_2_S):
        assert {name for name, count in verdict["outcomes"].items() if count} <= {"ok", "no_effect", "moved"}


def cases():
    """Every turn with two of the crashes, and so every crash with some turn; the rest are `exhaustive`."""
    for (t, (way, order)), (n, victims) in itertools.product(enumerate(TURNS), enumerate(VICTIMS)):
        marks = [] if n in (2 * t % len(VICTIMS), (2 * t + 1) % len(VICTIMS)) else [pytest.mark.exhaustive]
        yield pytest.param(way, order, victims, (n + t) % 2, id=f"{way}-{order}-{'+'.join(victims)}", marks=marks)


@pytest.mark.parametrize("way, order, victims, silently", cases())
def test_crash_just_after_the_order(cluster, way, order, victims, silently):
    move = SteeredMove(cluster)
    move.start(way)
    move.tell(order)
    names = {move.parties[victim] for victim in victims}
    (cluster.faults.power_off if silently else cluster.faults.kill)(*names)

    cluster.wait_for(lambda status: status["coordinator"] not in names and not any(
        names & set(members(tablet)) for tablet in status["tablets"]), "the dead to be replaced")
    if order != "cancel" and move.parties["target"] not in names:
        cluster.admin("move", move.range, "--to", move.parties["target"])
    cluster.wait_healthy(up=set(cluster.server_names) - names)
    cluster.wait_for(lambda status: all(tablet["state"] == "ok" for tablet in status["tablets"]), "the move to end")
    move.ballast.assert_repeats_change_nothing()
    move.assert_promises_kept(*WITHIN_2_S)
