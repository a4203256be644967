"""Every port, tried with no credentials, with wrong ones and with the right ones."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Connection, Error, Secrets, SecureCluster, encode, key_in, run_gimbal, wait_until
from harness.process import PATIENCE


@pytest.fixture
def secure(new_cluster):
    return new_cluster(servers=4, kind=SecureCluster)


@pytest.fixture
def foreign(tmp_path):
    return Secrets(tmp_path / "foreign")


def code(reply):
    return reply.code if isinstance(reply, Error) else None


def last_words(connection, bytes_to_send=b""):
    """All that comes back until the other end closes the connection, which it must."""
    received = b""
    with connection, contextlib.suppress(ConnectionError, ssl.SSLError):
        connection.sendall(bytes_to_send)
        while more := connection.recv(65536):
            received += more
    return received


def plain(port):
    return socket.create_connection(("127.0.0.1", port), PATIENCE)


def ask(port, method="GET", path="/v1/status", tls=None, **headers):
    kind, options = (http.client.HTTPSConnection, {"context": tls}) if tls else (http.client.HTTPConnection, {})
    with contextlib.closing(kind("127.0.0.1", port, timeout=PATIENCE, **options)) as connection:
        body = b'{"on": true}' if method == "POST" else None
        connection.request(method, path, body, {"Content-Type": "application/json", **headers})
        return connection.getresponse().status


def frame(payload):
    checksum = 0xFFFFFFFF
    for byte in payload:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return struct.pack("<II", len(payload), checksum) + payload


@pytest.mark.sanitized
def test_users_may_do_what_their_rights_allow(secure):
    values, key = secure.secrets.values, key_in(0)
    connection = secure.connect(secure.tablet(0)["owner"])
    for command in (["GET", key], ["SET", key, 1], ["PING"], ["CLUSTER", "SLOTS"], ["GIMBAL", "MAP"],
                    ["INFO"], ["MULTI"], ["HELLO", 3], ["HELLO"]):
        assert code(connection.call(*command)) == "NOAUTH", command
    for command in (["AUTH", "wrong"], ["AUTH", "reader", values["password"]], ["HELLO", 3, "AUTH", "default", ""]):
        assert code(connection.call(*command)) == "WRONGPASS", command
    assert code(connection.call("GET", key)) == "NOAUTH"

    large = "v" * 1_000_000
    assert connection.pipeline([["AUTH", values["password"]], ["SET", key, large]]) == ["OK", "OK"]
    assert connection.call("HELLO", 3, "AUTH", "reader", values["reader"])["proto"] == 3
    assert connection.pipeline([["GET", key]] * 20) == [large] * 20
    for command in (["SET", key, 1], ["DEL", key], ["GETDEL", key], ["EXPIRE", key, 1], ["SETV", key, 1],
                    ["FLUSHALL"], ["FLUSHDB"], ["GIMBAL", "DIGEST", 0, 0], ["SLOWLOG", "RESET"]):
        assert code(connection.call(*command)) == "NOPERM", command
    replies = connection.pipeline([["MULTI"], ["DEL", key], ["EXEC"]])
    assert list(map(code, replies)) == [None, "NOPERM", "EXECABORT"]
    assert connection.call("STRLEN", key) == len(large)


@pytest.mark.sanitized
def test_a_backups_address_needs_a_password_too(secure):
    password, key, tablet = secure.secrets.values["password"], key_in(0), secure.tablet(0)
    assert secure.connect(tablet["owner"]).pipeline([["AUTH", password], ["SET", key, 1]]) == ["OK", "OK"]
    port = secure[tablet["backups"][0]].port + 1
    with Connection(port, secure.dial(port)) as backup:
        assert [code(backup.call(*command)) for command in (["READONLY"], ["GET", key])] == ["NOAUTH"] * 2
        assert backup.pipeline([["AUTH", password], ["READONLY"], ["GET", key]]) == ["OK", "OK", "1"]


@pytest.mark.sanitized
def test_a_stranger_gets_little_memory_time_or_guessing(secure):
    server, coordinator = secure["s1"].port, secure["c1"].port
    user = secure.connect("s1")
    assert user.call("AUTH", secure.secrets.values["password"]) == "OK"
    ports = [*range(server, server + 4), coordinator, coordinator + 1]
    silent = [dial(port) for port in ports for dial in (plain, secure.dial)]

    assert last_words(secure.dial(server), encode("AUTH", "guess") * 100).count(b"WRONGPASS") == 5
    # Closed for its size: with time to finish, it would have been answered.
    assert last_words(secure.dial(server), encode("AUTH", "x" * 200_000)) == b""
    endless_headers = b"GET /v1/status HTTP/1.1\r\n" + b"A: b\r\n" * 100_000 + b"\r\n"
    assert b" 401 " not in last_words(secure.dial(coordinator), endless_headers)

    with pytest.raises(OSError):
        dripping = secure.dial(coordinator)
        for _ in range(10 * PATIENCE):
            dripping.sendall(b"G")
            time.sleep(0.1)
    for connection in silent:
        last_words(connection)
    assert user.call("PING") == "PONG"


def test_no_port_speaks_without_tls(secure):
    server, coordinator = secure["s1"].port, secure["c1"].port
    for port in (*range(server, server + 4), coordinator, coordinator + 1):
        for greeting in (encode("PING"), b"GET /healthz HTTP/1.1\r\n\r\n"):
            assert last_words(plain(port), greeting)[:1] in (b"", b"\x15")  # At most a TLS alert.


@pytest.mark.sanitized
def test_peer_ports_take_no_message_without_the_secret(secure):
    hello = struct.pack("<IQHQHB", 8, 77, 0, 0, 0, 0)
    map_wanted = frame(bytes([14, 2, 8, 0]))
    for process, offset in ((secure["c1"], 1), (secure["s1"], 1), (secure["s1"], 3)):
        for challenge, proof, answer_bytes in ((b"", b"", 36), (b"c" * 16, b"", 68), (b"c" * 16, frame(bytes(32)), 68)):
            greeting = frame(hello + struct.pack("<I", len(challenge)) + challenge) + proof + map_wanted
            assert len(last_words(secure.dial(process.port + offset), greeting)) <= answer_bytes
        wait_until(lambda: "refusing a peer: it has no --secret-file" in process.log(), "the refusal")


@pytest.mark.parametrize("flaw, complaint", [
    ("no secret", "it has a --secret-file and this process has none"),
    ("another secret", "it has another secret"),
    ("another authority", "certificate verify failed"),
])
def test_a_stranger_cannot_join(secure, foreign, flaw, complaint):
    stranger = secure.add_server()
    stranger.kill()
    command = stranger.command
    command[command.index("--name") + 1] = "stranger"
    secret = command.index("--secret-file")
    if flaw == "another authority":
        command[command.index("--tls-ca") + 1] = str(foreign["ca.pem"])
    else:
        command[secret:secret + 2] = [] if flaw == "no secret" else ["--secret-file", str(foreign["secret"])]
    stranger.start()
    wait_until(lambda: complaint in stranger.log(), "it to say why")
    assert "stranger" not in [server["name"] for server in secure.status()["servers"]]


@pytest.mark.sanitized
def test_http_ports_need_the_token(secure, foreign):
    token, tls = secure.secrets.values["token"], secure.secrets.tls()
    coordinator, server = secure["c1"].port, secure["s1"].port + 2
    for port, path in ((coordinator, "/v1/status"), (coordinator, "/metrics"), (server, "/metrics")):
        assert ask(port, path=path, tls=tls) == 401
        for wrong in ("", "Bearer ", f"Bearer {token[:-1]}", f"Bearer {token}x", "Basic Og==", token):
            assert ask(port, path=path, tls=tls, Authorization=wrong) == 401
        assert ask(port, path=path, tls=tls, Authorization=f"Bearer {token}") == 200
        assert ask(port, path="/healthz", tls=tls) == 200
    assert ask(coordinator, "POST", "/v1/balancer", tls) == 401
    assert ask(coordinator, path="/", tls=tls) == 200
    assert ask(coordinator, path="/web/../v1/status", tls=tls) == 404
    assert ask(coordinator, "POST", "/v1/balancer", tls, Authorization=f"Bearer {token}",
               Origin="https://evil.example") == 403

    for ca, flags, complaint in ((secure.secrets, [], "token"),
                                 (secure.secrets, ["--token-file", foreign["token"]], "token"),
                                 (foreign, ["--token-file", secure.secrets["token"]], "certificate")):
        result = run_gimbal("status", "--at", secure.at, "--tls-ca", ca["ca.pem"], *flags)
        assert result.returncode == 1 and complaint in result.stderr
    assert not secure.status()["balancer"]


def reload(process):
    """Returns the outcome that it logs."""
    def outcomes():
        return [line.partition("SIGHUP: ")[2] for line in process.log().splitlines() if "SIGHUP: " in line]
    before = len(outcomes())
    os.kill(process.pid, signal.SIGHUP)
    wait_until(lambda: len(outcomes()) > before or not process.running(), "the reload")
    assert process.running()
    return outcomes()[-1]


def credentials_in_force(secure, tokens, passwords):
    """The certificates that the ports of c1 and s1 show, and which tokens and passwords they accept."""
    coordinator, server = secure["c1"].port, secure["s1"].port
    ports = (coordinator, coordinator + 1, *range(server, server + 4))
    return ({secure.dial(port).getpeercert(binary_form=True) for port in ports},
            [token for port in (coordinator, server + 2) for token in tokens
             if ask(port, path="/metrics", tls=secure.secrets.tls(), Authorization=f"Bearer {token}") == 200],
            [password for password in passwords if secure.connect("s1").call("AUTH", password) == "OK"])


@pytest.mark.sanitized
def test_sighup_reloads_certificates_users_and_the_token(secure):
    files, old = secure.secrets, secure.secrets.values
    writer, reader = secure.connect("s1"), secure.connect("s1")
    assert writer.call("AUTH", old["password"]) == reader.call("AUTH", "reader", old["reader"]) == "OK"
    new_token, new_password = "t" * 32, "p" * 32
    files.renew_certificate()
    files["token"].write_text(new_token)
    files["users"].write_text(f"default read-write {new_password}\nreader read-only {old['reader']}\n")
    for name in ("c1", "s1"):
        assert reload(secure[name]) == "the credentials have been reloaded"

    assert credentials_in_force(secure, [old["token"], new_token], [old["password"], new_password]) == \
        ({ssl.PEM_cert_to_DER_cert(files["node.pem"].read_text())}, [new_token] * 2, [new_password])
    assert reader.call("PING") == "PONG"
    assert code(writer.call("PING")) == "NOAUTH" and last_words(writer.socket) == b""
    secure["s2"].restart()  # Its new connections are made with the new certificate.
    secure.wait_settled()


@pytest.mark.sanitized
def test_tls_1_3_is_resumed_until_a_reload_and_still_needs_a_password(secure):
    def visit(port, context, session=None):
        with context.wrap_socket(plain(port), server_hostname="127.0.0.1", session=session) as tls:
            tls.sendall(encode("PING"))
            assert tls.recv(100).startswith(b"-NOAUTH")
            return tls.session, tls.session_reused

    for process in (secure["s1"], secure.add_proxy()):
        new, old = secure.secrets.tls(), secure.secrets.tls()
        old.maximum_version = ssl.TLSVersion.TLSv1_2
        assert not visit(process.port, old, visit(process.port, old)[0])[1]
        ticket, _ = visit(process.port, new)
        assert visit(process.port, new, ticket)[1]
        assert reload(process) == "the credentials have been reloaded"
        assert not visit(process.port, new, ticket)[1]


@pytest.mark.parametrize("bad", ["token", "users", "node.pem", "node.key", "ca.pem"])
def test_sighup_with_one_bad_file_changes_nothing(secure, bad):
    files, old = secure.secrets, secure.secrets.values
    choices = [old["token"], "t" * 32], [old["password"], "p" * 32]
    before = credentials_in_force(secure, *choices)
    files.renew_certificate()
    files["token"].write_text("t" * 32)
    files["users"].write_text(f"default read-write {'p' * 32}\n")
    good = files[bad].read_text()
    files[bad].write_text("spoilt\n")
    for name in ("s1",) if bad == "users" else ("c1", "s1"):
        outcome = reload(secure[name])
        assert outcome.startswith("the old credentials stay in force") and str(files[bad]) in outcome
    files[bad].write_text(good)  # The test's own connections need the authority.
    assert credentials_in_force(secure, *choices) == before


def test_sighup_does_not_adopt_an_expired_certificate(secure):
    files = secure.secrets
    before = credentials_in_force(secure, [], [])
    files["node.pem"].write_bytes(subprocess.check_output(
        ["openssl", "x509", "-in", files["node.pem"], "-signkey", files["node.key"], "-days", "-1"]))
    for name in ("c1", "s1"):
        outcome = reload(secure[name])
        assert outcome.startswith("the old credentials stay in force") and "has expired" in outcome
    assert credentials_in_force(secure, [], []) == before


def test_a_server_takes_no_certificate_that_its_clients_would_refuse(secure, foreign):
    files, server = secure.secrets, secure["s1"]
    before = credentials_in_force(secure, [], [])
    for name in ("node.pem", "node.key"):
        shutil.copy(foreign[name], files[name])
    assert "would refuse --tls-cert" in reload(server)
    files.renew_certificate("IP:10.9.9.9")
    assert "IP address mismatch" in reload(server)
    assert credentials_in_force(secure, [], []) == before
    started = run_gimbal("server", "--name", "new", "--coordinators", "127.0.0.1:1", *files.tls_flags())
    assert started.returncode == 2 and "IP address mismatch" in started.stderr


def test_sighup_refuses_an_expired_intermediate_but_not_an_old_copy_of_the_root(secure, tmp_path):
    def openssl(*words, given=None):
        return subprocess.run(["openssl", *map(str, words)], input=given, check=True, capture_output=True).stdout

    def issue(name, key, issuer, issuers_key, days):
        request = openssl("req", "-new", "-key", key, "-subj", f"/CN={name}")
        return openssl("x509", "-req", "-CA", issuer, "-CAkey", issuers_key, "-days", days, given=request)

    files, middle = secure.secrets, tmp_path / "intermediate.pem"
    old_root = openssl("x509", "-in", files["ca.pem"], "-signkey", files["ca.key"], "-days", -1)
    files["node.pem"].write_bytes(files["node.pem"].read_bytes() + old_root)
    assert reload(secure["s1"]).startswith("the credentials have been reloaded")

    middle.write_bytes(issue("intermediate", files["ca.key"], files["ca.pem"], files["ca.key"], -1))
    files["node.pem"].write_bytes(issue("node", files["node.key"], middle, files["ca.key"], 1) + middle.read_bytes())
    outcome = reload(secure["s1"])
    assert outcome.startswith("the old credentials stay in force") and "issuer" in outcome


def test_sighup_reloads_the_certificate_that_a_coordinator_shows_to_etcd(secure, foreign):
    coordinator = secure["c1"]
    coordinator.kill()
    coordinator.command[-4:] = map(str, foreign.tls_flags("--etcd")[2:])
    coordinator.start()
    wait_until(lambda: "cannot use etcd" in coordinator.log(), "the complaint")
    for name in ("node.pem", "node.key"):
        shutil.copy(secure.secrets[name], foreign[name])
    reload(coordinator)
    assert secure.status()["coordinator"] == "c1"


def ask_lone_coordinator(new_cluster, files, host, subject, names):
    """Runs an admin command on a coordinator whose certificate has that subject and those alternative names."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", subject,
                    "-keyout", files["node.key"], "-out", files["node.pem"], "-CA", files["ca.pem"], "-CAkey", files["ca.key"],
                    "-addext", f"subjectAltName={names}"], check=True, capture_output=True)
    coordinator = new_cluster(servers=0, init=False)["c1"]
    coordinator.kill()
    coordinator.log_path.write_text("")
    coordinator.command += map(str, ["--token-file", files["token"], *files.tls_flags()])
    coordinator.start()
    wait_until(lambda: "is active" in coordinator.log(), "the coordinator")
    return run_gimbal("balancer", "off", "--at", f"{host}:{coordinator.port}", "--tls-ca", files["ca.pem"], "--token-file", files["token"])


