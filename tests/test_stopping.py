"""Every way of stopping servers short of killing them, and of starting them again, keeps every write."""

import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import GIMBAL, wait_until
from test_disk import Counters, put_back, shut_down, start, values, wait_on_disk, write


def terminate(processes, gap=0):
    for process in processes:
        process.terminate()
        time.sleep(gap)
    for process in processes:
        process.wait()


def all_servers_at_once(cluster):
    terminate(cluster.servers)


def the_whole_machine(cluster):
    terminate(cluster.processes)


def the_coordinators_first(cluster):
    terminate(cluster.etcd + cluster.coordinators)
    terminate(cluster.servers)


def in_quick_succession(cluster):
    terminate(cluster.servers, gap=0.02)


def in_slow_succession(cluster):
    terminate(cluster.servers, gap=0.25)


def each_after_the_last_has_gone(cluster):
    for server in reversed(cluster.servers):
        assert server.kill(signal.SIGTERM) == 0


def stop_in_mid_move(cluster, stop):
    """Returns a check of all that was acknowledged."""
    write(cluster, "x" * 200)
    counters = Counters(cluster)
    cluster.admin("move", "0-4000", "--to", "s5", "--new-backups", "--max-rate", "20K", "--no-wait", "--ownership-first")
    stop(cluster)

    def check():
        # The move outlasts the stop. Once all else is at rest, its cap is lifted.
        cluster.wait_for(lambda status: all(
            tablet["state"] in ("ok", "moving") and tablet["copies_missing"] == 0
            for tablet in status["tablets"]), "the repairs to end")
        cluster.wait_admitted()
        cluster.admin("move", "0-4000", "--to", "s5")
        cluster.wait_settled()
        for now, acknowledged in zip(counters.read(cluster), acknowledged_before):
            assert now >= acknowledged
        assert values(cluster) == {"x" * 200}
        cluster.assert_copies_identical()
    acknowledged_before = counters.acknowledged()
    return check


def start_control(cluster):
    start([process for process in cluster.etcd + cluster.coordinators if not process.running()])


@pytest.mark.parametrize("order", ["together", *(pytest.param(order, marks=pytest.mark.exhaustive)
                                                for order in ("forwards", "backwards"))])
@pytest.mark.parametrize("stop", [shut_down, all_servers_at_once, the_whole_machine, the_coordinators_first,
                                  in_quick_succession, in_slow_succession, each_after_the_last_has_gone])
def test_stopping_and_starting_needs_no_recovery(new_cluster, stop, order):
    cluster = new_cluster(servers=6)
    check = stop_in_mid_move(cluster, stop)
    start_control(cluster)
    for server in cluster.servers[::-1 if order == "backwards" else 1]:
        server.start()
        time.sleep(0 if order == "together" else 0.8)
    check()


@pytest.mark.exhaustive
def test_servers_that_return_after_the_wait_for_them_has_ended(new_cluster):
    cluster = new_cluster(servers=6)
    check = stop_in_mid_move(cluster, shut_down)
    start(cluster.servers[3:])
    cluster.wait_for(lambda status: "it has not been started again" in cluster["c1"].log(), "the wait to end")
    for server in cluster.servers[:3]:
        time.sleep(1)
        server.start()
    check()


def test_a_killed_server_needs_no_idle_core_to_exit_and_its_pager_holds_no_socket(new_cluster):
    pid = new_cluster(servers=3, memory="1G")["s1"].pid
    threads = list(Path(f"/proc/{pid}/task").iterdir())
    pagers = [thread for thread in threads if (thread / "comm").read_text().startswith("pager")]
    assert pagers
    assert not [held for thread in pagers for held in (thread / "fd").iterdir() if held.is_socket()]
    assert not [thread for thread in threads if os.sched_getscheduler(int(thread.name)) == os.SCHED_IDLE]


def test_stopping_again_at_every_stage_of_a_restart(new_cluster):
    cluster = new_cluster(servers=6)
    check = stop_in_mid_move(cluster, all_servers_at_once)
    for life in (0, 0.02, 0.05, 0.1, 0.2, 0.4):
        loads = [server.log().count(" loaded ") for server in cluster.servers]
        start(cluster.servers)
        # One that managed to hand everything over has nothing to load.
        wait_until(lambda: all(s.log().count(" loaded ") > n or cluster.is_admitted(s)
                               for s, n in zip(cluster.servers, loads)), "the loads")
        time.sleep(life)
        terminate(cluster.servers)
    start(cluster.servers)
    check()


