"""What an operator does, and what goes wrong around etcd, addresses and disks."""

import shutil
import time
from pathlib import Path

import pytest

from harness import (SLOTS, NetworkedCluster, key_in, known_issue, promise, running,
                     wait_until, within)

from .steps import PATIENT, ask, depends_on_speed


@known_issue("journal/bugs/bug-an-emptied-etcd-ended-failover.md")
@pytest.mark.parametrize("mishap", ["emptied", "rolled back"])
def test_failover_outlives_what_etcd_forgets_while_no_coordinator_runs(new_cluster, mishap):
    cluster = new_cluster(machines=5, disks=False, **PATIENT)
    control = [cluster["c1"], cluster["etcd1"]]
    data, snapshot = cluster.folder / "etcd1", cluster.folder / "snapshot"

    def restart_control(meanwhile):
        for process in control:
            process.kill()
        meanwhile()
        for process in control:
            process.start()
        cluster.etcd_leader()

    def forget():
        shutil.rmtree(data)
        if mishap == "rolled back":
            snapshot.rename(data)

    restart_control(lambda: shutil.copytree(data, snapshot))
    cluster.wait_healthy()
    wait_until(lambda: cluster.gimbal("move", "0-100", "--to", "s4").returncode == 0, "a move")
    slot = next(t["slots"][0] for t in cluster.status()["tablets"] if t["owner"] == "s1")
    restart_control(forget)
    time.sleep(3)
    cluster["s1"].kill()
    promise(within(8, lambda: ask(cluster, "s2", "SET", key_in(slot), "v") == "OK"), "no failover")


def promise_that_every_slot_is_reached(cluster):
    """`gimbal init` may leave out a server that it cannot believe, if it names it."""
    cluster.wait_for(lambda status: len(status["servers"]) == 5, "the servers")
    if (first := cluster.gimbal("init", "--servers", 5, "--timeout", 10)).returncode:
        assert "s5" in first.stdout + first.stderr
        cluster.admin("init", "--servers", 3)
    cluster.admin("balancer", "off")
    cluster.wait_for(lambda status: all(t["state"] == "ok" for t in status["tablets"]), "tablets")
    time.sleep(5)
    replies = [ask(cluster, "s1", "EXISTS", key_in(slot)) for slot in range(0, SLOTS, 27)]
    promise(set(replies) == {0}, set(replies))


def with_four_servers(new_cluster, *server_flags):
    cluster = new_cluster(kind=NetworkedCluster, servers=4, disks=False, init=False,
                          server_flags=server_flags, **PATIENT)
    cluster.wait_for(lambda status: len(status["servers"]) == 4, "the servers")
    return cluster


def add_misnamed_server(cluster, address):
    """It listens at its own address, and announces another."""
    cluster["c1"].pause()
    server = cluster.add_server()
    server.kill()
    server.command[server.command.index("--host") + 1] = address
    server.command += ["--bind", server.host.address]
    server.start()
    cluster["c1"].resume()


def test_a_server_that_announces_another_name_of_a_peer_gets_no_slots(new_cluster):
    cluster = with_four_servers(new_cluster)
    a, b, c, d = map(int, cluster["s1"].host.address.split("."))
    add_misnamed_server(cluster, f"{a}.{b}.{256 * c + d}")
    promise_that_every_slot_is_reached(cluster)


def test_a_server_that_announces_a_second_address_of_a_peer_gets_no_slots(new_cluster):
    cluster, second = with_four_servers(new_cluster, "--bind", "0.0.0.0"), "10.0.2.1"
    cluster["s1"].host.run("ip", "address", "add", second, "dev", "eth0")
    cluster.network.router.run("ip", "route", "add", second, "dev", "to-s1")
    add_misnamed_server(cluster, second)
    promise_that_every_slot_is_reached(cluster)


@depends_on_speed
@known_issue("journal/bugs/bug-a-hot-slot-makes-files-grow-on-a-slow-disk.md")
def test_files_keep_their_bound_when_writes_take_most_of_the_disks_speed(new_cluster):
    cluster = new_cluster(servers=3, memory="64M", **PATIENT)
    server, allowed, disk_rate = cluster["s1"], (4 * 64 + 50) << 20, 36e6
    bench = ["bench", "--servers", server.address, "--range", "0-63,keys=2200",
             "--value-size", "10000-30000"]
    assert cluster.run(*bench, "--load", "--duration", 0).returncode == 0
    [disk] = [task for task in Path(f"/proc/{server.pid}/task").iterdir()
              if (task / "comm").read_text() == "disk\n"]

    def written():
        return int((disk / "io").read_text().split("wchar:")[1].split()[0])

    with running(cluster, *bench, "--writes", 1, "--rate", 1720, "--duration", 25) as writes:
        began, at_first = time.monotonic(), written()
        while writes.poll() is None:
            time.sleep(0.002)
            with server.thread_stopped("disk"):
                ahead = began + (written() - at_first) / disk_rate - time.monotonic()
                time.sleep(max(0, min(ahead, 0.4)))
                size = sum(file.stat().st_size for file in (cluster.folder / "s1").glob("*/*.log"))
            promise(size <= allowed, f"the files have {size >> 20} MiB")
        assert writes.returncode == 0
