"""What earlier programs stored opens, whole."""

import contextlib
import socket

import pytest

from harness import key_in, run_gimbal, servers_up, wait_until

from .sample import FOLDER, MOVED, SERVERS, THREADS, read_etcd, unpack

SAMPLES = sorted(FOLDER.glob("*.tar.xz"))
STOPPED = [sample for sample in SAMPLES if "stopped" in sample.name]


def each(samples):
    return pytest.mark.parametrize("sample", samples, ids=[path.name for path in samples])


def assert_answers(client, checks):
    assert client.pipeline([command for command, _ in checks]) == [reply for _, reply in checks]


def only_etcd(new_cluster):
    return new_cluster(servers=0, coordinators=0, init=False, threads=THREADS)


def names_only_own_ports(cluster, server):
    with cluster.connect(server.name) as connection:
        named = {owner[1] for _, _, owner, *_ in connection.call("CLUSTER", "SLOTS")}
    return named and named <= {each.port for each in cluster.servers}


def serve(cluster, crashed):
    if crashed:
        cluster.wait_admitted()
        cluster.wait_for(lambda status: len(servers_up(status)) == SERVERS, "the servers to join")
        cluster.admin("recover")
    cluster.wait_settled()
    # The stored map has the ports of the sample's servers, which another test may have now.
    wait_until(lambda: all(names_only_own_ports(cluster, server) for server in cluster.servers),
               "the servers to have a new map")
    cluster.wait_settled()


@each(SAMPLES)
def test_a_cluster_starts_from_its_disks_and_etcd(new_cluster, sample):
    cluster = only_etcd(new_cluster)
    facts = unpack(sample, cluster)
    cluster.add_coordinator()
    for _ in range(SERVERS):
        cluster.add_server()
    serve(cluster, crashed=sample not in STOPPED)
    assert_answers(cluster.client(), facts["checks"] + facts["versions"])
    assert not cluster.status()["balancer"]
    # Only the newest move is sure to be kept for so long.
    newest = cluster.http(f"/v1/moves/{3 if 'in-a-move' in sample.name else 2}")
    assert newest["to"] == facts["moved_to"]
    assert newest["state"] == "done" or "in-a-move" in sample.name
    cluster.assert_copies_identical(0, MOVED[1])

    # The folders and etcd now hold some of each format.
    added = key_in(MOVED[0], "added")
    assert cluster.client().call("SET", added, "new") == "OK"
    cluster.admin("shutdown")
    assert all(server.wait() == 0 for server in cluster.servers)
    for process in cluster.coordinators + cluster.servers:
        process.restart()
    serve(cluster, crashed=False)
    assert_answers(cluster.client(), facts["checks"] + facts["versions"])
    assert cluster.client().call("GET", added) == "new"


@each(STOPPED)
def test_a_backup_is_restored(new_cluster, sample):
    source = only_etcd(new_cluster)
    facts = unpack(sample, source)
    cluster = new_cluster(servers=3)
    done = run_gimbal("restore", source.folder / "backup", "--servers", cluster["s1"].address)
    assert done.returncode == 0, done.stderr
    assert_answers(cluster.client(), facts["checks"])


def test_a_coordinator_leaves_etcd_alone_while_servers_of_format_4_dial_it(new_cluster):
    hello = bytes.fromhex("1d000000409a5a6504000000") + bytes(25)
    cluster = only_etcd(new_cluster)
    facts = unpack(FOLDER / "60206d1-crashed.tar.xz", cluster)
    coordinator = cluster.add_coordinator()

    def dial():
        try:
            with socket.create_connection(("127.0.0.1", coordinator.port + 1)) as peer:
                peer.sendall(hello)
                return peer.recv(100)
        except OSError:
            return None

    answer = wait_until(dial, "the coordinator to listen")
    cluster.add_server()
    assert int.from_bytes(answer[8:12], "little") > 5, "format 4 would accept it"
    refusal = "an older cluster is still running: it has format 4"
    wait_until(lambda: dial() and refusal in coordinator.log(), "the refusal")
    with pytest.raises(AssertionError, match="waited"):
        wait_until(lambda: dial() and "claims" in coordinator.log(), timeout=2)
    assert read_etcd(cluster) == facts["etcd"]

    wait_until(lambda: "is active" in coordinator.log(), "the claim")


def test_with_a_secret_only_the_older_clusters_own_servers_hold_a_coordinator_up(new_cluster,
                                                                                 tmp_path):
    (tmp_path / "secret").write_text("the-secret-of-this-cluster\n")
    secret = "--secret-file", tmp_path / "secret"
    cluster = only_etcd(new_cluster)
    unpack(FOLDER / "60206d1-crashed.tar.xz", cluster)
    coordinator = cluster.add_coordinator(*secret)

    def dial(hello):
        with contextlib.suppress(OSError):
            with socket.create_connection(("127.0.0.1", coordinator.port + 1)) as peer:
                peer.sendall(bytes.fromhex(hello).ljust(37, b"\0"))
                return peer.recv(100)

    # Hellos of format 4: from one of the sample's servers, and from a server with the id 0.
    own, stranger = "1d0000003f93cd5b04000000e90df9ecd0d3f5de", "1d000000409a5a6504000000"
    wait_until(lambda: dial(own), "the coordinator to listen")
    cluster.add_server(*secret)
    wait_until(lambda: dial(own) and "is still running" in coordinator.log(), "the refusal")
    with pytest.raises(AssertionError, match="waited"):
        wait_until(lambda: dial(own) and "claims" in coordinator.log(), timeout=4)
    wait_until(lambda: dial(stranger) and "is active" in coordinator.log(), "the claim")
