"""One connection reaches every shard of a server."""

import itertools
import json
import re
import subprocess
import time

import pytest

from harness import GIMBAL, Connection, encode, key_in, wait_until
from harness.cluster import members
from harness.http import get


def multiplexed(port):
    connection = Connection(port)
    assert connection.pipeline([("READONLY",), ("GIMBAL", "MULTIPLEX")]) == ["OK", "OK"]
    return connection


def ask(connection, commands):
    """Returns the replies in the order of the commands."""
    connection.socket.sendall(b"".join(encode(*words) for words in commands))
    numbered = {connection.read(): connection.read() for _ in commands}
    return [numbered[number] for number in sorted(numbered)]


@pytest.mark.sanitized
def test_any_port_serves_all_that_its_server_holds_and_redirects_the_rest(cluster):
    tablets = cluster.status()["tablets"]
    keys = [key_in(tablet["slots"][0]) for tablet in tablets]
    cluster.client().pipeline([("SET", key, "old") for key in keys])
    for port, value in [(cluster["s1"].port, "first"), (cluster["s1"].port + 1, "second")]:
        with multiplexed(port) as connection:
            writes = ask(connection, [("SET", key, value) for key in keys])
            reads = ask(connection, [("GET", key) for key in keys])
        for tablet, write, read in zip(tablets, writes, reads):
            if tablet["owner"] == "s1":
                assert (write, read) == ("OK", value)
            else:
                assert write.code == "MOVED"
                assert read == "old" if "s1" in members(tablet) else read.code == "MOVED"


def test_a_shard_whose_thread_stands_still_holds_up_only_its_own_writes(new_cluster):
    cluster = new_cluster(servers=3, threads=2)
    client, server = cluster.client(), cluster["s1"]
    owned = {members[0][1]: key_in(first)
             for first, _, _, members, *_ in cluster.connect("s1").call("GIMBAL", "MAP")[1]}
    # A port for peers leads to its own thread.
    with multiplexed(server.port + cluster.threads) as connection:
        with server.thread_stopped("shard-1"):
            connection.send("SET", owned[server.port + 1], "v")
            connection.send("PING")
            assert (connection.read(), connection.read()) == (1, "PONG")
        assert connection.read() == 0
        reply = connection.read()
    # The other servers may have taken its silence for a failure.
    assert reply != "OK" or client.call("GET", owned[server.port + 1]) == "v"


@pytest.mark.sanitized
@pytest.mark.parametrize("client", ["gimbal", "stock"])
@pytest.mark.cpus(4)
def test_reads_from_other_threads_are_right_through_writes_and_moves(new_cluster, tmp_path, client):
    cluster = new_cluster(servers=4, threads=3)
    tablet = cluster.tablet(0)
    moves = [word for server in (cluster.outsiders(tablet)[0], tablet["owner"])
             for word in ("--event", f"{GIMBAL} move 0-3000 --to {server} --ownership-first --at {cluster.at}")]
    summary = tmp_path / "summary.json"
    subprocess.run([GIMBAL, "bench", "--servers", cluster["s1"].address, "--client", client, "--load", "--keys", "20000",
                    "--auction", "40", "--zipf", "0.9", "--transient", "0.2", "--deletes", "0.2", "--expiring", "0.3",
                    "--ttl", "0.2", "--concurrency", "12", "--maps", "6", "--connections", "6", "--threads", "2",
                    "--warmup", "0", "--before", "0.5", "--after", "0.2", "--no-control", *moves, "--summary", summary],
                   check=True, timeout=120)
    result = json.loads(summary.read_text())
    assert result["wrong_answers"] == 0
    assert result["phases"]["during"]["all"]["count"] > 0
    assert [phase["all"]["failed"] for phase in result["phases"].values()] == [0, 0, 0]


def test_a_write_is_run_though_its_client_hangs_up_without_reading(new_cluster):
    """The stopped thread stands for one that is a moment late."""
    cluster = new_cluster(servers=3, threads=2, coordinator_flags=["--grace-ms", 3000])
    server, tablets = cluster["s1"], cluster.connect("s1").call("GIMBAL", "MAP")[1]
    key = next(key_in(first) for first, _, _, copies, *_ in tablets
               if copies[0][1] == server.port + 1)
    assert cluster.client().call("SET", key, "old") == "OK"
    hasty = cluster.connect("s1", cluster.threads)
    assert hasty.call("PING") == "PONG"
    with server.thread_stopped("shard-1"):
        hasty.socket.sendall(encode("PING") + encode("SET", key, "new"))
        hasty.close()
        time.sleep(0.03)
    wait_until(lambda: cluster.client().call("GET", key) == "new", "the write", timeout=5)


def test_busy_connections_move_to_an_idle_thread_and_keep_their_numbers(new_cluster):
    cluster = new_cluster(servers=3, threads=2, disks=False)
    owner = cluster.tablet(0)["owner"]
    busy = [cluster.connect(owner) for _ in range(8)][::2]
    assert {connection.call("GIMBAL", "MULTIPLEX") for connection in busy} == {"OK"}
    rounds = itertools.count()

    def misses_by_thread():
        text = get(cluster.http_port(owner), "/metrics").text
        return list(map(int, re.findall(r"^gimbal_keyspace_misses_total\S* (\d+)$", text, re.M)))

    def both_threads_work():
        before, done = misses_by_thread(), next(rounds)
        for i, connection in enumerate(busy):
            reads = encode("GET", key_in(1, "absent")) * 999
            connection.socket.sendall(reads + encode("INCR", key_in(0, i)))
            replies = dict((connection.read(), connection.read()) for _ in range(1000))
            numbers = range(1000 * done, 1000 * done + 999)
            assert replies == {**dict.fromkeys(numbers), numbers.stop: done + 1}
        return all(now - then >= 900 for now, then in zip(misses_by_thread(), before))

    assert not both_threads_work()
    wait_until(both_threads_work, "both threads to have work")


def test_a_writes_reply_waits_for_the_gap_that_a_gateway_names(new_cluster):
    cluster = new_cluster(servers=3)
    key = next(key_in(each["slots"][0]) for each in cluster.status()["tablets"]
               if each["owner"] == "s1")
    with multiplexed(cluster["s1"].port) as connection:
        refused, taken = ask(connection, [("GIMBAL", "GAP", 51), ("GIMBAL", "GAP", 48)])
        assert (refused.code, taken) == ("ERR", "OK")
        began = time.monotonic()
        assert ask(connection, [("SET", key, "v")]) == ["OK"]
        assert time.monotonic() - began >= 0.04
        assert ask(connection, [("GET", key)]) == ["v"]
