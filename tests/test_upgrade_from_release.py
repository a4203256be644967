"""The rolling upgrade from the last release, with that program itself."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import (GIMBAL, Cluster, Connection, SecureCluster, assert_holds, key_in, load,
                     members, repeating, wait_until)
from harness.process import PATIENCE
from harness.wrong_copies import spoil_copies

RELEASE = "0.3.0"
MOVED = (0, 299)


@pytest.fixture
def released():
    default = Path(__file__).parents[1] / f"build/others/{RELEASE}/build/gimbal"
    program = Path(os.environ.get("RELEASE_GIMBAL", default))
    if not program.exists():
        (pytest.fail if os.environ.get("CI") else pytest.skip)(
            f"there is no {program}; run tests/open/prepare.sh")
    return program


def install(program, path):
    """As a package does: a running process keeps the file that it was started from."""
    shutil.copy(program, path.with_suffix(".new"))
    path.with_suffix(".new").replace(path)


@contextlib.contextmanager
def checked(cluster, program):
    """Records a history meanwhile, by that program's client, and demands that it passes."""
    seeds = ",".join(server.address for server in cluster.servers)
    command = [program, "check", "--cluster", seeds, "--library", "--seconds", 10**6,
               "--rate", 1000, "--json", *cluster.client_flags]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as check:
        try:
            assert "recording" in check.stderr.readline()
            yield
            check.send_signal(signal.SIGINT)
            verdict = json.loads(check.communicate(timeout=2 * PATIENCE)[0])
        finally:
            check.kill()
    assert verdict["passed"], verdict["examples"]


def restart_coordinators(cluster):
    for coordinator in cluster.coordinators:
        assert coordinator.kill(signal.SIGTERM) == 0
        coordinator.start()
        cluster.status()


def servers_of_the_release(cluster):
    return {each["name"] for each in cluster.status()["servers"] if each["version"] == RELEASE}


def sweep(cluster, *action):
    done = cluster.run("bench", "--servers", cluster["s1"].address, "--keys", 20000, *action,
                       *cluster.client_flags)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("kind, disks, rolls_back", [(Cluster, True, True),
                                                     (SecureCluster, False, False)])
def test_an_upgrade_rolls_under_load(new_cluster, released, tmp_path, kind, disks, rolls_back):
    installed = tmp_path / "gimbal"
    install(released, installed)
    cluster = new_cluster(servers=4, coordinators=2, threads=2, kind=kind, disks=disks,
                          program=installed)
    sweep(cluster, "--load", "--duration", 0)
    names = [server.name for server in cluster.servers]
    login = ["--server-password-file", cluster.secrets["password"]] if kind is SecureCluster else []
    with checked(cluster, released):
        for program in [GIMBAL, released] if rolls_back else [GIMBAL]:
            install(program, installed)
            restart_coordinators(cluster)
            for name in names:
                cluster.admin("restart", name, *login)
                if not disks:
                    cluster.admin("rebalance")
            assert servers_of_the_release(cluster) == set(names if program == released else [])
    sweep(cluster, "--verify")
    if kind is Cluster:
        cluster.assert_copies_identical()


def test_an_upgrade_does_not_begin_while_copies_differ(new_cluster, released, tmp_path):
    installed = tmp_path / "gimbal"
    install(released, installed)
    cluster = new_cluster(servers=4, threads=2, program=installed)
    assert cluster.client().call("SET", key_in(7), "value-now") == "OK"
    spoil_copies(cluster, cluster.tablet(7)["backups"][0], b"-now", b"-old")
    install(GIMBAL, installed)
    restart_coordinators(cluster)
    refused = cluster.gimbal("restart", "s1", "s2")
    assert refused.returncode == 1 and "the copies of 1 slots differ (7)" in refused.stderr
    assert len(servers_of_the_release(cluster)) == 4 and not cluster.events("being restarted")

    cluster.admin("restart", "s1", "--no-compare")
    # It has begun, so nothing is compared again.
    assert "comparing" not in cluster.gimbal("restart", "s2").stderr
    assert servers_of_the_release(cluster) == {"s3", "s4"}


def test_nor_if_they_cannot_be_compared(new_cluster, released):
    cluster = new_cluster(servers=4, kind=SecureCluster, disks=False, program=released)
    cluster.program = GIMBAL
    refused = cluster.gimbal("restart", "s1")
    assert refused.returncode == 1 and "--server-password-file" in refused.stderr
    assert cluster.server_status("s1")["absence"] is None


def test_a_released_server_that_has_no_heir_saves_its_copies_and_exits(new_cluster, released):
    cluster = new_cluster(servers=5, machines=3, program=released)
    cluster["c1"].command[0] = str(GIMBAL)
    restart_coordinators(cluster)
    assert cluster["s3"].kill(signal.SIGTERM) == 0
    assert cluster.events("s3 keeps its copies") and "saves its tablets" in cluster["s3"].log()


@pytest.mark.parametrize("coordinator", ["released", "new"])
def test_old_and_new_servers_move_and_repair_each_others_slots(new_cluster, released, coordinator):
    cluster = new_cluster(servers=3, threads=2, disks=False, program=released)
    records = load(cluster.client(), (0, 16383), 5000)
    records |= load(cluster.client(), MOVED, 5000, value_bytes=1000)
    old = [server.name for server in cluster.servers]
    cluster.program = GIMBAL
    if coordinator == "new":
        cluster["c1"].command[0] = str(GIMBAL)
        restart_coordinators(cluster)
    new = [cluster.add_server().name for _ in range(3)]
    cluster.wait_healthy()
    with checked(cluster, GIMBAL):
        for target, team in ((new[0], new), (old[0], old)):
            cluster.admin("move", "{}-{}".format(*MOVED), "--to", target, "--new-backups")
            assert set(members(cluster.tablet(MOVED[0]))) == set(team)
            cluster.assert_copies_identical(*MOVED)
        cluster.admin("move", "{}-{}".format(*MOVED), "--to", new[0], "--new-backups")
        for victim in (old[1], new[1]):
            cluster[victim].kill()
            cluster.wait_for(lambda status: status["healthy"] and not any(
                victim in members(tablet) for tablet in status["tablets"]), "the repair")
    cluster.assert_copies_identical()
    assert_holds(cluster.client(), records)


