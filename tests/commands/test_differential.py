"""The same random requests go to Gimbal and to a real Redis, and must get the same replies."""

import pytest

from harness import Error, slot_of

from .random_collections import RandomCollections, comparable
from .random_commands import CLOCK_READERS, KEYS, RandomCommands

REQUESTS = 20_000
# Deadlines are an hour apart at least, so this cannot hide a wrong one.
CLOCK_TOLERANCE_SECONDS = 600


@pytest.fixture
def redis(new_redis):
    return new_redis()[1]


def typed(reply):
    """Tells apart what Python would call equal, such as an error and a string."""
    if isinstance(reply, dict):
        return {name: typed(value) for name, value in reply.items()}
    return [typed(element) for element in reply] if isinstance(reply, list) else (type(reply), reply)


def agree(request, ours, theirs):
    if request[0] in CLOCK_READERS and not isinstance(theirs, Error) and min(ours, theirs) >= 0:
        return abs(ours - theirs) <= CLOCK_TOLERANCE_SECONDS * CLOCK_READERS[request[0]]
    return typed(ours) == typed(theirs)


@pytest.mark.sanitized
@pytest.mark.parametrize("protocol, depth", [(2, 1), (3, 1), (2, 100), (3, 100)])
def test_replies_are_those_of_redis(new_cluster, redis, protocol, depth):
    cluster = new_cluster()
    gimbal = cluster.connect(cluster.tablet(slot_of(KEYS[0].decode()))["owner"])
    for connection in (gimbal, redis):
        connection.call("HELLO", protocol)

    requests = list(RandomCommands(seed=protocol * depth).requests(REQUESTS))
    for start in range(0, len(requests), depth):
        batch = requests[start:start + depth]
        for i, replies in enumerate(zip(gimbal.pipeline(batch), redis.pipeline(batch)), start):
            lately = "\n".join(map(str, requests[max(0, i - 12):i + 1]))
            assert agree(requests[i], *replies), f"(ours, theirs) = {replies} after\n{lately}"


@pytest.mark.sanitized
@pytest.mark.parametrize("protocol, names", [(2, 8), (3, 8), (2, 1000), (3, 1000)])
def test_collections_are_those_of_redis(new_cluster, redis, protocol, names):
    cluster = new_cluster(servers=3)
    gimbal = cluster.connect(cluster.tablet(slot_of("t"))["owner"])
    for connection in (gimbal, redis):
        connection.call("HELLO", protocol)

    generator = RandomCollections(seed=protocol * names, names=names)
    for _ in range(REQUESTS // 50 // (1 if names < 100 else 2)):
        batch = generator.requests(50)
        for request, ours, theirs in zip(batch, gimbal.pipeline(batch), redis.pipeline(batch)):
            assert typed(comparable(request, ours)) == typed(comparable(request, theirs)), request[:20]
        # A key that has come to hold another type would refuse its commands for ever.
        for connection in (gimbal, redis):
            connection.pipeline([("DEL", key) for key in generator.keys_of_the_wrong_type(connection)])


def test_scan_finds_what_redis_does(new_cluster, redis):
    cluster = new_cluster()
    keys = [f"{kind}:{i}" for kind in ("user", "u*er", "[u]") for i in range(200)]
    writes = [("HSET", key, "f", 1) if key.endswith("7") else ("SET", key, 1) for key in keys]
    cluster.client().pipeline(writes)
    redis.pipeline(writes)
    nodes = [cluster.connect(server.name) for server in cluster.servers]

    for options in ["", "MATCH user:1*", r"MATCH u\*er:?", "MATCH *[^1-8]", r"MATCH \[*5 COUNT 1",
                    "TYPE hash", "match u?er:[19][0-3] type STRING count 5000"]:
        found = [key for node in nodes for key in node.scan(*options.split())]
        assert found and sorted(found) == sorted(set(redis.scan(*options.split()))), options
    for bad in ["SCAN x", "SCAN 0 COUNT 0", "SCAN 0 COUNT x", "SCAN 0 MATCH", "FLUSHALL NOW"]:
        assert nodes[0].call(*bad.split()) == redis.call(*bad.split())


@pytest.mark.sanitized
@pytest.mark.parametrize("visitors", [0, 5, 900, 50_000])
def test_a_sketch_goes_to_redis_and_comes_back(new_cluster, redis, visitors):
    gimbal = new_cluster(servers=3).client()
    for store, prefix in (gimbal, "ours"), (redis, "theirs"):
        assert store.call("PFADD", "{t}own", *(f"{prefix}{i}" for i in range(visitors))) == 1
        store.pipeline([("PFADD", "{t}own", i) for i in range(visitors // 100)])
    for one, other in (gimbal, redis), (redis, gimbal):
        assert other.call("SET", "{t}copy", one.call("GET", "{t}own").encode("latin-1")) == "OK"
        assert other.call("PFCOUNT", "{t}copy") == one.call("PFCOUNT", "{t}own")
    together = [("PFMERGE", "{t}copy", "{t}own"), ("PFADD", "{t}copy", "last"), ("PFCOUNT", "{t}copy"),
                ("SET", "{t}bad", "text"), ("PFADD", "{t}bad", 1), ("HSET", "{t}hash", 1, 1), ("PFCOUNT", "{t}hash"),
                ("SET", "{t}bad", b"HYLL\1" + bytes(10) + b"\x80\x7f"), ("PFCOUNT", "{t}bad")]
    assert gimbal.pipeline(together) == redis.pipeline(together)


def test_routing_tips_are_those_of_redis(new_cluster, redis):
    names = ["get", "mget", "mset", "del", "unlink", "exists", "touch", "dbsize", "flushall"]
    ours, theirs = (store.call("COMMAND", "INFO", *names)
                    for store in (new_cluster(servers=3).connect("s1"), redis))
    assert [entry[7] for entry in ours] == [entry[7] for entry in theirs]
