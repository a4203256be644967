"""Teams share a cluster: each user keeps to its own keys, and scripts need a right."""

import os
import signal

import pytest

from harness import SLOTS, Error, SecureCluster, key_in, slot_of, wait_until

PASSWORD = "one-password-for-every-team"
USERS = f"""
a      read-write {PASSWORD} +@scripting ~a:* ~shared
b      read-write {PASSWORD} ~b:*
"""
OWN, FOREIGN = "a:{t}", "b:{t}"
GET_ARGUMENT = "return redis.call('get', ARGV[1])"


def code(reply):
    return reply.code if isinstance(reply, Error) else None


@pytest.fixture(params=["server", "proxy"])
def log_in(request, new_cluster):
    """Connects as a user, to the owner of the keys above or to a proxy."""
    cluster = new_cluster(servers=3, kind=SecureCluster)
    door = (
        cluster.add_proxy()
        if request.param == "proxy"
        else cluster[cluster.tablet(slot_of(OWN))["owner"]]
    )
    with cluster.secrets["users"].open("a") as users:
        users.write(USERS)
    os.kill(door.pid, signal.SIGHUP)
    wait_until(lambda: "reloaded" in door.log(), "the reload")

    def connect(user):
        connection = cluster.connect(door.name)
        assert (
            connection.call(
                "AUTH", user, cluster.secrets.values["password"] if user == "default" else PASSWORD
            )
            == "OK"
        )
        return connection

    assert connect("default").call("MSET", OWN, "ours", FOREIGN, "theirs") == "OK"
    return connect


def test_no_command_reaches_another_teams_keys(log_in):
    a = log_in("a")
    assert a.pipeline(
        [("GET", OWN), ("ONCE", 1, 1, 0, "APPEND", OWN, "!"), ("TRANSACT", "t", 0, 2, "GET", OWN)]
    ) == ["ours", 5, ["ours!"]]
    for line in [
        "GET {1}",
        "MGET {0} {1}",
        "MGET {0} b:elsewhere",
        "DEL {0} b:elsewhere",
        "MSET {0} 1 {1} 2",
        "RENAME {0} {1}",
        "COPY {1} {0}",
        "SUNIONSTORE {0} {1}",
        "ZUNIONSTORE {0} 1 {1}",
        "BITOP OR {0} {1}",
        "WATCH {1}",
        "STAMP {1}",
        "ONCE 1 2 0 DEL {1}",
        "TRANSACT {0} 0 2 DEL {1}",
        "TRANSACT {0} 1 {1} 1 2 GET {0}",
        "EVAL return 1 {1}",
        "SLOTDUMP {0} 0",
        "SLOTFLUSH {0} 0",
        "SLOTLOAD {0} REPLACE x",
        "FLUSHALL",
        "FLUSHDB",
        "SCRIPT FLUSH",
    ]:
        assert code(a.call(*line.format(OWN, FOREIGN).split())) == "NOPERM", line
    assert [code(reply) for reply in a.pipeline([("MULTI",), ("DEL", FOREIGN), ("EXEC",)])] == [
        None,
        "NOPERM",
        "EXECABORT",
    ]
    assert log_in("b").call("GET", FOREIGN) == "theirs" and a.call("GET", OWN) == "ours!"


def test_a_proxy_whose_own_login_has_patterns_refuses_a_flush(new_cluster):
    cluster = new_cluster(servers=3, kind=SecureCluster)
    password = cluster.secrets.values["password"]
    with cluster.secrets["users"].open("a") as users:
        users.write(f"\nads read-write {password} ~ads:*\n")
    for server in cluster.servers:
        os.kill(server.pid, signal.SIGHUP)
    wait_until(lambda: all("reloaded" in s.log() for s in cluster.servers), "the reload")
    owner = cluster.connect(cluster.tablet(slot_of(FOREIGN))["owner"])
    assert owner.pipeline([("AUTH", password), ("SET", FOREIGN, "theirs")]) == ["OK", "OK"]
    proxy = cluster.connect(cluster.add_proxy("--cluster-user", "ads", "--timeout-ms", 50_000).name)
    assert proxy.call("AUTH", password) == "OK"
    assert code(proxy.call("FLUSHALL")) == "NOPERM"
    assert owner.call("GET", FOREIGN) == "theirs"


def give_the_proxy_a_login(cluster, line_of):
    """Each server gets its own line for the user `app`. Returns a connection to such a proxy."""
    password, users = cluster.secrets.values["password"], cluster.secrets["users"]
    others = users.read_text()
    for server in cluster.servers:
        users.write_text(f"{others}\napp {line_of(server.name).format(password)}\n")
        os.kill(server.pid, signal.SIGHUP)
        wait_until(lambda: "reloaded" in server.log(), "the reload")
    proxy = cluster.connect(cluster.add_proxy("--cluster-user", "app", "--timeout-ms", 50_000).name)
    assert proxy.call("AUTH", password) == "OK"
    return proxy


