"""Servers and proxies that tell clients another address than their own."""

import pytest

from harness import Connection, key_in, known_issue, promise, run_gimbal, wait_until
from harness.secure import SecureCluster


def test_clients_are_told_the_announced_address_and_peers_use_the_real_one(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    cluster.client().call("SET", key_in(0), "v")
    hidden = cluster.add_server("--announce-host", "nat.invalid", "--announce-port", 100)
    cluster.wait_for(lambda status: len(status["servers"]) == 4, "the server to join")
    cluster.admin("move", "0-9", "--to", hidden.name)
    other = cluster.connect("s2")
    assert other.call("GET", key_in(0)) == "MOVED 0 nat.invalid:100"
    assert other.call("CLUSTER", "SLOTS")[0][2][:2] == ["nat.invalid", 100]
    assert other.call("GIMBAL", "MAP")[1][0][3][0][:2] == ["nat.invalid", 100]
    itself = cluster.connect(hidden.name)
    assert " nat.invalid:100@" in itself.call("CLUSTER", "NODES")
    assert (itself.call("GET", key_in(0)), itself.call("DBSIZE")) == ("v", 1)


def test_a_server_that_announces_anothers_address_gets_no_tablets(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    twin = cluster.add_server("--announce-port", cluster["s1"].port)
    cluster.wait_for(
        lambda status: [each["name"] for each in status["servers"] if each["unreachable"]]
        == [twin.name],
        "the clash to be noticed")


def add_a_server_at_the_port_of_s1(cluster, name):
    other = cluster.add_server("--announce-host", name, machine=4)
    other.kill()
    other.command[other.command.index("--port") + 1] = str(cluster["s1"].port)
    other.start()


@known_issue("journal/bugs/bug-a-sweep-was-answered-by-the-wrong-server.md")
def test_a_sweep_without_tls_that_was_meant_for_another_server_is_refused(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    port = cluster["s1"].port
    add_a_server_at_the_port_of_s1(cluster, "localhost")
    with Connection(port, cluster.open_socket(("localhost", port))) as link:
        wait_until(lambda: f"'localhost', {port}," in str(link.call("GIMBAL", "MAP")), "it to join")
        promise("is another server's" in str(link.call("DBSIZE")), "s1 answers for it")


def test_a_sweep_that_was_meant_for_another_server_is_refused(new_cluster):
    cluster = new_cluster(kind=SecureCluster, servers=3, disks=False)
    port, tls = cluster["s1"].port, cluster.secrets.tls()
    tls.check_hostname = False  # As with a wildcard certificate.
    cluster.secrets.renew_certificate("DNS:pod.invalid,IP:127.0.0.1,IP:127.0.1.4")
    add_a_server_at_the_port_of_s1(cluster, "pod.invalid")

    def ask(dialled, *words):
        raw = tls.wrap_socket(cluster.open_socket(("127.0.0.1", port)), server_hostname=dialled)
        with Connection(port, raw) as connection:
            assert connection.call("AUTH", cluster.secrets.values["password"]) == "OK"
            return connection.call(*words)

    wait_until(lambda: f"'pod.invalid', {port}," in str(ask(None, "GIMBAL", "MAP")), "it to join")
    for sweep in (["SCAN", 0], ["DBSIZE"], ["FLUSHALL"]):
        assert "is another server's" in str(ask("Pod.invalid", *sweep))
    wait_until(lambda: ask("service.invalid", "DBSIZE") == 0, "a count")


def test_a_proxy_announces_an_address(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    proxy = cluster.add_proxy("--announce-host", "nat.invalid", "--announce-port", 100)
    assert cluster.connect(proxy.name).call("CLUSTER", "SLOTS")[0][2][:2] == ["nat.invalid", 100]


@pytest.mark.parametrize("flag, value", [
    ("--announce-host", "a b"), ("--announce-host", "a:7000"), ("--announce-host", "0.0.0.0"),
    ("--announce-port", 65535)])
def test_an_address_that_no_client_could_use_is_refused(flag, value):
    result = run_gimbal("server", "--name", "s", "--coordinators", "127.0.0.1:1", flag, value)
    assert result.returncode != 0 and flag in result.stderr
