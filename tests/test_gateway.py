"""The gateway in a server. What it shares with the proxy is tested there."""

import os
import re
import socket
from pathlib import Path

import pytest

from harness import Error, members, run_gimbal, wait_until
from harness.http import get

KEYS = [f"user:{i}" for i in range(200)]


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(threads=2, disks=False, gateways=True)


def fill(gateway):
    assert gateway.pipeline([("SET", key, key) for key in KEYS]) == ["OK"] * len(KEYS)


def metric(cluster, server, pattern):
    text = get(cluster.http_port(server), "/metrics").text
    return sum(float(line.split()[-1]) for line in text.splitlines() if re.match(pattern, line))


def test_every_gateway_has_every_key_across_a_move_and_a_crash(cluster):
    gateways = [cluster.connect_gateway(name) for name in ("s1", "s2", "s3", "s4")]
    assert cluster.server_status("s4")["gateway"] == cluster["s4"].gateway_address
    fill(gateways[0])
    cluster.admin("move", "0-8000", "--to", "s5")
    assert all(gateway.call("MGET", *KEYS) == KEYS for gateway in gateways)
    cluster["s5"].kill()
    assert all(gateway.call("MGET", *KEYS) == KEYS for gateway in gateways)
    assert gateways[1].call("DBSIZE") == len(KEYS)


@pytest.mark.parametrize("threads", [1, 2])
def test_without_a_spare_core_the_shards_threads_run_it(new_cluster, threads):
    cluster = new_cluster(servers=0, init=False, threads=threads, disks=False, gateways=True)
    usable = os.sched_getaffinity(0)
    try:
        for index in range(4):
            os.sched_setaffinity(0, (sorted(usable) * 8)[index * threads :][:threads])
            cluster.add_server()
    finally:
        os.sched_setaffinity(0, usable)
    cluster.init()
    clients = [cluster.connect_gateway("s1") for _ in range(threads)]
    fill(clients[0])
    names = [path.read_text() for path in Path(f"/proc/{cluster['s1'].pid}/task").glob("*/comm")]
    assert "shard-0\n" in names and "gateway\n" not in names
    cluster["s4"].kill()
    assert all(client.call("MGET", *KEYS) == KEYS for client in clients)
    assert f"connected_clients:{threads}" in clients[0].call("INFO", "clients")
    assert metric(cluster, "s1", "gimbal_gateway_connections") == threads


def test_it_shows_one_node_at_the_address_that_is_announced(new_cluster):
    cluster = new_cluster(servers=0, init=False, disks=False, gateways=True)
    # Nothing listens at what they announce, so gateways must dial the servers' own addresses.
    for i in range(3):
        cluster.add_server(
            "--announce-host",
            "outside.invalid",
            "--announce-port",
            100 + 10 * i,
            "--announce-gateway",
            f"balancer.invalid:{200 + i}",
        )
    cluster.init()
    gateway = cluster.connect_gateway("s2")
    fill(gateway)
    assert gateway.call("MGET", *KEYS) == KEYS
    ((first, last, node),) = gateway.call("CLUSTER", "SLOTS")
    assert (first, last, *node[:2]) == (0, 16383, "balancer.invalid", 201)
    assert cluster.server_status("s2")["gateway"] == "balancer.invalid:201"


def test_it_reads_from_its_servers_zone(new_cluster):
    cluster = new_cluster(servers=0, init=False, disks=False, gateways=True)
    for zone in "aabbcc":
        cluster.add_server("--zone", zone)
    cluster.init()
    gateway = cluster.connect_gateway("s3")
    fill(gateway)
    for _ in range(20):
        assert gateway.call("MGET", *KEYS) == KEYS
    hits = [
        int(re.search(r"keyspace_hits:(\d+)", cluster.connect(server.name).call("INFO"))[1])
        for server in cluster.servers
    ]
    # A copy that is slow for a moment is avoided.
    assert hits[2] + hits[3] > sum(hits) / 2, hits


def test_its_figures_cover_all_its_threads(new_cluster):
    cluster = new_cluster(
        servers=3, disks=False, gateways=True, server_flags=["--gateway-threads", 3]
    )
    clients = [cluster.connect_gateway() for _ in range(6)]
    for i, client in enumerate(clients):
        assert client.pipeline([("CLIENT", "SETNAME", f"n{i}"), ("GET", "k")]) == ["OK", None]
    replies = clients[0].pipeline(
        [("GET", "k"), ("INFO", "clients"), ("CLIENT", "LIST"), ("PING",)]
    )
    assert "connected_clients:6" in replies[1] and replies[3] == "PONG"
    assert sorted(re.findall(r" name=(\S+)", replies[2])) == [f"n{i}" for i in range(6)]
    assert metric(cluster, "s1", "gimbal_gateway_connections") == 6
    assert clients[0].call("CLIENT", "KILL", "TYPE", "NORMAL") == 5
    assert all(client.socket.recv(1) == b"" for client in clients[1:])