@pytest.mark.parametrize("line", ["read-only {}", "read-write {} ~a:*"])
def test_a_flush_that_the_proxys_login_may_not_run_is_refused_as_such(new_cluster, line):
    cluster = new_cluster(servers=3, kind=SecureCluster)
    proxy = give_the_proxy_a_login(cluster, lambda _: line)
    assert code(proxy.call("FLUSHALL")) == "NOPERM"
    owner = cluster.connect(cluster.tablet(slot_of(OWN))["owner"])
    password = cluster.secrets.values["password"]
    assert owner.pipeline([("AUTH", password), ("SET", OWN, "ours")]) == ["OK", "OK"]
    assert code(proxy.call("FLUSHALL")) == "NOPERM"
    assert proxy.call("GET", OWN) == "ours"


def test_a_flush_fails_if_one_server_hides_keys_from_the_proxy(new_cluster):
    cluster = new_cluster(servers=3, kind=SecureCluster)
    first = cluster.tablet(0)["owner"]
    slot = next(s for s in range(512, SLOTS, 512) if cluster.tablet(s)["owner"] != first)
    strict = cluster.tablet(slot)["owner"]
    proxy = give_the_proxy_a_login(
        cluster, lambda name: "read-write {} ~a:*" if name == strict else "read-write {}"
    )
    owner, password = cluster.connect(strict), cluster.secrets.values["password"]
    assert owner.pipeline([("AUTH", password), ("SET", key_in(slot), "hidden")]) == ["OK", "OK"]
    assert code(proxy.call("FLUSHALL")) == "NOPERM"
    assert proxy.call("SET", key_in(0), "seen") == "OK"
    assert code(proxy.call("FLUSHALL")) == "UNCERTAIN"
    assert owner.call("GET", key_in(slot)) == "hidden"


def test_a_scan_lists_only_ones_own_keys(log_in):
    assert [sorted(log_in(user).scan()) for user in ("a", "b", "default")] == [
        [OWN],
        [FOREIGN],
        [OWN, FOREIGN],
    ]
    a = log_in("a")
    assert a.call("SCAN", 0, "MATCH", "none")[1] == []
    cursor = a.call("CLUSTERSCAN", 0, "SLOT", slot_of(OWN))[0]
    assert a.call("CLUSTERSCAN", cursor, "SLOT", slot_of(OWN))[1] == [OWN]


def test_a_script_keeps_to_its_users_keys(log_in):
    a, anyone = log_in("a"), log_in("default")
    sha = anyone.call("SCRIPT", "LOAD", GET_ARGUMENT)
    for request in [
        ("EVAL", GET_ARGUMENT),
        ("EVALSHA", sha),
        ("EVAL_RO", "#!keys *\n" + GET_ARGUMENT),
        ("ONCE", 1, 1, 0, "EVALSHA", sha),
    ]:
        assert code(a.call(*request, 1, OWN, FOREIGN)) == "NOPERM", request
        assert a.call(*request, 1, OWN, OWN) == "ours"
    assert (
        code(a.pipeline([("MULTI",), ("EVALSHA", sha, 1, OWN, FOREIGN), ("EXEC",)])[-1][0])
        == "NOPERM"
    )
    assert "not allowed" in a.call(
        "EVAL", "return redis.call('slotload', KEYS[1], 'replace', '')", 1, OWN
    )
    assert anyone.call("EVALSHA", sha, 1, OWN, FOREIGN) == "theirs"


def test_scripts_need_a_right_of_their_own(log_in):
    b = log_in("b")
    for request in [
        ("EVAL", "return 1", 0),
        ("EVAL_RO", "return 1", 1, FOREIGN),
        ("SCRIPT", "LOAD", "return 1"),
        ("ONCE", 1, 1, 0, "EVAL", "return 1", 1, FOREIGN),
        ("TRANSACT", FOREIGN, 0, 4, "EVAL", "return 1", 1, FOREIGN),
    ]:
        assert code(b.call(*request)) == "NOPERM", request


def test_a_flag_turns_scripts_off(new_cluster):
    cluster = new_cluster(servers=3, server_flags=["--no-scripts"])
    for door in cluster.tablet(slot_of("k"))["owner"], cluster.add_proxy("--no-scripts").name:
        for request in [
            ("EVAL", "return 1", 0),
            ("EVAL", "return 1", 1, "k"),
            ("SCRIPT", "LOAD", "return 1"),
        ]:
            assert "--no-scripts" in cluster.connect(door).call(*request)
