"""SIGTERM, rolling restarts, and programs of other formats."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import GIMBAL, Cluster, SecureCluster, assert_holds, load, members, run_gimbal, wait_until
from harness.http import get
from harness.process import PATIENCE


def ahead(formats):
    return f"{GIMBAL}-ahead-{formats}"


def roll(cluster, program):
    """As docs/installing.md says to."""
    for process in cluster.coordinators + cluster.servers:
        assert process.kill(signal.SIGTERM) == 0
        process.command[0] = program
        process.start()
        if process in cluster.servers:
            cluster.wait_for(lambda status: status["healthy"] and all(
                server["state"] == "up" for server in status["servers"]), f"{process.name} to be back")
        else:
            wait_until(lambda: cluster.gimbal("status").returncode == 0, "a coordinator to be active")


@contextlib.contextmanager
def running(*args):
    with subprocess.Popen([GIMBAL, *map(str, args)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as child:
        try:
            yield child
        finally:
            child.kill()


@pytest.mark.parametrize("kind", [Cluster, SecureCluster])
def test_rolling_upgrade_and_rollback_of_every_process_fails_no_request(new_cluster, tmp_path, kind):
    cluster = new_cluster(servers=5, coordinators=3, etcd=3, threads=2, kind=kind)
    cluster.admin("balancer", "on")
    login = cluster.client_flags
    seeds = ",".join(server.address for server in cluster.servers)
    began, ended = tmp_path / "began", tmp_path / "ended"
    with (running("check", "--cluster", seeds, "--seconds", 10**6, "--rate", 1000, "--json", *login) as check,
          running("bench", "--servers", seeds, "--client", "gimbal", "--json", "--keys", 20000, "--load", "--rate", 3000,
                  "--warmup", 0.1, "--before", 0.3, "--after", 0.3, *login,
                  "--event", f"touch {began}; while [ ! -e {ended} -a -e /proc/{os.getpid()} ]; do sleep 0.05; done") as bench):
        try:
            wait_until(began.exists, "the load to start")
            roll(cluster, ahead(1))
            roll(cluster, str(GIMBAL))
            for member in cluster.etcd:
                member.kill(signal.SIGTERM)
                member.start()
                cluster.admin("balancer", "on")
        finally:
            ended.touch()
        check.send_signal(signal.SIGINT)
        summary, verdict = (json.loads(child.communicate(timeout=2 * PATIENCE)[0]) for child in (bench, check))
    print({name: phase["all"] for name, phase in summary["phases"].items()}, verdict["outcomes"], verdict["unavailable"])
    assert bench.returncode == 0 and not any(phase["all"]["failed"] for phase in summary["phases"].values())
    assert verdict["passed"], verdict["examples"]
    assert all(server.log().count("leaving: its tablets are handed over") == 2 for server in cluster.servers)


@pytest.mark.sanitized
def test_a_server_owns_nothing_by_the_time_it_exits(cluster):
    records = load(cluster.client(), (0, 16383), 3000)
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    assert not [t for t in cluster.status()["tablets"] if "s1" in (t["owner"], *t["backups"])]
    repairs = [event["text"] for event in cluster.http("/v1/events")["events"] if " go from " in event["text"]]
    assert repairs and all(text.endswith("s1 is leaving") for text in repairs)
    cluster.wait_settled()
    assert_holds(cluster.client("s2"), records)


def probe(cluster, server, path):
    return get(cluster.http_port(server), path).status


def test_a_leaver_stays_and_its_successor_is_unready_until_the_copies_are_made(new_cluster):
    cluster = new_cluster(servers=4, disks=False)
    records = load(cluster.client(), (0, 16383), 3000)
    leaver = cluster["s1"]
    with cluster["s4"].thread_stopped("bulk"):  # So s4 cannot fill the tablets that it is given.
        leaver.terminate()
        cluster.wait_for(lambda status: all("s1" not in members(t) for t in status["tablets"]), "the handover")
        time.sleep(1)
        assert leaver.running()
        assert (probe(cluster, "s1", "/servingz"), probe(cluster, "s1", "/readyz")) == (200, 503)

        leaver.restart()  # As Kubernetes does when the grace period ends.
        wait_until(lambda: probe(cluster, "s1", "/servingz") == 200, "the new process to join")
        assert [probe(cluster, server.name, "/readyz") for server in cluster.servers] == [503, 200, 200, 200]
    wait_until(lambda: probe(cluster, "s1", "/readyz") == 200, "the repair to end")
    assert cluster.status()["healthy"]
    assert_holds(cluster.client(), records)


@pytest.mark.parametrize("lack", ["servers", "coordinator"])
def test_servers_without_disks_keep_the_last_copies_until_a_second_signal(new_cluster, lack):
    cluster = new_cluster(servers=3, disks=False)
    records = load(cluster.client(), (0, 16383), 300)
    if lack == "coordinator":
        cluster["c1"].kill()
    for server in cluster.servers:
        server.terminate()
    wait_until(lambda: all("leaving: it stays" in server.log() for server in cluster.servers), "the refusals")
    assert_holds(cluster.client(), records)
    assert [server.kill(signal.SIGTERM) for server in cluster.servers] == [0, 0, 0]


def test_a_server_exits_anyway_with_too_few_others(new_cluster):
    cluster = new_cluster(servers=3)
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    assert "too few other servers" in cluster["s1"].log()


def test_a_server_exits_anyway_without_a_coordinator_and_at_once_on_a_second_signal(cluster):
    cluster["c1"].kill()
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    assert "leaving: no coordinator answers" in cluster["s1"].log()

    os.kill(cluster["s2"].pid, signal.SIGINT)
    assert cluster["s2"].kill(signal.SIGTERM) == 0
    assert "stopping at once" in cluster["s2"].log()


@pytest.mark.sanitized
def test_an_active_coordinator_resigns_to_a_standby(new_cluster):
    cluster = new_cluster(servers=3, coordinators=2)
    active = cluster[cluster.status()["coordinator"]]
    assert active.kill(signal.SIGTERM) == 0
    successor = cluster[cluster.status()["coordinator"]]
    wait_until(lambda: f"{active.name} has resigned" in successor.log(), "the claim's reason")


def test_the_version_is_the_changelogs_and_the_same_everywhere(new_cluster):
    cluster = new_cluster(servers=3)
    version = run_gimbal("--version").stdout.split()[1]
    assert f"\n## {version}\n" in (Path(__file__).parents[1] / "CHANGELOG.md").read_text()
    assert f"gimbal_version:{version}\r\n" in cluster.connect("s1").call("INFO", "server")
    assert f'version="{version}"' in get(cluster.http_port("s1"), "/metrics").text
    assert cluster.server_status("s1")["version"] == version
    assert cluster.gimbal("status").stdout.splitlines()[1].split()[-1] == version


def test_a_program_two_formats_away_is_refused_and_both_sides_say_why(new_cluster):
    cluster = new_cluster(servers=3)
    server, coordinator = cluster.add_server(), cluster.add_coordinator()
    for process in (server, coordinator):
        process.kill()
        process.command[0] = ahead(2)
    server.command[server.command.index("--name") + 1] = "newer"
    server.start()
    why = "it has format {} and this program has format {}".format
    wait_until(lambda: f"refusing a peer: {why(8, 10)}" in server.log(), "the server's complaint")
    wait_until(lambda: f"refusing a peer: {why(10, 8)}" in cluster["c1"].log(), "the coordinator's")
    assert "newer" not in [each["name"] for each in cluster.status()["servers"]]

    cluster["c1"].kill()
    coordinator.start()
    wait_until(lambda: f"no server of the older cluster in etcd has been upgraded: {why(8, 10)}" in run_gimbal("status", "--at", coordinator.address).stderr,
               "the newer coordinator to refuse")
    cluster["c1"].start()
    assert cluster.wait_settled()["coordinator"] == "c1"


def restart_all_as(cluster, program):
    cluster.admin("shutdown")
    for server in cluster.servers:
        assert server.wait() == 0
    for process in cluster.coordinators:
        process.kill(signal.SIGTERM)
    for process in cluster.coordinators + cluster.servers:
        process.command[0] = program
        process.start()


def test_a_stopped_cluster_is_upgraded_and_rolled_back_from_its_disks(new_cluster):
    cluster = new_cluster(servers=3)
    records = load(cluster.client(), (0, 99), 500)
    for program, slots in ((ahead(1), (100, 199)), (str(GIMBAL), (200, 299))):
        restart_all_as(cluster, program)
        cluster.wait_settled()
        assert_holds(cluster.client(), records)
        records |= load(cluster.client(), slots, 500)
    assert all(server.log().count("as they were at a clean stop") == 2 for server in cluster.servers)


def test_files_two_formats_later_are_refused_and_left_as_they_are(new_cluster, tmp_path):
    cluster = new_cluster(servers=3)
    records = load(cluster.client(), (0, 99), 500)
    why = "has file format 5, too far from this program's 3"
    backup, seeds = tmp_path / "backup", ("--servers", cluster["s1"].address)
    assert subprocess.run([ahead(2), "backup", backup, *seeds]).returncode == 0
    restored = [subprocess.run([program, "restore", backup, *seeds], capture_output=True, text=True)
                for program in (ahead(1), GIMBAL)]
    assert restored[0].returncode == 0
    assert restored[1].returncode != 0 and why in restored[1].stderr

    restart_all_as(cluster, ahead(2))
    cluster.wait_settled()
    restart_all_as(cluster, GIMBAL)
    assert all(server.wait() != 0 and f".log {why}" in server.log() for server in cluster.servers)
    wait_until(lambda: "refusing what etcd holds: it has format 10 and this program has format 8"
               in cluster.gimbal("status").stderr, "the coordinator to refuse")
    for process in cluster.coordinators + cluster.servers:
        process.command[0] = ahead(2)
        process.restart()
    cluster.wait_settled()
    assert_holds(cluster.client(), records)
