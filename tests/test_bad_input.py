"""Bad input gets an error or a closed connection, in bounded memory, and costs others nothing."""

import contextlib
import random
import resource
import socket
import struct
import time

import pytest

from harness import Connection, encode, http, key_in, wait_until

KEY = key_in(0)
MIB = 2**20


@pytest.fixture
def server(new_cluster):
    """The owner of KEY. Afterwards it must still serve a client that connected before."""
    cluster = new_cluster(servers=3)
    owner = cluster[cluster.tablet(0)["owner"]]
    bystander = cluster.connect(owner.name)
    assert bystander.call("SET", key_in(0, "bystander"), "1") == "OK"
    yield owner
    assert bystander.call("INCR", key_in(0, "bystander")) == 2


def last_words(port, data):
    """Sends the data, and returns what came back before the server closed the connection."""
    received = b""
    with Connection(port) as connection, contextlib.suppress(ConnectionError):
        connection.socket.sendall(data)
        while more := connection.socket.recv(MIB):
            received += more
    return received


def test_malformed_requests_get_an_error_and_are_closed(server):
    for request in (b"*x\r\n", b"*1\r\n+GET\r\n", b"*1\r\n$-5\r\n", b"*99999999999\r\n",
                    b"*1\r\n$99999999999\r\n", b'GET "unclosed\r\n'):
        reply = last_words(server.port, b"PING\r\n" + request)
        assert reply.startswith(b"+PONG\r\n-ERR Protocol error"), request


