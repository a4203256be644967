"""A server that stops hands its gateway's clients over, and none of their requests fails."""

import contextlib
import signal
import socket
import subprocess

import pytest
import redis

from harness import repeating, wait_until

from .test_libraries import HERE, node_modules  # noqa: F401


@pytest.fixture
def cluster(new_cluster):
    cluster = new_cluster(servers=4, gateways=True, server_flags=["--gateway-threads", 2])
    for server in cluster.servers:
        cluster.connect_gateway(server.name).close()
    return cluster


def pool_of(ports):
    """As with a name that has several addresses: it dials the first that listens."""

    class Connection(redis.Connection):
        def _connect(self):
            for port in ports:
                with contextlib.suppress(ConnectionRefusedError):
                    return socket.create_connection(("127.0.0.1", port))

    return redis.ConnectionPool(connection_class=Connection)


def test_a_pool_dials_again_between_two_requests(cluster):
    ports = [cluster["s1"].gateway_port, cluster["s2"].gateway_port]
    clients, done = [redis.Redis(connection_pool=pool_of(ports)) for _ in range(3)], [0, 0, 0]

    def plain():
        assert clients[0].incr("plain") == done[0] + 1
        done[0] += 1

    def pipelined():
        pipeline = clients[1].pipeline(transaction=False)
        for i in range(20):
            pipeline.incr(f"pipelined:{i}")
        assert pipeline.execute() == [done[1] + 1] * 20
        done[1] += 1

    def watched():
        with clients[2].pipeline() as transaction:
            transaction.watch("watched")
            assert int(transaction.get("watched")) == done[2]
            transaction.multi()
            transaction.incr("watched").execute()
        done[2] += 1

    def wait_for_progress():
        before = list(done)
        wait_until(
            lambda: all(now > then + 10 for now, then in zip(done, before)),
            "more requests",
            timeout=20,
        )

    clients[2].set("watched", 0)
    with repeating(plain, pipelined, watched):
        wait_for_progress()
        assert cluster["s1"].kill(signal.SIGTERM) == 0
        wait_for_progress()


@pytest.mark.usefixtures("node_modules")
def test_node_redis_follows_a_whole_round_of_restarts_from_one_address(cluster):
    with subprocess.Popen(
        ["node", HERE / "counting.mjs", str(cluster["s1"].gateway_port)],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as client:
        try:
            assert client.stdout.readline() == "counting\n"
            for server in cluster.servers:
                cluster.admin("restart", server.name)
            count, errors = client.communicate("", timeout=60)
        finally:
            client.kill()
    assert (client.returncode, errors) == (0, "")
    assert sum(
        map(int, cluster.connect_gateway().call("MGET", *(f"count:{i}" for i in range(8))))
    ) == int(count)


def test_a_silent_connection_does_not_keep_a_server_from_stopping(cluster):
    silent, in_a_transaction = cluster.connect_gateway(), cluster.connect_gateway()
    assert in_a_transaction.call("MULTI") == "OK"
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    assert silent.socket.recv(1) == in_a_transaction.socket.recv(1) == b""