def test_it_refuses_connections_until_its_server_has_a_map(new_cluster):
    cluster = new_cluster(servers=3, disks=False, gateways=True)
    cluster["c1"].pause()
    late = cluster.add_server()
    wait_until(lambda: "serving at" in late.log(), "it to start")
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", late.gateway_port))
    cluster["c1"].resume()
    assert cluster.connect_gateway(late.name).call("SET", "k", "v") == "OK"


@pytest.mark.parametrize(
    "flags, complaint",
    [
        (["--port", 2300, "--threads", 2, "--gateway-port", 2305], "among the server's own ports"),
        (
            ["--gateway-port", 2310, "--announce-gateway", "0.0.0.0:6379"],
            "that clients can connect to",
        ),
        (["--gateway-threads", 2], "need a --gateway-port"),
    ],
)
def test_flags_that_cannot_work_are_refused(flags, complaint):
    result = run_gimbal(
        "server", "--name", "s", "--memory", "256M", "--coordinators", "127.0.0.1:1", *flags
    )
    assert result.returncode != 0 and complaint in result.stderr


def test_a_read_deadline_is_its_connections_own(new_cluster):
    cluster = new_cluster(servers=6, disks=False, gateways=True)
    tablet = cluster.tablet(0)
    entry = cluster.outsiders(tablet)[0]
    hurried, patient = cluster.connect_gateway(entry), cluster.connect_gateway(entry)
    fill(hurried)
    assert hurried.call("GIMBAL", "OPTIONS", "read-deadline-ms", 150.5) == "OK"
    assert hurried.call("GIMBAL", "OPTIONS") == [
        "read-deadline-ms",
        "150.5",
        "split-multi",
        "no",
        "ordered",
        "no",
    ]
    cluster["c1"].pause()
    for name in members(tablet):
        cluster[name].pause()
    patient.send("MGET", *KEYS)
    values = hurried.call("MGET", *KEYS)
    for name in members(tablet):
        cluster[name].resume()
    late = [value for value, key in zip(values, KEYS) if value != key]
    assert 0 < len(late) < len(KEYS) and all(
        isinstance(value, Error) and value.code == "TRYAGAIN" for value in late
    )
    assert patient.read() == KEYS


def test_bad_options_change_nothing(cluster):
    gateway = cluster.connect_gateway()
    for words in (
        ["read-deadline-ms", "nan"],
        ["read-deadline-ms", -1],
        ["read-deadline-ms", 1e9],
        ["ordered", "1"],
        ["colour", "red"],
        ["ordered"],
    ):
        assert gateway.call("GIMBAL", "OPTIONS", "split-multi", "yes", *words).code == "ERR"
    assert gateway.call("GIMBAL", "OPTIONS") == [
        "read-deadline-ms",
        None,
        "split-multi",
        "no",
        "ordered",
        "no",
    ]
    assert "--gateway-port" in cluster.connect("s1").call("GIMBAL", "OPTIONS", "ordered", "yes")


def test_busy_connections_that_began_on_one_thread_are_spread_and_stay_who_they_were(new_cluster):
    cluster = new_cluster(
        servers=3, disks=False, gateways=True, server_flags=["--gateway-threads", 2]
    )
    fill(cluster.connect_gateway("s2"))
    busy = [cluster.connect_gateway() for _ in range(8)][::2]
    ids = [client.call("HELLO", 3, "SETNAME", "busy")["id"] for client in busy]

    def commands_by_thread():
        return [
            metric(cluster, "s1", f'gimbal_gateway_commands_total{{.*thread="{i}"') for i in (0, 1)
        ]

    def both_threads_work():
        before = commands_by_thread()
        for client in busy * 10:
            assert client.call("MGET", *KEYS) == KEYS
        return all(now - then >= 10 for now, then in zip(commands_by_thread(), before))

    assert 0 in commands_by_thread()
    wait_until(both_threads_work, "both threads to have work")
    assert [(client.call("HELLO")["id"], client.call("CLIENT", "GETNAME")) for client in busy] == [
        (number, "busy") for number in ids
    ]
    assert "total_connections_received:8" in busy[0].call("INFO", "stats")
