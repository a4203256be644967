"""Clusters do not mix, whoever comes to have an address."""

import json
import signal
import socket
import subprocess

from harness import GIMBAL, encode, wait_until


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
