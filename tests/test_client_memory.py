"""Whatever clients make a server allocate counts against a limit, and those who hold it are closed."""

import concurrent.futures
import contextlib
import itertools
import re
import socket
import time
from pathlib import Path

import pytest

from harness import Connection, Error, encode, http, key_in, wait_until
from harness.secure import SecureCluster

MIB = 2**20
KEY = key_in(0)
LARGE = "v" * MIB

# Each is sent on so many connections, which then stay open and read nothing.
ATTACKS = {
    "unfinished requests": (40, encode("MSET", *[KEY, LARGE] * 7)[:-10]),
    "small unfinished requests": (800, encode("ECHO", "v" * 200_000)[:-10]),
    "a byte after a large request": (40, encode("NOSUCH", *[LARGE] * 7) + b"*"),
    "many arguments": (200, encode("NOSUCH", *[""] * 65_000)),
    "open transactions": (40, encode("MULTI") + encode("SET", KEY, LARGE) * 7),
    "watched keys": (60, encode("WATCH", *[KEY] * 50_000) * 2),
    "unread replies": (200, encode("GET", KEY) * 20),
    "unread large replies": (40, encode("MGET", *[KEY] * 7) * 2),
    "replies larger than the limit": (10, encode("MGET", *[KEY] * 60)),
    "unread pipelines": (10, encode("GET", KEY) * 20 + encode("ECHO", LARGE) * 25),
    "unread multiplexed replies": (40, encode("GIMBAL", "MULTIPLEX") + encode("MGET", *[KEY] * 7) * 100),
    "unread replies to multiplexed writes": (
        10, encode("GIMBAL", "MULTIPLEX") + encode("TRANSACT", KEY, 0, 4, "MGET", *[KEY] * 3, 2, "GETEX", KEY) * 100),
}


def metric(cluster, server, name):
    text = http.get(cluster.http_port(server.name), "/metrics").text
    return sum(map(float, re.findall(rf"^gimbal_{name}{{.*}} (\S+)$", text, re.MULTILINE)))


def peak_resident_bytes(server):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{server.pid}/status").read_text())[1]) * 1024


def attack(stack, port, connections, data):
    for _ in range(connections):
        with contextlib.suppress(ConnectionError):
            stack.enter_context(Connection(port)).socket.sendall(data)


def test_a_full_server_stays_within_its_memory_and_serves_the_innocent(new_cluster):
    budget = 1024 * MIB
    cluster = new_cluster(servers=3, memory=budget, disks=False)
    server = cluster[cluster.tablet(0)["owner"]]
    innocent = cluster.connect(server.name)
    assert innocent.call("SET", KEY, LARGE) == "OK"
    for number in itertools.count():
        if isinstance(innocent.call("SET", key_in(0, number), LARGE), Error):
            break
    assert server.resident_bytes() > 0.95 * budget

    for name, (connections, data) in ATTACKS.items():
        with contextlib.ExitStack() as stack:
            attack(stack, server.port, connections, data)
            assert innocent.call("GET", KEY) == LARGE, name
            assert innocent.pipeline([("MULTI",), ("ECHO", LARGE), ("EXEC",)])[-1] == [LARGE], name
            print(f"{name}: {peak_resident_bytes(server) / budget:.3f} times --memory")
            assert peak_resident_bytes(server) <= 1.1 * budget, name
        wait_until(lambda: metric(cluster, server, "client_buffer_bytes") < MIB, "the buffers to be given back")
    assert metric(cluster, server, "clients_evicted_total") > 0


@pytest.mark.parametrize("through", ["server", "proxy"])
def test_a_pipeline_that_is_sent_whole_is_answered_if_it_fits_and_closed_if_not(new_cluster, through):
    cluster = new_cluster(servers=3, memory="512M", disks=False)
    client = cluster.connect(cluster.add_proxy().name if through == "proxy" else "s1")
    word = "v" * 100_000
    assert client.pipeline([("ECHO", word)] * 800) == [word] * 800
    with pytest.raises(ConnectionError):
        for _ in range(10_000):
            client.send("ECHO", word)


@pytest.mark.parametrize("through", ["server", "proxy"])
def test_a_client_that_reads_more_slowly_than_it_sends_is_slowed_and_not_closed(new_cluster, through):
    cluster = new_cluster(servers=3, memory="512M", disks=False)
    client = cluster.connect(cluster.add_proxy().name if through == "proxy" else "s1")
    word = "v" * 100_000
    request, count = encode("ECHO", word), 10_000
    with concurrent.futures.ThreadPoolExecutor(1) as sender:
        sent = sender.submit(lambda: [client.socket.sendall(request) for _ in range(count)])
        for _ in range(count):
            assert client.read() == word
            time.sleep(0.0005)
        sent.result()


def test_an_idle_connection_does_not_keep_the_buffer_of_a_large_request(new_cluster):
    cluster = new_cluster(servers=3)
    server, clients = cluster["s1"], [cluster.connect("s1") for _ in range(30)]
    before = server.resident_bytes()
    for client in clients:
        client.socket.sendall(encode("NOSUCH", *[LARGE] * 7) + b"*")
        assert client.read().code == "ERR"
    wait_until(lambda: server.resident_bytes() < before + 50 * MIB, "the buffers to be given back")
    for client in clients:
        client.socket.sendall(encode("PING")[1:])
        assert client.read() == "PONG"


@pytest.mark.parametrize("offset", [0, 3], ids=["client port", "bulk port"])
def test_unfinished_tls_handshakes_hold_little_and_keep_no_user_out(new_cluster, offset):
    cluster = new_cluster(servers=3, memory="64M", kind=SecureCluster)
    server = cluster["s1"]
    before = server.resident_bytes()
    # A record with the first bytes of a ClientHello of 128 KiB, which OpenSSL allocates at once.
    hello = bytes.fromhex("1603010008" "01020000" "03030000")
    with contextlib.ExitStack() as stack:
        for _ in range(900):
            address = ("127.0.0.1", server.port + offset)
            stack.enter_context(socket.create_connection(address)).sendall(hello)
        for _ in range(3):  # By then the server has read the others.
            cluster.dial(address[1])
        assert cluster.connect("s1").call("PING").code == "NOAUTH"
        assert peak_resident_bytes(server) < before + 80 * MIB
