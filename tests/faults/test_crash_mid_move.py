"""Any one or two of the parties to a move crash in the middle of it."""

import itertools
import time

import pytest

from harness import WITHIN_2_S, Ballast, members, tablet_at, wait_until


PARTIES = ["source", "target", "backup", "coordinator", "etcd"]
VICTIMS = [*itertools.combinations(PARTIES, 1), *itertools.combinations(PARTIES, 2),
           ("backup", "other_backup")]
FLAGS = {"default": ["--ownership-first"], "new_backups": ["--ownership-first", "--new-backups"],
         "copy_first": ["--copy-first"], "to_backup": []}


class Move:
    """Of part of a tablet, under load, with 4 MB to carry at 1 MB/s."""

    def __init__(self, cluster, kind):
        self.cluster, self.kind = cluster, kind
        status = cluster.wait_healthy()
        tablet = status["tablets"][0]
        self.slots = (tablet["slots"][0], sum(tablet["slots"]) // 2)
        self.range = "{}-{}".format(*self.slots)
        source, backup, other_backup = members(tablet)
        outsider = next(name for name in cluster.server_names if name not in members(tablet))
        self.parties = {"source": source, "backup": backup, "other_backup": other_backup,
                        "target": other_backup if kind == "to_backup" else outsider,
                        "coordinator": status["coordinator"], "etcd": cluster.etcd_leader()}
        self.ballast = Ballast(cluster, self.slots)
        self.loads = [cluster.load("--slots", self.range, rate=500),
                      cluster.load(clients=["near"])]

    def start(self):
        self.cluster.admin("move", self.range, "--to", self.parties["target"], *FLAGS.get(self.kind, []),
                           "--max-rate", "1M", "--no-wait")

    def tablet(self):
        status = self.cluster.wait_for(bool, "a coordinator")
        assert status["coordinator"] == self.parties["coordinator"]
        return tablet_at(status, self.slots[0])

    def wait_until_midway(self):
        """A move to a backup copies nothing, so its only moment is as it starts."""
        if self.kind == "to_backup":
            return
        target = self.parties["target"]
        self.cluster.wait_for(
            lambda status: target in tablet_at(status, self.slots[0])["filling"], "the filling")
        time.sleep(0.3)
        assert self.cluster.etcd_leader() == self.parties["etcd"]
        tablet = self.tablet()
        assert target in tablet["filling"], tablet
        if self.kind != "chosen_way":
            assert tablet["owner"] == self.parties["source" if self.kind == "copy_first" else "target"]
        if self.kind == "new_backups":
            self.parties["backup"], self.parties["other_backup"] = tablet["backups"]

    def assert_promises_kept(self, *flags):
        verdicts = [load.assert_promises_kept(*flags) for load in self.loads]
        self.ballast.assert_intact()
        return verdicts


@pytest.mark.parametrize("kind", FLAGS)
def test_without_faults_clients_see_only_moved(cluster, kind):
    move = Move(cluster, kind)
    move.start()
    move.wait_until_midway()
    move.ballast.assert_repeats_change_nothing()
    cluster.wait_for(lambda status: tablet_at(status, move.slots[0])["owner"]
                        == move.parties["target"], "the target to own the range")
    cluster.wait_healthy()
    time.sleep(0.3)
    for verdict in move.assert_promises_kept(*WITHIN_2_S):
        seen = {name for name, count in verdict["outcomes"].items() if count}
        assert seen <= {"ok", "no_effect", "moved"}


def test_source_that_gets_its_range_back_revives_nothing(cluster):
    move = Move(cluster, "default")
    move.start()
    move.wait_until_midway()
    deleted = move.ballast.keys[::10]
    assert set(cluster.call_all([("DEL", key) for key in deleted])) == {1}
    assert move.parties["source"] in move.tablet()["donors"]
    cluster.admin("move", move.range, "--to", move.parties["source"], *FLAGS["default"])
    assert set(cluster.call_all([("GET", key) for key in deleted])) == {None}
    for load in move.loads:
        load.assert_promises_kept(*WITHIN_2_S)


def cases():
    """Every crash in the default kind of move, and in one other; the rest are `exhaustive`."""
    for (n, victims), (k, kind) in itertools.product(enumerate(VICTIMS), enumerate(FLAGS)):
        marks = [] if k in (0, 1 + n % 3) else [pytest.mark.exhaustive]
        yield pytest.param(kind, victims, (n + k) % 2, id=f"{kind}-{'+'.join(victims)}", marks=marks)
    # A move with no flags chooses its own way, and may change it, so any of its parties may own the range.
    for n, victims in enumerate(VICTIMS):
        marks = [] if len(victims) == 1 or n % 3 == 0 else [pytest.mark.exhaustive]
        yield pytest.param("chosen_way", victims, n % 2, id=f"chosen_way-{'+'.join(victims)}", marks=marks)


@pytest.mark.parametrize("kind, victims, silently", cases())
def test_crash(cluster, kind, victims, silently):
    move = Move(cluster, kind)
    move.start()
    move.wait_until_midway()
    names = {move.parties[victim] for victim in victims}
    (cluster.faults.power_off if silently else cluster.faults.kill)(*names)

    cluster.wait_for(lambda status: status["coordinator"] not in names and not any(
        names & set(members(tablet)) for tablet in status["tablets"]), "the dead to be replaced")
    cluster.wait_healthy(up=set(cluster.server_names) - names)
    move.ballast.assert_repeats_change_nothing()
    move.assert_promises_kept(*WITHIN_2_S)


@pytest.mark.parametrize("victim", ["target", "source", "backup", "coordinator"])
def test_a_waiting_command_outlasts_a_crash(cluster, victim):
    move = Move(cluster, "default")
    command = cluster.network.start(
        "move", cluster.program, "move", move.range, "--to", move.parties["target"], "--max-rate", "1M",
        *FLAGS["default"], *cluster.admin_flags, "--json", host=cluster.network.router)
    move.wait_until_midway()
    cluster.faults.kill(move.parties[victim])
    target = move.parties["target"]
    if victim == "target":
        wait_until(lambda: f"waiting: {target} is down" in command.log(), "the command to say why")
        cluster.faults.restart(target)
    assert command.wait(60) == 0, command.log()
    status = cluster.wait_for(bool, "a coordinator")
    for slot in move.slots:
        tablet = tablet_at(status, slot)
        assert (tablet["owner"], tablet["filling"]) == (target, []), tablet