@pytest.mark.parametrize("host, common_name", [("127.0.0.1", "*.*.*.*"), ("localhost", "localhost")])
def test_the_token_is_not_sent_to_a_certificate_for_another_host(new_cluster, foreign, host, common_name):
    result = ask_lone_coordinator(new_cluster, foreign, host, f"/CN={common_name}", "IP:10.9.9.9")
    assert result.returncode == 1 and "does not name that host" in result.stderr


@pytest.mark.parametrize("host, name", [("LocalHost", "localhost"), ("localhost", "LocalHost")])
def test_a_host_name_is_the_same_in_any_case(new_cluster, foreign, host, name):
    result = ask_lone_coordinator(new_cluster, foreign, host, "/O=node", f"DNS:{name}")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("host, token", [("127.0.0.1", "a%41%%2-legal+token"), ("[::ffff:7f00:1]", "an-ordinary-long-token")])
def test_any_token_and_any_address_reach_the_admin_api(new_cluster, foreign, host, token):
    if host.startswith("[") and not os.path.exists("/proc/net/if_inet6"):
        pytest.skip("this machine has no IPv6")
    foreign["token"].write_text(token)
    result = ask_lone_coordinator(new_cluster, foreign, host, "/O=node", f"IP:{host.strip('[]')}")
    assert result.returncode == 0, result.stderr