def test_two_live_servers_are_unavailable(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "v")
    cluster["s3"].kill()
    cluster.wait_for(lambda status: {t["state"] for t in status["tablets"]} == {"unavailable"}, "the alarm")
    assert cluster.connect("s1").call("SET", "k1", 1).code in ("TRYAGAIN", "MOVED", "UNCERTAIN")
    assert "gimbal recover" not in cluster.gimbal("status").stdout
    cluster["s3"].start()
    cluster.wait_settled()


def quiet_cluster(new_cluster, **shape):
    """Its disks have everything, and are not written to again until the servers stop."""
    cluster = new_cluster(servers=3, **shape)
    write(cluster, "precious")
    wait_on_disk(cluster, "precious")
    return cluster


def limit_files(server, size):
    resource.prlimit(server.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def begin_shutdown(cluster):
    return subprocess.Popen([GIMBAL, "shutdown", "--at", cluster.at], stderr=subprocess.PIPE, text=True)


def test_a_server_whose_disk_fills_up_in_a_shutdown_stays_until_it_has_saved(new_cluster):
    cluster = quiet_cluster(new_cluster)
    limit_files(cluster["s1"], 50_000)
    result = cluster.gimbal("shutdown")
    assert result.returncode == 1 and "stay until they have saved: s1." in result.stderr
    # This is the first signal, not a second.
    cluster["s1"].terminate()
    for other in cluster.servers[1:]:
        assert other.wait() == 0
        put_back(cluster, other.name)
    limit_files(cluster["s1"], resource.RLIM_INFINITY)
    assert cluster["s1"].wait() == 0

    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster) == {"precious"}


def test_a_forced_shutdown_stops_a_server_that_cannot_save(new_cluster):
    cluster = quiet_cluster(new_cluster)
    limit_files(cluster["s1"], 50_000)
    assert cluster.admin("shutdown", "--force") == {"saved": ["s2", "s3"], "unsaved": ["s1"]}
    assert [server.wait() for server in cluster.servers] == [0, 0, 0]


def test_a_second_shutdown_does_not_blame_servers_that_saved_in_the_first(new_cluster):
    cluster = new_cluster(servers=6, machines=6, coordinator_flags=["--grace-ms", 1000])
    cluster.admin("shutdown")
    for server in cluster.servers:
        server.wait()
    cluster["c1"].kill(signal.SIGTERM)
    cluster["c1"].start()
    cluster.status()
    time.sleep(2)
    for server in cluster.servers[:3]:
        server.start()
    wait_until(lambda: all(server.log().count("serving at") == 2 for server in cluster.servers[:3]))
    time.sleep(3)
    said = cluster.admin("shutdown")
    for server in cluster.servers[:3]:
        server.wait()
    assert said["unsaved"] == [] and len(said["saved"]) == 6, said


def test_shutdown_waits_for_a_servers_slowest_shard(new_cluster):
    cluster = quiet_cluster(new_cluster, threads=2)
    with cluster["s1"].thread_stopped("disk"):
        shutdown = begin_shutdown(cluster)
        for other in cluster.servers[1:]:
            assert other.wait() == 0
        with pytest.raises(subprocess.TimeoutExpired):
            shutdown.wait(2)
    assert shutdown.communicate()[1] == "" and shutdown.returncode == 0
    assert cluster["s1"].wait() == 0


def test_shutdown_fails_if_a_server_crashes_in_it_and_is_restarted(new_cluster):
    cluster = quiet_cluster(new_cluster)
    crasher, slow = cluster["s1"], cluster["s2"]
    limit_files(crasher, 50_000)
    with slow.thread_stopped("disk"):
        shutdown = begin_shutdown(cluster)
        assert cluster["s3"].wait() == 0
        crasher.restart()
        wait_until(lambda: cluster.server_status("s1")["state"] == "up", "the restart")
    assert "s1" in shutdown.communicate()[1] and shutdown.returncode == 1
    assert slow.wait() == 0
