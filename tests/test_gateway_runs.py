"""What a gateway makes of long pipelines, late keys and full servers."""

import itertools
import random
import socket
import struct
import time

import pytest

from harness import Error, key_in, members, pause_together, wait_until

# No server is replaced for being paused.
PATIENT = {"coordinator_flags": ["--grace-ms", 60_000], "disks": False}


def connect_to_proxy(cluster, *flags):
    proxy = cluster.connect(cluster.add_proxy(*flags).name)
    wait_until(lambda: proxy.call("SET", "k", 0) == "OK", "the proxy to connect")
    return proxy


def errors(replies):
    return [reply for reply in replies if isinstance(reply, Error)]


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(servers=3)


@pytest.fixture
def proxy(cluster):
    return connect_to_proxy(cluster, "--timeout-ms", 30_000)


def test_a_pipeline_of_writes_to_one_key_takes_few_round_trips(cluster, proxy):
    assert proxy.pipeline([("INCR", "k")] * 2000) == list(range(1, 2001))
    stats = [cluster.connect(server.name).call("INFO", "stats") for server in cluster.servers]
    assert sum(int(text.split("commands_processed:")[1].split()[0]) for text in stats) < 1000


def test_commands_on_one_slot_keep_their_order_and_their_own_replies(proxy):
    large = "v" * 200_000
    commands, expected = [], []
    for number in range(300):
        value = large if number % 100 == 50 else str(number)
        commands += [("SET", "{a}data", value), ("RENAME", "{a}data", "{a}ready"),
                     ("LLEN", "{a}ready"), ("MGET", "{a}data", "{a}ready")]
        expected += ["OK", "OK", "WRONGTYPE", [None, value]]
    replies = proxy.pipeline(commands)
    assert [getattr(reply, "code", reply) for reply in replies] == expected


def test_every_write_of_a_pipeline_shows_a_new_version(proxy):
    replies = proxy.pipeline([("SETV", "k", 1), ("INCR", "k"), ("GETV", "k"), ("INCR", "k")] * 50)
    versions = [reply if at % 4 == 0 else reply[1]
                for at, reply in enumerate(replies) if at % 2 == 0]
    assert versions == sorted(set(versions))


def test_a_long_pipeline_has_one_timeout(new_cluster):
    cluster = new_cluster(servers=3, **PATIENT)
    proxy = connect_to_proxy(cluster, "--timeout-ms", 500)
    pause_together(cluster.servers)

    def is_timely():
        began = time.monotonic()
        replies = proxy.pipeline([("GET", f"key{number}") for number in range(4000)])
        took = time.monotonic() - began
        assert {reply.code for reply in replies} == {"TRYAGAIN"}
        # Otherwise the next pipeline would be refused for this one's sake.
        time.sleep(0.6)
        return took < 1

    # A busy machine can make an answer late, but cannot make several timeouts look like one.
    wait_until(is_timely, "all answers within a second", timeout=20)


@pytest.mark.parametrize("late_keys, value", [(512, "v"), (3000, "v"), (1, "v" * 2000)],
                         ids=["512", "3000", "long-replies"])
def test_late_keys_of_an_mget_fail_no_sound_ones(new_cluster, late_keys, value):
    cluster = new_cluster(servers=6, **PATIENT)
    proxy = connect_to_proxy(cluster, "--timeout-ms", 8000)
    tablets = cluster.tablets(0, 16383)
    stalled, serving = next((one, other) for one in tablets for other in tablets
                            if not set(members(one)) & set(members(other)))
    late, sound = ([key_in(first + number % (last - first), number) for number in range(count)]
                   for (first, last), count in [(stalled["slots"], late_keys),
                                                (serving["slots"], 1000)])
    assert proxy.call("MSET", *(word for key in sound for word in (key, value))) == "OK"
    pause_together([cluster[name] for name in members(stalled)])
    values = proxy.call("MGET", *late, *sound)
    assert len(errors(values[:late_keys])) == late_keys
    assert values[late_keys:] == [value] * len(sound)


@pytest.mark.sanitized
@pytest.mark.parametrize("protocol", [2, 3])
def test_auctions_among_writes_see_just_what_came_before_them(proxy, protocol):
    """Few slots, so that most keys wait for something; and some values too large to keep."""
    draw, values, commands, expected = random.Random(protocol), {}, [], []
    keys = [f"{{{number % 150}}}{number}" for number in range(200)]
    proxy.call("HELLO", protocol)
    for number in range(2000):
        key, chosen = draw.choice(keys), draw.choices(keys, k=draw.choice([2, 40, 150]))
        command = draw.choice([("MGET", *chosen), ("GET", key), ("GET", key),
                               ("SET", key, str(number).ljust(draw.choice([1] * 50 + [9000])))])
        if command[0] == "SET":
            values[key] = command[2]
        commands.append(command)
        expected.append({"SET": "OK", "GET": values.get(key),
                         "MGET": [values.get(one) for one in chosen]}[command[0]])
    for first in range(0, len(commands), 20):
        assert proxy.pipeline(commands[first:first + 20]) == expected[first:first + 20]


@pytest.mark.sanitized
def test_an_mget_of_more_than_a_connection_may_hold_is_whole(proxy):
    keys = [f"k{number}" for number in range(40)]
    assert not errors(proxy.pipeline([("SET", key, key.ljust(2**20)) for key in keys]))
    values, deleted = proxy.pipeline([("MGET", *keys, "absent"), ("DEL", keys[-1])])
    assert [value and value.strip() for value in values] == [*keys, None] and deleted == 1


def test_a_full_cluster_takes_overwrites(new_cluster):
    cluster = new_cluster(servers=3, memory="32M", **PATIENT)
    client, keys = cluster.client(), [f"{{k}}{number}" for number in range(20_000)]
    assert not errors(client.pipeline([("SET", key, "old") for key in keys]))
    proxy = connect_to_proxy(cluster, "--timeout-ms", 30_000)
    for size in (100_000, 100):
        count = itertools.count()
        while client.call("SET", f"{{k}}ballast{size}.{next(count)}", "v" * size) == "OK":
            pass
    assert not errors(proxy.pipeline([("SET", key, "new") for key in keys]))
    assert proxy.call("SET", "{k}another", "v" * 100_000).code == "OOM"


@pytest.mark.sanitized
def test_results_may_come_after_their_client_has_gone(cluster, proxy):
    """Only a sanitizer sees it if the closed session's requests are then read."""
    def gauge(name):
        lines = cluster.request(f"127.0.0.1:{cluster['p1'].port + 1}", "GET", "/metrics")[1]
        return sum(float(line.split()[-1]) for line in lines.splitlines()
                   if line.startswith(f"gimbal_proxy_{name}"))

    leaver = cluster.connect("p1")
    assert leaver.call("PING") == "PONG"
    pause_together(cluster.servers)
    leaver.send("INCR", "k")
    wait_until(lambda: gauge("requests_in_flight") == 1, "the write to leave")
    # Without a reset it would look like a client that has closed only its sending half.
    leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    leaver.close()
    wait_until(lambda: gauge("connections") == 1, "the session to close")
    for server in cluster.servers:
        server.resume()
    wait_until(lambda: gauge("requests_in_flight") == 0, "the write's result")
    assert proxy.call("GET", "k") == "1"