def test_a_page_from_another_origin_cannot_drive_an_open_admin_api(new_cluster):
    cluster = new_cluster(servers=3)
    port = cluster["c1"].port
    rebound = f"evil.example:{port}"
    for headers in ({"Origin": "http://evil.example"}, {"Origin": "null"}, {"Origin": "http://127.0.0.1:1"},
                    {"Host": rebound, "Origin": f"http://{rebound}"}):
        assert ask(port, "POST", "/v1/balancer", **headers) == 403
    assert ask(port, "POST", "/v1/balancer", **{"Content-Type": "text/plain"}) == 400
    assert ask(port, Host=rebound) == 403
    assert not cluster.status()["balancer"]
    assert ask(port, "POST", "/v1/balancer", Host=f"localhost:{port}", Origin=f"http://localhost:{port}") == 200


def test_a_coordinator_checks_etcds_certificate_and_must_show_its_own(secure, foreign):
    coordinator = secure["c1"]
    right = coordinator.command[:-6]
    for flags, complaint in ((["--etcd-ca", foreign["ca.pem"], *secure.secrets.tls_flags("--etcd")[2:]], "not from the CA"),
                             (["--etcd-ca", secure.secrets["ca.pem"]], "cannot use etcd")):
        coordinator.kill()
        coordinator.log_path.write_text("")
        coordinator.command = right + list(map(str, flags))
        coordinator.start()
        wait_until(lambda: complaint in coordinator.log(), "the complaint")
        assert "is active" not in coordinator.log()