def test_a_move_passes_between_old_and_new_coordinators(new_cluster, released):
    cluster = new_cluster(servers=5, disks=False, program=released)
    records = load(cluster.client(), MOVED, 2000)
    target = cluster.outsiders(cluster.tablet(MOVED[0]))[0]
    request = {"slots": MOVED, "to": target, "waves": 4, "paused": True}
    cluster.program = GIMBAL

    def take_over(program):
        cluster["c1"].command[0] = str(program)
        restart_coordinators(cluster)

    def post(path, body):
        return json.loads(cluster.request(cluster.at, "POST", path, json.dumps(body))[1])

    def crash_the_target_of(move):
        cluster[target].kill()
        wait_until(lambda: cluster.http(move)["waits_for"] == f"{target} is down", "it to wait")

    def await_end(move):
        wait_until(lambda: cluster.http(move)["phase"] == "ended", "the move to end")
        return cluster.http(move)["state"]

    move = f"/v1/moves/{post('/v1/moves', request)['id']}"
    take_over(GIMBAL)
    cluster.wait_for(lambda status: status["healthy"], "the servers to be heard")
    crash_the_target_of(move)
    cluster[target].start()
    post(f"{move}/resume", {})
    assert await_end(move) == "done" and cluster.tablet(MOVED[1])["owner"] == target

    target = request["to"] = cluster.outsiders(cluster.tablet(MOVED[0]))[0]
    move = f"/v1/moves/{post('/v1/moves', request)['id']}"
    crash_the_target_of(move)
    cluster.wait_healthy(up={server.name for server in cluster.servers} - {target})
    take_over(released)
    assert await_end(move) == "overtaken"
    cluster[target].start()
    cluster.wait_settled()
    assert_holds(cluster.client(), records)


def test_the_released_proxy_works_with_new_servers(new_cluster, released):
    cluster = new_cluster(threads=2)
    cluster.program = released
    proxy = cluster.add_proxy()
    cluster.program = GIMBAL
    with Connection(proxy.port) as connection:
        wait_until(lambda: connection.call("SET", "ready", 1) == "OK", "the proxy to serve")
        assert connection.pipeline([("INCR", f"n{i % 50}") for i in range(500)])[-1] == 10
        cluster.admin("move", "0-3000", "--to", cluster.outsiders(cluster.tablet(0))[0])
        cluster["s5"].kill()
        assert connection.pipeline([("INCR", f"n{i % 50}") for i in range(500)])[-1] == 20
        assert connection.call("MGET", "n0", "n1", "none") == ["20", "20", None]
        assert connection.call("DBSIZE") == 51
        assert connection.call("SCAN", 0, "COUNT", 1)[0] != "0"


def test_a_secured_gateway_serves_while_other_servers_are_upgraded(new_cluster, released, tmp_path):
    installed = tmp_path / "gimbal"
    install(released, installed)
    cluster = new_cluster(servers=3, kind=SecureCluster, program=installed)
    install(GIMBAL, installed)
    restart_coordinators(cluster)
    cluster.gateways = True
    entry = cluster.add_server().name
    writer, reader = cluster.connect_gateway(entry), cluster.connect_gateway(entry)
    keys, rounds = [f"n{i}" for i in range(50)], itertools.count(1)
    assert writer.call("MGET", *keys).code == "NOAUTH"
    assert writer.call("AUTH", cluster.secrets.values["password"]) == "OK"
    assert reader.call("AUTH", "reader", cluster.secrets.values["reader"]) == "OK"
    assert reader.call("DEL", *keys).code == "NOPERM"

    def count_up():
        count = next(rounds)
        assert writer.pipeline([("INCR", key) for key in keys]) == [count] * len(keys)
        assert reader.call("MGET", *keys) == [str(count)] * len(keys)

    def clients_of_s1():
        with cluster.connect("s1") as direct:
            return direct.pipeline([("AUTH", cluster.secrets.values["password"]),
                                    ("CLIENT", "LIST")])[1]

    count_up()
    assert "user=reader" in clients_of_s1()
    with repeating(count_up):
        for name in ("s1", "s2", "s3"):
            cluster.admin("restart", name, "--server-password-file", cluster.secrets["password"])
    count_up()
    assert "name=gateway" in clients_of_s1()


@pytest.mark.parametrize("fault", ["move", "crash"])
def test_the_released_client_library_fails_no_request(new_cluster, released, fault):
    cluster = new_cluster(threads=2)
    target = cluster.outsiders(cluster.tablet(0))[0]
    event = {"move": f"{GIMBAL} move 0-3000 --to {target} --at {cluster.at}",
             "crash": f"kill -9 {cluster['s5'].pid}"}[fault]
    cluster.program = released
    done = cluster.run("bench", "--servers", cluster["s1"].address, "--client", "gimbal", "--json",
                       "--load", "--keys", 20000, "--rate", 3000, "--before", 1, "--after", 2,
                       "--no-control", "--event", f"{event} && sleep 0.2")
    cluster.program = GIMBAL
    if fault == "crash":
        cluster["s5"].wait()
    assert done.returncode == 0, done.stderr
    assert not any(phase["all"]["failed"] for phase in json.loads(done.stdout)["phases"].values())
