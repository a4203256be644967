"""Classes of work, users' limits, and input that a server leaves unread."""

import re
import socket
import subprocess

import pytest

from harness import GIMBAL, Error, encode, key_in
from harness.http import get

USERS = """default read-write secret +@scripting
nightly read-write secret batch
metered read-write secret max-rate=1
loader read-write secret max-rate=1000
cheap read-write secret max-cost-ms=1 +@scripting
"""


@pytest.fixture
def shared(new_cluster, tmp_path):
    (tmp_path / "users").write_text(USERS)
    return new_cluster(servers=3, threads=2, disks=False,
                       server_flags=["--users-file", tmp_path / "users"])


def log_in(cluster, user):
    connection = cluster.connect(cluster.tablet(0)["owner"])
    assert connection.call("AUTH", user, "secret") == "OK"
    return connection


def total(cluster, pattern):
    pages = "".join(get(cluster.http_port(server.name), "/metrics").text
                    for server in cluster.servers)
    return sum(float(line.split()[-1]) for line in pages.splitlines() if re.match(pattern, line))


def requests_of(cluster, work):
    return total(cluster, f'gimbal_class_requests_total.*class="{work}"')


@pytest.mark.parametrize("user, greeting, work", [
    ("default", ["PING"], "pipelined"), ("nightly", ["PING"], "batch"),
    ("default", ["CLIENT", "CAPA", "BATCH"], "batch")])
def test_a_job_gets_every_reply_in_order_though_it_hangs_up(shared, user, greeting, work):
    job = log_in(shared, user)
    job.call(*greeting)
    job.socket.sendall(encode("INCR", key_in(0)) * 1500)
    job.socket.shutdown(socket.SHUT_WR)
    assert [job.read() for _ in range(1500)] == list(range(1, 1501))
    assert requests_of(shared, work) > 0
    assert requests_of(shared, "pipelined" if work == "batch" else "batch") == 0


def test_a_crowd_that_is_shed_gets_every_reply_in_order(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    crowd = [cluster.connect("s1") for _ in range(800)]
    script = crowd[0].call("SCRIPT", "LOAD", "for i = 1, 5000 do end return ARGV[1]")
    for one in crowd:
        one.pipeline([("GET", "this ends its greeting")])
    # It wakes to find them all waiting, and each takes a whole turn: far longer than a queue must
    # stand to be an overload. Without a coordinator, nobody can replace it meanwhile.
    requests = b"".join(encode("EVALSHA", script, 0, i) for i in range(40))
    cluster["c1"].kill()
    cluster["s1"].pause()
    for one in crowd:
        one.socket.sendall(requests)
    cluster["s1"].resume()
    for one in crowd:
        assert [int(one.read()) for _ in range(40)] == list(range(40))
    assert total(cluster, "gimbal_requests_shed_total") > 0
    assert total(cluster, "gimbal_overloaded_seconds_total") > 0
    assert all(one.call("PING") == "PONG" for one in crowd)


@pytest.mark.parametrize("client", ["stock", "gimbal"])
def test_the_library_can_mark_its_connections_as_batch(new_cluster, client):
    cluster = new_cluster(servers=3, disks=False)
    subprocess.run([GIMBAL, "bench", "--servers", cluster["s1"].address, "--client", client,
                    "--yield", "--load", "--keys", "5000", "--duration", "0"], check=True)
    assert requests_of(cluster, "batch") >= 5000


def test_a_users_rate_holds_on_all_threads_but_not_for_the_map_or_the_clock(shared):
    key, other = key_in(0), log_in(shared, "default")
    first, *others = (log_in(shared, "metered") for _ in range(4))
    # This uses up the next 1,000 seconds.
    assert first.pipeline([("MULTI",), *[("INCR", key)] * 1000, ("EXEC",)])[-1][-1] == 1000
    for connection in others:
        for request in (("GET", key), ("INCR", key)):
            assert re.match("TRYAGAIN 50 .*max-rate", str(connection.pipeline([request])[0]))
        for request in (("GIMBAL", "CLOCK"), ("GIMBAL", "DEADLINE"), ("GIMBAL", "MAP"),
                        ("CLUSTER", "SLOTS")):
            assert not isinstance(connection.call(*request), Error)
    assert other.call("GET", key) == "1000"
    assert first.pipeline([("AUTH", "secret"), ("INCR", key)]) == ["OK", 1001]


def test_a_pipeline_over_its_users_rate_is_applied_up_to_its_first_refusal(shared):
    key, count = key_in(0), 20_000
    replies = log_in(shared, "loader").pipeline([("RPUSH", key, i) for i in range(count)])
    applied = sum(not isinstance(reply, Error) for reply in replies)
    assert applied >= 1000
    assert log_in(shared, "default").call("LRANGE", key, 0, -1) == [str(i) for i in range(applied)]


def test_a_request_that_costs_more_than_its_user_may_spend_changes_nothing(shared):
    cheap, other = log_in(shared, "cheap"), log_in(shared, "default")

    def mset(count):
        return ("MSET", *(word for i in range(count) for word in (key_in(0, str(i)), count)))

    assert cheap.call(*mset(1000)) == "OK"
    script = "for i = 1, 2000000 do end"
    for request in (mset(5000), ("EVAL", script, 0), ("EVAL", script, 1, key_in(0))):
        assert "max-cost-ms" in str(cheap.pipeline([request])[0])
    assert cheap.call("GET", key_in(0, "0")) == "1000"
    assert other.call(*mset(5000)) == "OK"


@pytest.mark.parametrize("role, word, complaint", [
    ("server", "max-rate=0", "needs a max-rate from 1"),
    ("server", "max-rate=5K", "needs a max-rate from 1"),
    ("server", "max-cost-ms=31", "needs a max-cost-ms from 1 to 30"),
    ("proxy", "read-deadline-ms=soon", "read-deadline-ms must be from")])
def test_a_limit_that_would_not_hold_is_refused(tmp_path, role, word, complaint):
    (tmp_path / "users").write_text(f"default read-write secret {word}\n")
    result = subprocess.run([GIMBAL, role, "--users-file", tmp_path / "users"],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and complaint in result.stderr
