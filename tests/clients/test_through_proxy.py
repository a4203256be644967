"""Clients that know nothing of clusters see no error through the proxy, whatever happens behind it."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from redis import Redis
from redis.cluster import RedisCluster

from .test_libraries import KEYS, NodeLibrary, crash, node_modules  # noqa: F401


class RedisPy:
    def __init__(self, port):
        self._redis = Redis("127.0.0.1", port, decode_responses=True, single_connection_client=True)
        self.close = self._redis.close

    def count_up(self):
        pipeline = self._redis.pipeline(transaction=False)
        for key in KEYS:
            pipeline.incr(key)
        return pipeline.execute(), self._redis.mget(KEYS)


class Ioredis(NodeLibrary):
    def __init__(self, port):
        super().__init__("ioredis-plain", port, "primaries")

    def count_up(self):
        *counts, values = self.run([*(["incr", key] for key in KEYS), ["mget", KEYS]])
        return counts, values


class RedisCli:
    def __init__(self, port):
        self._process = subprocess.Popen(["redis-cli", "-p", str(port)], text=True, stdin=subprocess.PIPE,
                                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def count_up(self):
        print(*(f"INCR {key}" for key in KEYS), "MGET " + " ".join(KEYS), sep="\n", file=self._process.stdin, flush=True)
        counts = [int(self._process.stdout.readline()) for _ in KEYS]
        return counts, [self._process.stdout.readline().strip() for _ in KEYS]

    def close(self):
        self._process.kill()
        self._process.communicate()


@pytest.mark.parametrize("kind", [RedisPy, Ioredis, RedisCli])
def test_no_error_and_no_lost_or_repeated_write_through_a_move_a_drain_and_a_kill(request, cluster, kind):
    if kind is Ioredis:
        request.getfixturevalue("node_modules")
    client, rounds = kind(cluster.add_proxy().port), 0
    request.addfinalizer(client.close)

    def count_up():
        nonlocal rounds
        rounds += 1
        assert client.count_up() == ([rounds] * len(KEYS), [str(rounds)] * len(KEYS))

    def disturb():
        target = cluster.outsiders(cluster.tablet(0))[0]
        cluster.admin("move", "0-210", "--to", target, "--ownership-first")
        cluster.admin("drain", target)
        crash(cluster, cluster.tablet(0)["owner"])
        cluster.wait_settled()

    count_up()
    with ThreadPoolExecutor() as pool:
        done = pool.submit(disturb)
        while not done.done():
            count_up()
    done.result()
    count_up()
    # A client that had lost its connection would have made another without a word.
    assert Redis("127.0.0.1", cluster["p1"].port).info()["total_connections_received"] <= (3 if kind is RedisPy else 2)


def test_a_client_in_cluster_mode_can_use_it_too(cluster):
    proxy = cluster.add_proxy()
    client = RedisCluster("127.0.0.1", proxy.port, decode_responses=True)
    assert [(node.host, node.port) for node in client.get_nodes()] == [("127.0.0.1", proxy.port)]
    for key in KEYS:
        client.set(key, key)
    assert client.mget_nonatomic(KEYS) == KEYS
    assert sorted(client.scan_iter()) == sorted(KEYS)
