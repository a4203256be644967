"""Clients that know their zone read there."""

import collections
import re

import pytest

from harness import wait_until

from .test_libraries import NodeLibrary, node_modules  # noqa: F401

ZONES = {"s1": "a", "s2": "b", "s3": "c"}
KEYS = [f"k{i}" for i in range(300)]


@pytest.fixture
def cluster(new_cluster):
    cluster = new_cluster(servers=0, threads=2, disks=False, init=False)
    for zone in ZONES.values():
        cluster.add_server("--zone", zone)
    cluster.init()
    cluster.client().pipeline([("SET", key, key) for key in KEYS])
    return cluster


def hits(cluster):
    counts = collections.Counter()
    for server in ZONES:
        with cluster.connect(server) as connection:
            info = connection.call("INFO")
        zone = re.search(r"availability_zone:(\w+)", info)[1]
        counts[zone] = int(re.search(r"keyspace_hits:(\d+)", info)[1])
    return counts


def served(cluster, read):
    before = hits(cluster)
    assert [read(key) for key in KEYS] == KEYS
    return hits(cluster) - before


def test_the_proxy_reads_in_its_zone_while_that_answers(cluster):
    proxy = cluster.connect(cluster.add_proxy("--zone", "b").name)
    # On a busy machine the server there is sometimes slow, and is then rightly avoided.
    wait_until(lambda: served(cluster, lambda key: proxy.call("GET", key))["b"] == len(KEYS),
               "reads in zone b")
    cluster["s2"].kill()
    assert proxy.call("MGET", *KEYS) == KEYS


@pytest.mark.usefixtures("node_modules")
def test_glide_reads_in_its_zone(cluster):
    assert cluster.connect("s2").call("HELLO", 2)[-2:] == ["availability_zone", "b"]
    glide = NodeLibrary("valkey-glide", cluster["s1"].port, "zone=b")
    try:
        assert served(cluster, lambda key: glide.run([["get", key]])[0]) == {"b": len(KEYS)}
    finally:
        glide.close()
