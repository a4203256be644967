"""Clusters do not mix, whoever comes to have an address."""

import json
import shutil
import signal
import socket
import subprocess

import pytest

from harness import GIMBAL, encode, known_issue, promise, wait_until


def connections_received(connection):
    return int(connection.call("INFO", "stats").split("total_connections_received:")[1].split()[0])


def test_nothing_that_is_meant_for_another_cluster_runs(new_cluster):
    ours, theirs = new_cluster(servers=3), new_cluster(servers=3)
    with ours.connect("s1") as connection:
        tag = connection.call("GIMBAL", "CLUSTER")
    theirs.client().call("SET", "k", "theirs")
    for server in theirs.servers:
        with socket.create_connection(("127.0.0.1", server.port)) as raw:
            raw.sendall(encode("GIMBAL", "CLUSTER", tag) + encode("SET", "k", "ours"))
            assert raw.makefile().read() == "-WRONGCLUSTER this server belongs to another cluster\n"
    assert theirs.client().call("GET", "k") == "theirs"


def test_a_backup_does_not_go_on_in_another_cluster(new_cluster, tmp_path):
    ours, theirs, keys = new_cluster(servers=3), new_cluster(servers=3), 2000
    ours.client().pipeline([("SET", f"k{i}", "v" * 1000) for i in range(keys)])
    seeds = f"{ours['s1'].address},{theirs['s1'].address}"  # It begins with the first.
    command = [GIMBAL, "backup", tmp_path / "backup", "--servers", seeds, "--max-rate", "1M", "--json"]
    with ours.connect("s2") as own, theirs.connect("s1") as other:
        own_before, other_before = connections_received(own), connections_received(other)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as backup:
            wait_until(lambda: connections_received(own) > own_before, "the backup to begin")
            backup.send_signal(signal.SIGSTOP)
            ours.admin("shutdown")
            assert [server.wait() for server in ours.servers] == [0, 0, 0]
            backup.send_signal(signal.SIGCONT)
            wait_until(lambda: connections_received(other) > other_before or backup.poll() is not None,
                       "the backup to try the other seed")
            for server in ours.servers:
                server.start()
            output = backup.communicate()[0]
    # On a very slow machine it may give up first, which is true too.
    assert backup.returncode != 0 or json.loads(output)["records"] == keys


def make_a_copy(new_cluster, ours):
    """Of the folders of its etcd and its servers. Both clusters are left stopped."""
    copy = new_cluster(servers=3, init=False)
    wait_until(lambda: ours.gimbal("shutdown").returncode == 0, "a shutdown")
    assert [server.wait() for server in ours.servers] == [0, 0, 0]
    for process in ours.coordinators + ours.etcd + copy.processes:
        process.kill()
    for process in copy.servers + copy.etcd:
        copy.wipe(process.name)
        shutil.copytree(ours.folder / process.name, copy.folder / process.name)
    return copy


def start_and_store(cluster, value):
    for process in cluster.etcd + cluster.coordinators + cluster.servers:
        process.start()
    cluster.wait_admitted()
    cluster.wait_healthy()
    assert cluster.client().call("SET", "k", value) == "OK"


def hand_the_addresses_over(ours, copy):
    for process in ours.coordinators + ours.servers:
        process.kill()
    for old, new in zip(ours.servers, copy.servers):
        new.port, new.address = old.port, old.address
        new.command[new.command.index("--port") + 1] = str(old.port)
    start_and_store(copy, "theirs")


def add_a_proxy_whose_seed_is_gone(cluster):
    seed = cluster.add_server()
    cluster.wait_admitted()
    proxy = cluster.add_proxy("--timeout-ms", 300, seeds=[seed])
    link = cluster.connect(proxy.name)
    wait_until(lambda: link.call("GET", "k") == "ours", "the proxy to serve")
    seed.kill()
    cluster.servers.remove(seed)
    wait_until(lambda: cluster.server_status(seed.name)["state"] == "down", "the seed to be down")
    return link


@pytest.mark.parametrize("ahead", ["ours", "copy"])
def test_a_proxy_does_not_go_on_in_a_copy_of_its_cluster(new_cluster, ahead):
    ours = new_cluster(servers=3)
    copy = make_a_copy(new_cluster, ours)
    # Three terms skip more versions than one.
    for cluster in 2 * [ours if ahead == "ours" else copy]:
        start_and_store(cluster, "earlier")
        cluster.admin("shutdown")
        assert [server.wait() for server in cluster.servers] == [0, 0, 0]
        for process in cluster.processes:
            process.kill()
    start_and_store(ours, "ours")
    link = add_a_proxy_whose_seed_is_gone(ours)
    hand_the_addresses_over(ours, copy)

    def is_refused():
        reply = link.call("SET", "k", "misplaced")
        assert reply != "OK" and link.call("GET", "k") != "theirs"
        return "a copy of the cluster" in reply
    wait_until(is_refused, "the proxy to name the copy")
    assert copy.client().call("GET", "k") == "theirs"


@known_issue("journal/bugs/bug-a-client-followed-a-copy-of-its-cluster.md")
def test_a_proxy_whose_map_is_older_than_the_copy_does_not_go_on_in_it(new_cluster):
    ours = new_cluster(servers=3)
    assert ours.client().call("SET", "k", "ours") == "OK"
    link = add_a_proxy_whose_seed_is_gone(ours)
    hand_the_addresses_over(ours, make_a_copy(new_cluster, ours))

    def answer():
        reply = link.call("GET", "k")
        return (reply == "theirs" or "a copy of the cluster" in reply) and reply
    promise(wait_until(answer, "an answer") != "theirs", "the proxy reads from the copy")
