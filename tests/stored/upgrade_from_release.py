"""The changelog's upgrade from 0.1.0, with that program itself. It must be built first, so:

    RELEASED=PROGRAM python3 -m pytest tests/stored/upgrade_from_release.py
"""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import GIMBAL, Cluster, Connection, assert_holds, load, run_gimbal, wait_until

from .sample import call_etcd, read_etcd

RELEASED = os.environ["RELEASED"]


def run_released(*args):
    done = subprocess.run([RELEASED, *map(str, args)], capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout


class ReleasedCluster(Cluster):
    def shut_down(self):
        self.admin("shutdown")
        assert all(server.wait() == 0 for server in self.servers)
        assert all(each.kill(signal.SIGTERM) == 0 for each in self.coordinators)

    def start_as(self, program):
        self.program = str(program)
        for process in self.coordinators + self.servers:
            process.command[0] = self.program
            process.start()


def released_cluster(new_cluster, **shape):
    cluster = new_cluster(servers=4, threads=2, kind=ReleasedCluster, program=RELEASED, **shape)
    return cluster, load(cluster.client(), (0, 16383), 20000)


def test_the_upgrade_and_the_way_back(new_cluster, tmp_path):
    cluster, records = released_cluster(new_cluster, coordinators=3)
    began = time.monotonic()
    cluster.shut_down()
    kept = read_etcd(cluster)
    for server in cluster.servers:
        shutil.copytree(cluster.folder / server.name, tmp_path / server.name)
    cluster.start_as(GIMBAL)
    cluster.wait_settled()
    print(f"the outage took {time.monotonic() - began:.1f} s")
    assert_holds(cluster.client(), records)

    cluster.shut_down()
    cluster.start_as(RELEASED)
    assert all(server.wait() != 0 and "has file format" in server.log()
               for server in cluster.servers)
    wait_until(lambda: "refusing what etcd holds" in cluster["c1"].log(), "the refusal")

    for coordinator in cluster.coordinators:
        coordinator.kill()
    call_etcd(cluster, "deleterange", {"key": "AA==", "range_end": "AA=="})
    for pair in kept:
        call_etcd(cluster, "put", pair)
    for server in cluster.servers:
        shutil.rmtree(cluster.folder / server.name)
        shutil.copytree(tmp_path / server.name, cluster.folder / server.name)
    cluster.start_as(RELEASED)
    cluster.wait_settled()
    assert_holds(cluster.client(), records)


def test_a_rolling_upgrade_is_refused_and_can_be_undone(new_cluster):
    cluster, records = released_cluster(new_cluster, disks=False)
    for process in (cluster["s1"], cluster["c1"]):
        assert process.kill(signal.SIGTERM) == 0
        process.command[0] = str(GIMBAL)
    cluster["s1"].start()
    cluster["c1"].start()
    wait_until(lambda: "an older cluster is still running"
               in run_gimbal("status", *cluster.admin_flags).stderr, "the refusal")
    time.sleep(10)
    assert_holds(cluster.client("s2"), records)

    cluster["c1"].kill()
    cluster["c1"].command[0] = RELEASED
    cluster["c1"].start()
    wait_until(lambda: "refusing a peer: it has format 4" in cluster["s1"].log(), "the refusal")
    cluster.wait_settled()
    assert_holds(cluster.client("s2"), records)


def test_a_cluster_without_disks_rolls_onto_them_first(new_cluster):
    cluster, records = released_cluster(new_cluster, disks=False)
    for server in cluster.servers:
        assert server.kill(signal.SIGTERM) == 0
        server.command += ["--data-dir", str(cluster.folder / server.name)]
        server.start()
        cluster.wait_for(lambda status: status["healthy"] and all(
            each["state"] == "up" for each in status["servers"]), "the server to be back")
    cluster.shut_down()
    cluster.start_as(GIMBAL)
    cluster.wait_settled()
    assert_holds(cluster.client(), records)


def test_a_cluster_without_disks_is_backed_up_and_restored(new_cluster, tmp_path):
    old, records = released_cluster(new_cluster, disks=False)
    run_released("backup", tmp_path / "backup", "--servers", old["s1"].address)
    new = new_cluster(servers=4, disks=False)
    done = run_gimbal("restore", tmp_path / "backup", "--servers", new["s1"].address)
    assert done.returncode == 0, done.stderr
    assert_holds(new.client(), records)


@pytest.mark.parametrize("fault", ["move", "crash"])
def test_the_released_client_library_goes_on_working(new_cluster, fault):
    """The released proxy and load generator are programs that use it."""
    cluster = new_cluster(threads=2)
    proxy = cluster.add_proxy()
    proxy.kill()
    proxy.command[0] = RELEASED
    proxy.start()
    target = cluster.outsiders(cluster.tablet(0))[0]
    event = {"move": f"{GIMBAL} move 0-3000 --to {target} --at {cluster.at}",
             "crash": f"kill -9 {cluster['s5'].pid}"}[fault]
    summary = json.loads(run_released(
        "bench", "--servers", cluster["s1"].address, "--client", "gimbal", "--json", "--load",
        "--keys", 20000, "--rate", 3000, "--before", 1, "--after", 2, "--event", event))
    if fault == "crash":
        cluster["s5"].wait()
    assert not any(phase["all"]["failed"] for phase in summary["phases"].values())
    with Connection(proxy.port) as connection:
        assert connection.pipeline([("INCR", f"n{i % 50}") for i in range(500)])[-1] == 10
        assert connection.call("MGET", "n0", "n1", "none") == ["10", "10", None]
        assert connection.call("SCAN", 0, "COUNT", 100)[0] != "0"
