"""`gimbal restart` and `gimbal maintenance`. What they copy is judged in the simulator."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import SLOTS, key_in, members, pause_together, wait_until

KEYS = [key_in(slot) for slot in range(0, SLOTS, 16)]


def incarnations(cluster):
    return {server["name"]: server["incarnation"] for server in cluster.status()["servers"]}


def write_all(client, value):
    assert set(client.pipeline([("SET", key, value) for key in KEYS])) == {"OK"}


def read_all(client):
    return client.pipeline([("GET", key) for key in KEYS])


@pytest.mark.parametrize("disks", [True, False])
def test_restarted_servers_keep_their_process_ids_and_every_key(new_cluster, disks):
    cluster = new_cluster(servers=5, disks=disks)
    write_all(cluster.client(), "v")
    before = incarnations(cluster)
    assert cluster.admin("restart", "s2", "s3") == {"restarted": ["s2", "s3"]}
    after = incarnations(cluster)
    assert [name for name in before if after[name] != before[name]] == ["s2", "s3"]
    assert cluster["s2"].running() and cluster["s3"].running()
    assert set(read_all(cluster.client())) == {"v"}
    cluster.wait_healthy()
    cluster.assert_copies_identical()


def test_a_restart_outlasts_a_stall_of_its_server(new_cluster):
    cluster = new_cluster(servers=4)
    write_all(cluster.client(), "v")
    before = incarnations(cluster)
    # While half of the servers are silent none is declared down, so the order is taken.
    pause_together([cluster["s2"], cluster["s3"]])
    with ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.admin, "restart", "s2")
        wait_until(lambda: cluster.events("s2 is being restarted"), "the order")
        cluster["s3"].resume()
        wait_until(lambda: cluster.events("s2 is no longer waited for"), "the end of the plan")
        cluster["s2"].resume()
        assert command.result() == {"restarted": ["s2"]}
    assert incarnations(cluster)["s2"] != before["s2"]
    assert "it is being restarted" in cluster["s2"].log()
    assert set(read_all(cluster.client())) == {"v"}


def test_a_restart_runs_the_program_that_is_there_now(new_cluster, tmp_path):
    cluster = new_cluster(servers=5, init=False)
    server, link, upgrade = cluster["s4"], tmp_path / "gimbal", tmp_path / "upgrade"
    link.symlink_to(shutil.which(server.command[0]))
    upgrade.write_text(f'#!/bin/sh\necho the upgrade runs\nexec {link.resolve()} "$@"\n')
    upgrade.chmod(0o755)
    server.command[0] = str(link)
    server.restart()
    cluster.wait_admitted()
    cluster.init()
    cluster.wait_healthy()

    link.unlink()
    link.symlink_to(upgrade)
    cluster.admin("restart", "s4")
    assert "the upgrade runs" in server.log()


@pytest.mark.parametrize("disks", [True, False])
def test_two_crashes_in_the_middle_of_a_restart_lose_nothing(new_cluster, disks):
    cluster = new_cluster(servers=6, disks=disks)
    write_all(cluster.client(), "old")
    restarted, *crashed = members(cluster.wait_healthy()["tablets"][0])
    bystander = cluster.outsiders(cluster.tablet(0))[0]

    cluster[restarted].signal(signal.SIGUSR2)
    assert cluster[restarted].wait() == 0
    assert cluster.client(bystander).call("SET", KEYS[0], "new") == "OK"
    for name in crashed:
        cluster[name].kill()
    cluster[restarted].start()

    cluster.wait_healthy(up={server.name for server in cluster.servers} - set(crashed))
    assert read_all(cluster.client(bystander)) == ["new"] + ["old"] * (len(KEYS) - 1)


def test_a_server_in_maintenance_is_waited_for_until_that_is_ended(new_cluster):
    cluster = new_cluster(servers=5)
    write_all(cluster.client(), "old")
    cluster.wait_healthy()
    assert cluster.admin("maintenance", "s2")["servers"] == ["s2"]
    assert "up, maintenance" in cluster.gimbal("status").stdout
    partner = next(name for t in cluster.status()["tablets"] if "s2" in members(t)
                   for name in members(t) if name != "s2")
    for command in ("maintenance", "restart"):
        refused = cluster.gimbal(command, partner)
        assert refused.returncode == 1 and "would be" in refused.stderr

    assert cluster["s2"].kill(signal.SIGTERM) == 0
    write_all(cluster.client(), "new")
    cluster["s2"].start()
    wait_until(lambda: cluster.server_status("s2")["absence"] is None, "its maintenance to end")
    cluster.wait_healthy()
    cluster.assert_copies_identical()

    cluster.admin("maintenance", "s2")
    cluster["s2"].kill()
    cluster.admin("maintenance", "s2", "--end")
    cluster.wait_healthy(up={"s1", "s3", "s4", "s5"})
    assert set(read_all(cluster.client())) == {"new"}


def test_a_restart_passes_over_a_server_whose_tablets_lack_a_copy(new_cluster):
    cluster = new_cluster(servers=24, disks=True)
    write_all(cluster.client(), "v")
    cluster.wait_healthy()
    cluster.admin("maintenance", "s1")
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    waiting = [tablet for tablet in cluster.status()["tablets"] if "s1" in tablet["absentees"]]
    neighbour = waiting[0]["owner"]
    near = {name for tablet in waiting for name in members(tablet)} | {"s1"}
    first, second, *_ = sorted(set(incarnations(cluster)) - near)
    before = incarnations(cluster)

    with ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.admin, "restart", first, neighbour, second)
        wait_until(lambda: incarnations(cluster)[second] != before[second], "the last to restart")
        assert incarnations(cluster)[neighbour] == before[neighbour] and not command.done()
        cluster["s1"].start()
        assert command.result() == {"restarted": [first, second, neighbour]}
    assert set(read_all(cluster.client())) == {"v"}


def test_what_cannot_be_planned_is_refused(new_cluster):
    cluster = new_cluster(servers=3)
    for words, code, reason in [(["restart", "s1"], 1, "three servers"),
                                (["maintenance", "s1"], 1, "three servers"),
                                (["restart", "nobody"], 1, "unknown server or zone"),
                                (["maintenance", ""], 1, "unknown server or zone"),
                                (["maintenance", "s1", "--minutes", 0], 2, "--minutes")]:
        result = cluster.gimbal(*words)
        assert result.returncode == code and reason in result.stderr, (words, result.stderr)


def test_a_restart_does_not_wait_for_a_capped_move_between_other_servers(new_cluster):
    cluster = new_cluster(servers=6)
    tablet = cluster.tablet(0)
    target, *restarted = cluster.outsiders(tablet)
    writes = [("SET", key_in(slot), "v" * 50_000) for slot in range(100)]
    assert set(cluster.client().pipeline(writes)) == {"OK"}
    cluster.admin("move", "0-99", "--to", target, "--no-wait", "--max-rate", "1K",
                  "--ownership-first")
    assert cluster.admin("restart", *restarted) == {"restarted": restarted}
