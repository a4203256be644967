"""Users, their limits and TLS hold at a gateway as at a server."""

import hmac
import re
import signal
import socket
from contextlib import suppress

import pytest

from harness import Error, SecureCluster, encode, key_in, wait_until
from harness.http import get

USERS = """default read-write pw-default +@scripting
reader read-only pw-reader
ads read-write pw-ads +@scripting ~ads:*
nightly read-write pw-nightly batch
metered read-write pw-metered max-rate=1
cheap read-write pw-cheap max-cost-ms=1 +@scripting
bidder read-only pw-bidder read-deadline-ms=8 ordered=yes
"""
SECRET = "a-secret-for-this-test"
KEYS = [f"user:{i}" for i in range(50)]


def start(new_cluster, folder, has_secret=True):
    (folder / "users").write_text(USERS)
    (folder / "secret").write_text(SECRET)
    secret = ["--secret-file", folder / "secret"] if has_secret else []
    return new_cluster(
        servers=4,
        disks=False,
        gateways=True,
        coordinator_flags=secret,
        server_flags=["--users-file", folder / "users", *secret],
    )


def log_in(connection, user):
    assert connection.call("AUTH", user, f"pw-{user}") == "OK"
    return connection


def batch_requests(cluster):
    pages = "".join(
        get(cluster.http_port(server.name), "/metrics").text for server in cluster.servers
    )
    return sum(
        map(
            float,
            re.findall(
                r'^gimbal_class_requests_total.*class="batch".* (\S+)$', pages, re.MULTILINE
            ),
        )
    )


@pytest.mark.parametrize("entry", ["gateway", "gateway without a secret", "proxy"])
def test_every_guard_holds(new_cluster, tmp_path, entry):
    cluster = start(new_cluster, tmp_path, has_secret=entry != "gateway without a secret")
    if entry == "proxy":
        (tmp_path / "password").write_text("pw-default")
        cluster.add_proxy(
            "--users-file", tmp_path / "users", "--cluster-password-file", tmp_path / "password"
        )
    connect = (lambda: cluster.connect("p1")) if entry == "proxy" else cluster.connect_gateway

    stranger = connect()
    assert stranger.call("MGET", *KEYS).code == "NOAUTH"
    assert stranger.call("GIMBAL", "PROVE", "0").code == "ERR"
    assert stranger.call("GET", "k").code == "NOAUTH"
    owner = log_in(connect(), "default")
    assert (
        owner.call("MSET", *(word for key in KEYS for word in (key, key)), "ads:1", "mine") == "OK"
    )

    reader = log_in(connect(), "reader")
    assert reader.call("MGET", *KEYS) == KEYS
    for request in (("DEL", *KEYS), ("FLUSHALL",), ("EVAL", "return 1", 1, "k")):
        assert reader.call(*request).code == "NOPERM"

    ads = log_in(connect(), "ads")
    assert ads.call("MGET", "ads:1", "ads:2") == ["mine", None]
    assert ads.call("MGET", "ads:1", KEYS[0]).code == "NOPERM"
    assert isinstance(
        ads.call("EVAL", "return redis.call('set', '{ads:1}other', 1)", 1, "ads:1"), Error
    )
    assert ads.scan() == ["ads:1"]

    metered = log_in(connect(), "metered")
    replies = metered.pipeline([("INCR", "count")] * 50)
    ran = sum(isinstance(reply, int) for reply in replies)
    assert (
        0 < ran < 50
        and all("TRYAGAIN" in reply for reply in replies[ran:])
        and "max-rate" in replies[ran]
    )
    assert owner.call("GET", "count") == str(ran)

    cheap = log_in(connect(), "cheap")
    costly = ("EVAL", "for i = 1, 2000000 do end return redis.call('incr', KEYS[1])", 1, "costly")
    assert "max-cost-ms" in cheap.call(*costly)
    # Each runs on the terms of the user who sent it.
    assert cheap.pipeline([costly, ("AUTH", "pw-default"), costly])[1:] == ["OK", 1]

    assert batch_requests(cluster) == 0
    assert log_in(connect(), "nightly").call("MGET", *KEYS) == KEYS
    assert batch_requests(cluster) > 0

    bidder = log_in(connect(), "bidder")
    assert bidder.call("GIMBAL", "OPTIONS") == [
        "read-deadline-ms",
        "8",
        "split-multi",
        "no",
        "ordered",
        "yes",
    ]