@pytest.mark.sanitized
def test_the_tools_work_over_tls_and_no_secret_is_shown(secure, foreign, tmp_path):
    login, address = secure.secrets.client_flags(), secure["s1"].address
    bench = ["bench", "--client", "gimbal", "--keys", 2000, "--value-size", 20000, "--load", "--duration", 0]
    for command in ([*bench, "--servers", address], ["check", "--cluster", address, "--seconds", 1, "--rate", 500],
                    ["backup", tmp_path / "backup", "--servers", address],
                    ["restore", tmp_path / "backup", "--servers", address]):
        result = run_gimbal(*command, *login)
        assert result.returncode == 0, result.stdout + result.stderr
    tablet = secure.tablet(0)
    assert secure.admin("move", "0-500", "--to", secure.outsiders(tablet)[0])["bytes"] > 20000

    by_name = address.replace("127.0.0.1", "localhost")
    mistakes = {"NOAUTH": [address, *login[:2]], "hostname mismatch": [by_name, *login],
                "certificate verify failed": [address, "--tls-ca", foreign["ca.pem"], *login[2:]]}
    with ThreadPoolExecutor(2 * len(mistakes)) as pool:  # Each goes on trying for some seconds.
        attempts = [(complaint, pool.submit(run_gimbal, *tool, "--servers", *flags))
                    for n, (complaint, flags) in enumerate(mistakes.items())
                    for tool in (bench, ["backup", tmp_path / f"refused{n}"])]
    for complaint, attempt in attempts:
        assert attempt.result().returncode == 1 and complaint in attempt.result().stderr

    shown = json.dumps(secure.status()) + "".join(
        process.log() + Path(f"/proc/{process.pid}/cmdline").read_text() for process in secure.processes)
    assert not [name for name, value in secure.secrets.values.items() if value in shown]