def test_endless_requests_are_cut_off(server):
    for start, piece in [(b"", b"a"), (b"*", b"1"), (b"*1000\r\n", b"$%d\r\n%b\r\n" % (MIB, b"a" * MIB))]:
        with Connection(server.port) as connection, pytest.raises(ConnectionError):
            connection.socket.sendall(start)
            for _ in range(100):
                connection.socket.sendall(piece * max(1, MIB // len(piece)))


def test_the_largest_key_and_value_fit_and_larger_do_not(server):
    key, value = KEY.ljust(64 * 1024, "k"), "v" * MIB
    with Connection(server.port) as connection:
        assert connection.call("SET", key, value) == "OK"
        assert connection.call("SET", key + "k", "v").code == "ERR"
        assert connection.call("SET", key, value + "v").code == "ERR"
        assert connection.call("GET", key) == value


def test_a_client_that_never_reads_holds_little_and_loses_nothing(server):
    value, count = "v" * MIB, 500
    with Connection(server.port) as lazy, Connection(server.port) as other:
        assert lazy.call("SET", KEY, value) == "OK"
        before = server.resident_bytes()
        lazy.socket.sendall(encode("GET", KEY) * count)
        for _ in range(count):
            assert other.call("PING") == "PONG"
        assert server.resident_bytes() < before + 100 * MIB
        assert all(lazy.read() == value for _ in range(count))


@pytest.mark.sanitized
def test_a_huge_pipeline_may_be_sent_before_any_reply_is_read(server):
    words = [f"{number:01000}" for number in range(30_000)]
    with Connection(server.port) as connection:
        connection.socket.sendall(b"".join(encode("ECHO", word) for word in words))
        connection.socket.shutdown(socket.SHUT_WR)
        assert all(connection.read() == word for word in words)


def test_many_unfinished_requests_share_one_budget(server):
    unfinished = encode("MSET", *[KEY, "v" * MIB] * 7)[:-10]
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            with contextlib.suppress(ConnectionError):
                stack.enter_context(Connection(server.port)).socket.sendall(unfinished)
        wait_until(lambda: "client buffers are full" in server.log(), "a connection to be closed")


@pytest.mark.sanitized
def test_a_client_that_dies_mid_request_changes_nothing_and_leaks_nothing(server):
    before, request = server.descriptors(), encode("SET", KEY, "value")
    for length in range(len(request)):
        with Connection(server.port) as connection:
            connection.socket.sendall(encode("INCR", key_in(0, "n")) + request[:length])
            if length % 2:  # Ends with a reset.
                connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    with Connection(server.port) as connection:
        assert connection.call("GET", KEY) is None
    wait_until(lambda: server.descriptors() <= before + 2, "the connections to close")


def test_a_client_that_half_closes_gets_its_replies(server):
    with Connection(server.port) as connection:
        connection.socket.sendall(encode("INCR", KEY) * 2000)
        connection.socket.shutdown(socket.SHUT_WR)
        assert [connection.read() for _ in range(2000)] == list(range(1, 2001))
        pytest.raises(ConnectionError, connection.read)


@pytest.mark.sanitized
def test_garbage_on_a_peer_port_is_closed(server):
    for garbage in (bytes(100), b"\xff" * 100, struct.pack("<II", 60 * MIB, 0), random.Random(1).randbytes(MIB)):
        assert last_words(server.port + 1, garbage) == b""
    # It is the backup's address too, so text is answered as on a client's port.
    for text in (b"GET / HTTP/1.1\r\n\r\nQUIT\r\n", b"*x\r\n"):
        assert last_words(server.port + 1, text) == last_words(server.port, text) != b""


@pytest.mark.sanitized
def test_the_first_two_http_requests_may_overlap(new_cluster):
    coordinator = new_cluster(servers=0, init=False)["c1"]
    wait_until(lambda: "is active" in coordinator.log(), "the election")
    with socket.create_connection(("127.0.0.1", coordinator.port)) as first:
        # Its worker waits for the body while another serves the second. Any answer would order the two for TSan.
        first.sendall(b"POST /v1/move HTTP/1.1\r\nContent-Length: 2\r\n\r\n")
        time.sleep(0.5)
        assert last_words(coordinator.port, b"GET /healthz HTTP/1.1\r\n\r\n").startswith(b"HTTP/1.1 ")
    assert coordinator.running()


def test_idle_connections_are_cheap(server):
    count = 900
    with contextlib.ExitStack() as stack:
        before = server.resident_bytes()
        for _ in range(count):
            assert stack.enter_context(Connection(server.port)).call("PING") == "PONG"
        assert server.resident_bytes() - before < count * 32 * 1024


def test_running_out_of_descriptors_turns_new_clients_away(server):
    limit = server.descriptors() + 20
    resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (limit, limit))

    def accepts(stack):
        with contextlib.suppress(ConnectionError):
            return stack.enter_context(Connection(server.port)).call("PING") == "PONG"

    with contextlib.ExitStack() as stack:
        assert not all(accepts(stack) for _ in range(2 * limit))
    with contextlib.ExitStack() as stack:
        wait_until(lambda: accepts(stack), "descriptors to come back")
    wait_until(lambda: "out of file descriptors" in server.log(), "the warning")


def test_a_transaction_that_would_take_too_long_is_refused_whole(server):
    counter, members = key_in(0, "n"), 4000
    requests = [("MULTI",), ("INCR", counter), *[("SDIFF", KEY, KEY)] * 1000]
    with Connection(server.port) as client:
        assert client.call("SADD", KEY, *range(members)) == members
        assert {client.call(*request) for request in requests} == {"OK", "QUEUED"}
        assert "would take too long" in str(client.call("EXEC"))
        assert client.call("GET", counter) is None


def test_a_pipeline_of_slow_requests_does_not_get_its_server_taken_for_dead(new_cluster):
    cluster, members, count = new_cluster(servers=3), 4000, 1000
    client = cluster.connect(cluster.tablet(0)["owner"])
    assert client.call("SADD", KEY, *range(members)) == members
    client.socket.sendall(f"SDIFF {KEY} {KEY}\r\n".encode() * count)
    assert [client.read() for _ in range(count)] == [[]] * count
    assert [event for event in cluster.http("/v1/events")["events"] if "is down" in event["text"]] == []


@pytest.mark.parametrize("greeting", [encode("PING"), b""], ids=["clients", "strangers"])
def test_a_crowd_leaves_descriptors_for_peers_probes_and_files(new_cluster, greeting):
    cluster = new_cluster(servers=3)
    server, limit = cluster["s1"], 1000
    server.command = ["prlimit", f"--nofile={limit}", *server.command]
    server.restart()
    is_serving = lambda: http.get(cluster.http_port("s1"), "/servingz").status == 200
    wait_until(is_serving, "the server to return")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        # At this port a connection is a stranger until it has sent something.
        for _ in range(limit):
            with contextlib.suppress(ConnectionError):
                stack.enter_context(Connection(server.port + 1)).socket.sendall(greeting)
        wait_until(lambda: "file descriptors" in server.log(), "the crowd to be too large")
        assert "out of file descriptors" not in server.log()
        assert is_serving()


def test_strangers_that_read_no_answer_take_no_http_thread(new_cluster):
    port = new_cluster(servers=3)["c1"].port
    script = http.get(port, "/web/chart.min.js").text.encode()
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(socket.socket()) for _ in range(40)]
        for stranger in strangers:
            # As on Ethernet. With loopback's huge packets the kernel would buffer megabytes anyway.
            stranger.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            stranger.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            stranger.connect(("127.0.0.1", port))
            stranger.sendall(b"GET /web/chart.min.js HTTP/1.1\r\nHost: localhost\r\n\r\n")
        # They outnumber the threads, so a thread that waited for one would have had to give it up.
        for stranger in strangers:
            assert stranger.recv(1)
        for stranger in strangers:
            assert stack.enter_context(stranger.makefile("rb")).read().endswith(script)