def test_a_gateway_with_no_users_opens_no_door_to_servers_that_have_some(new_cluster, tmp_path):
    cluster = start(new_cluster, tmp_path)
    assert log_in(cluster.connect_gateway(), "default").call("SET", "k", "private") == "OK"
    careless = cluster.add_server("--secret-file", tmp_path / "secret")
    gateway = cluster.connect_gateway(careless.name)
    assert isinstance(gateway.call("GET", "k"), Error)


def test_a_server_signs_only_for_its_own_address_and_admits_only_the_right_signature(
    new_cluster, tmp_path
):
    cluster = start(new_cluster, tmp_path)
    port, nonce = cluster["s1"].port, "ab" * 16

    def sign(role, servers_nonce):
        text = "\n".join([role, "127.0.0.1", str(port), nonce, servers_nonce])
        return hmac.new(SECRET.encode(), text.encode(), "sha256").hexdigest()

    def challenge():
        connection = cluster.connect("s1")
        return connection, *connection.call("GIMBAL", "CHALLENGE", "127.0.0.1", port, nonce).split()

    assert cluster.connect("s2").call("GIMBAL", "CHALLENGE", "127.0.0.1", port, nonce).code == "ERR"
    assert cluster.connect("s1").call("GIMBAL", "PROVE", "").code == "WRONGPASS"
    first, first_nonce, signature = challenge()
    assert signature == sign("gimbal gateway's server", first_nonce)
    assert first.call("DBSIZE").code == "NOAUTH"
    assert first.pipeline(
        [("GIMBAL", "PROVE", sign("gimbal gateway", first_nonce)), ("DBSIZE",)]
    ) == ["OK", 0]
    assert (
        challenge()[0].call("GIMBAL", "PROVE", sign("gimbal gateway", first_nonce)).code
        == "WRONGPASS"
    )
    echo, _, signature = challenge()
    assert echo.call("GIMBAL", "PROVE", signature).code == "WRONGPASS"


def test_whoever_has_a_dead_servers_address_gets_no_password_and_no_request(new_cluster, tmp_path):
    cluster = start(new_cluster, tmp_path)
    gateway = log_in(cluster.connect_gateway("s1"), "default")
    key = key_in(next(t["slots"][0] for t in cluster.status()["tablets"] if t["owner"] == "s2"))
    assert gateway.call("SET", key, 1) == "OK"
    cluster["c1"].pause()
    cluster["s2"].kill()
    with socket.create_server(("127.0.0.1", cluster["s2"].port)) as impostor:
        impostor.settimeout(60)
        gateway.send("SET", key, "private")
        with impostor.accept()[0] as caller:
            heard = caller.recv(4096)
            caller.sendall(b"+" + b"0" * 32 + b" " + b"0" * 64 + b"\r\n")
            heard += caller.makefile("rb").read()
    assert re.fullmatch(
        rb"\*5\r\n\$6\r\nGIMBAL\r\n\$9\r\nCHALLENGE\r\n(\$\d+\r\n[\w.]+\r\n){3}", heard
    ), heard


def test_tls_and_a_reload_of_the_users_reach_the_gateway(new_cluster):
    cluster = new_cluster(servers=3, disks=False, gateways=True, kind=SecureCluster)
    secrets = cluster.secrets
    gateway = cluster.connect_gateway()
    assert gateway.call("GET", "k").code == "NOAUTH"
    assert gateway.call("AUTH", secrets.values["password"]) == "OK"
    assert gateway.pipeline([("SET", key, key) for key in KEYS] + [("MGET", *KEYS)])[-1] == KEYS
    with socket.create_connection(("127.0.0.1", cluster["s1"].gateway_port)) as plain, suppress(
        ConnectionResetError
    ):
        plain.sendall(encode("PING"))
        assert b"PONG" not in plain.recv(100)

    # The other servers never learn of this user.
    secrets["users"].write_text("newcomer read-write pw-newcomer\n")
    cluster["s1"].signal(signal.SIGHUP)
    wait_until(lambda: "have been reloaded" in cluster["s1"].log(), "the reload")
    assert gateway.call("GET", "k").code == "NOAUTH"
    assert log_in(cluster.connect_gateway(), "newcomer").call("MGET", *KEYS) == KEYS
