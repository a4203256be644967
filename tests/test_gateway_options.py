"""split-multi and ordered, which a gateway's client may ask for."""

import random

import pytest
import redis

from harness import Error, key_in, members, repeating


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(servers=6, disks=False, gateways=True)


def connect(cluster, *options, server="s1"):
    gateway = cluster.connect_gateway(server)
    assert gateway.call("GIMBAL", "OPTIONS", *options) == "OK"
    return gateway


def random_command(draw):
    def key(kind="s"):
        return key_in(draw.choice([0, 0, 1, 9000, 16383]), f"{kind}{draw.randrange(3)}")

    text = draw.choice(["1", "", "*2\r\n$1\r\n", "x" * 5000])
    return draw.choice(
        [
            ("SET", key(), text),
            ("GET", key()),
            ("INCR", key()),
            ("EXPIRE", key(), 1000),
            ("PING",),
            ("MSET", key(), text, key(), 2, key(), 3),
            ("MGET", key(), key("h"), key()),
            ("DEL", key(), key()),
            ("EXISTS", key(), key("h"), key()),
            ("HSET", key("h"), "field", text),
            ("HGETALL", key("h")),
            ("ZADD", key("z"), 1.5, text),
            ("ZRANGE", key("z"), 0, -1, "WITHSCORES"),
            ("GET", key("h")),
            ("EVAL", "return {1, {KEYS[1], false}, {}}", 1, key()),
        ]
    )


@pytest.mark.parametrize("protocol, ordered", [(2, "no"), (3, "no"), (3, "yes")])
def test_split_transactions_reply_as_one_redis_does(cluster, new_redis, protocol, ordered):
    gateway, peer = connect(cluster, "split-multi", "yes", "ordered", ordered), new_redis()[1]
    draw = random.Random(protocol)
    for connection in (gateway, peer):
        connection.call("HELLO", protocol)
    for _ in range(40):
        requests = []
        for _ in range(4):
            queued = [random_command(draw) for _ in range(draw.randrange(12))]
            requests += [("MULTI",), *queued, ("EXEC",), random_command(draw)]
        assert gateway.pipeline(requests) == peer.pipeline(requests)


def test_only_a_transaction_that_was_asked_to_be_split_is_and_never_one_with_a_watch(cluster):
    across = [("MULTI",), ("SET", "a", 1), ("SET", "b", 1), ("EXEC",)]
    assert cluster.connect_gateway().pipeline(across)[-1].code == "CROSSSLOT"
    gateway = connect(cluster, "split-multi", "yes")
    assert gateway.pipeline([("WATCH", "a"), *across])[-1].code == "CROSSSLOT"
    assert (
        gateway.pipeline([across[0], across[1], ("RENAME", "a", "b"), across[3]])[-1].code
        == "EXECABORT"
    )
    too_long = [("MULTI",), *(("SET", f"k{i}", 1) for i in range(22_000)), ("EXEC",)]
    assert "too large" in gateway.pipeline(too_long)[-1]
    assert gateway.call("DBSIZE") == 0
    assert gateway.pipeline([*too_long[:20_001], ("EXEC",)])[-1] == ["OK"] * 20_000


def test_a_users_option_lets_redis_pys_default_pipeline_span_slots(new_cluster, tmp_path):
    (tmp_path / "users").write_text("default read-write secret split-multi=yes\n")
    cluster = new_cluster(
        servers=3, disks=False, gateways=True, server_flags=["--users-file", tmp_path / "users"]
    )
    cluster.connect_gateway()
    pipeline = redis.Redis(port=cluster["s1"].gateway_port, password="secret").pipeline()
    assert pipeline.mset({"a": 1, "b": 2}).expire("a", 100).incr("b").execute() == [True, True, 3]


@pytest.mark.parametrize("ordered", ["no", "yes"])
def test_what_follows_a_refusal_on_another_slot_runs_only_without_order(cluster, ordered):
    tablets = cluster.status()["tablets"]
    stuck = tablets[0]
    sound = next(tablet for tablet in tablets if stuck["owner"] not in members(tablet))
    first, second = key_in(stuck["slots"][0]), key_in(sound["slots"][0])
    plain, split = (
        connect(cluster, "split-multi", "yes", "ordered", ordered, server=sound["owner"])
        for _ in "ab"
    )
    cluster["c1"].pause()
    cluster[stuck["owner"]].kill()
    for request in [("SET", first, 1), ("SET", f"{second}plain", 1)]:
        plain.send(*request)
    in_multi = split.pipeline(
        [("MULTI",), ("SET", first, 1), ("SET", f"{second}split", 1), ("EXEC",)]
    )[-1]
    for replies in ([plain.read(), plain.read()], in_multi):
        assert isinstance(replies[0], Error)
        assert replies[1].code == "TRYAGAIN" if ordered == "yes" else replies[1] == "OK"
    values = cluster.connect_gateway(sound["owner"]).call(
        "MGET", f"{second}plain", f"{second}split"
    )
    assert values == ([None, None] if ordered == "yes" else ["1", "1"])


def test_with_order_a_flag_is_never_seen_before_the_data_that_it_announces(cluster):
    writer, reader = connect(cluster, "ordered", "yes"), connect(
        cluster, "ordered", "yes", server="s2"
    )
    data = [key_in(slot) for slot in range(100, 16384, 2000)]

    def read():
        for flag, values in zip(
            *[iter(reader.pipeline([("GET", "flag"), ("MGET", *data)] * 5))] * 2
        ):
            assert all(int(value) >= int(flag) for value in values)

    def announcement(number):
        return [
            ("MSET", *(word for key in data[1:] for word in (key, number))),
            ("SET", data[0], number),
            ("SET", "flag", number),
        ]

    writer.pipeline(announcement(0))
    with repeating(read):
        for batch in range(0, 600, 20):
            requests = [
                request for number in range(batch, batch + 20) for request in announcement(number)
            ]
            assert set(writer.pipeline(requests)) == {"OK"}