def test_listening_beyond_loopback_needs_every_credential(new_cluster, foreign):
    cluster = new_cluster(servers=0, init=False)
    needed = {"--secret-file": foreign["secret"], "--token-file": foreign["token"], "--users-file": foreign["users"]}
    for missing in needed:
        flags = [f"{flag}={file}" for flag, file in needed.items() if flag != missing]
        result = run_gimbal("server", "--name", "s", "--coordinators", cluster.at, "--bind", "0.0.0.0", *flags)
        assert result.returncode == 2 and f"Give {missing} or" in result.stderr
    server = cluster.add_server("--bind", "0.0.0.0", *(f"{flag}={file}" for flag, file in needed.items()))
    wait_until(lambda: "refusing a peer: it has no --secret-file" in server.log(), "it to distrust the coordinator")
    with Connection(server.port) as connection:
        assert code(connection.call("PING")) == "NOAUTH"


@pytest.mark.parametrize("flag, text", [("--secret-file", "hunter2"), ("--users-file", "default hunter2"),
                                        ("--users-file", "# hunter2")])
def test_a_bad_file_is_named_and_not_quoted(tmp_path, flag, text):
    (tmp_path / "file").write_text(text)
    result = run_gimbal("server", "--name", "s", "--coordinators", "127.0.0.1:1", flag, tmp_path / "file")
    assert result.returncode == 2 and str(tmp_path / "file") in result.stderr and "hunter2" not in result.stderr
