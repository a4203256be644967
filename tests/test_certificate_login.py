"""A client's certificate stands for a password, if the users file says so."""

import signal

from harness import Connection, SecureCluster, run_gimbal, wait_until


def test_only_a_listed_name_from_the_authority_logs_in(new_cluster):
    cluster = new_cluster(servers=3, kind=SecureCluster)
    secrets, server = cluster.secrets, cluster.servers[0]
    users = secrets["users"].read_text()
    secrets["users"].write_text(
        users + "bidder read-only 0123456789abcdef0123 cert=bidder.example.com\n")
    bidder = secrets.client_tls("/CN=bidder.example.com")
    others = [secrets.tls(), secrets.client_tls("/CN=default"),
              secrets.client_tls("/O=bidder.example.com"),
              secrets.client_tls("/CN=bidder.example.com/CN=other"),
              secrets.client_tls("/CN=bidder.example.com", ca="foreign")]

    def connect(process, context, session=None):
        return Connection(process.port, cluster.dial(process.port, context, session))

    # The server learns of it by a reload, and the proxy at its start.
    server.signal(signal.SIGHUP)
    wait_until(lambda: "SIGHUP" in server.log(), "the reload")
    wait_until(lambda: connect(server, bidder).call("PING") == "PONG", "the new users")
    proxy = cluster.add_proxy()
    logged_in = []
    for process in (server, proxy):
        first = connect(process, bidder)
        assert first.call("PING") == "PONG"
        assert first.call("SET", "k", "v").code == "NOPERM"
        logged_in.append(connect(process, bidder, first.socket.session))
        assert logged_in[-1].socket.session_reused and logged_in[-1].call("PING") == "PONG"
        for context in others:
            other = connect(process, context)
            assert other.call("PING").code == "NOAUTH"
            assert connect(process, context, other.socket.session).call("PING").code == "NOAUTH"
            assert other.call("AUTH", secrets.values["password"]) == "OK"
    assert logged_in[-1].call("GET", "k") is None

    secrets["users"].write_text(users)
    for process, connection in zip((server, proxy), logged_in):
        process.signal(signal.SIGHUP)
        wait_until(lambda: connection.call("PING") != "PONG", "the user's removal")
        assert connect(process, bidder).call("PING").code == "NOAUTH"


def test_a_certificate_that_cannot_work_is_refused(tmp_path):
    line = "{} read-only 0123456789abcdef0123 {}\n".format
    for text, why in [(line("a", "cert=x"), "needs --tls-cert"),
                      (line("a", "cert="), "needs one common name"),
                      (line("a", "cert=x") + line("b", "cert=x"), "has the cert= of another user")]:
        (tmp_path / "users").write_text(text)
        result = run_gimbal("proxy", "--servers", "127.0.0.1:1", "--users-file", tmp_path / "users")
        assert result.returncode == 2 and why in result.stderr
