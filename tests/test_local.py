"""gimbal local up and down."""

import contextlib
import http.client
import os
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request

import pytest

from harness import GIMBAL, Client, PortBlock, run_gimbal, wait_until


@pytest.fixture
def port(tmp_path):
    ports = PortBlock(500)
    yield ports.first
    run_gimbal("local", "down", "--dir", tmp_path)
    run_gimbal("local", "down", "--dir", tmp_path, "--force")
    ports.release()


def up(folder, port):
    return run_gimbal("local", "up", "--dir", folder, "--port", port, "--servers", 3, "--threads", 1)


def assert_ports_free(first, last):
    for port in range(first, last + 1):
        socket.create_server(("127.0.0.1", port)).close()


def test_up_serves_down_leaves_nothing_running_and_up_resumes(tmp_path, port):
    for start in (1, 2, 3):
        result = up(tmp_path, port)
        assert result.returncode == 0, result.stderr
        client = Client(port)
        assert client.call("INCR", "starts") == start
        client.close()
        assert "Coordinator c1 is active" in run_gimbal("status", "--at", f"127.0.0.1:{port + 400}").stdout
        assert f"http://127.0.0.1:{port + 400}/" in result.stdout
        assert "is running" in up(tmp_path, port).stderr

        assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
        assert_ports_free(port, port + 499)


@pytest.mark.parametrize("flags", [["--no-disk"], ["--secure"]])
def test_add_starts_a_server_like_the_others_or_says_why_not(tmp_path, port, flags):
    assert "no cluster is running" in run_gimbal("local", "add", "--dir", tmp_path).stderr
    started = run_gimbal("local", "up", "--dir", tmp_path, "--port", port, "--servers", 3,
                         "--threads", 1, *flags)
    assert started.returncode == 0, started.stderr
    with socket.create_server(("127.0.0.1", port + 433)):
        assert str(port + 433) in run_gimbal("local", "add", "--dir", tmp_path).stderr
    for name in ("s4", "s5"):
        added = run_gimbal("local", "add", "--dir", tmp_path)
        assert added.returncode == 0 and f"{name} has joined" in added.stdout, added.stderr
        assert (tmp_path / name / "data").exists() == (tmp_path / "s1/data").exists()
    assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
    assert_ports_free(port, port + 499)
    assert "no cluster is running" in run_gimbal("local", "add", "--dir", tmp_path).stderr


def test_down_waits_for_slow_servers_to_save(tmp_path, port):
    """Without c1 it has only signals to stop them by."""
    assert up(tmp_path, port).returncode == 0
    with contextlib.closing(Client(port)) as client:
        assert client.call("SET", "k", "kept") == "OK"
    os.kill(int((tmp_path / "c1/pid").read_text()), signal.SIGKILL)
    servers = [int(file.read_text()) for file in tmp_path.glob("s*/pid")]
    down = subprocess.Popen([GIMBAL, "local", "down", "--dir", tmp_path])
    deadline = time.monotonic() + 5
    with contextlib.suppress(ProcessLookupError):
        while time.monotonic() < deadline:
            for pid in servers:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(0.001)
    for pid in servers:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    assert down.wait() == 0

    result = up(tmp_path, port)
    assert result.returncode == 0, result.stderr
    with contextlib.closing(Client(port)) as client:
        assert client.call("GET", "k") == "kept"


def test_down_fails_and_keeps_the_data_while_the_disks_are_full(tmp_path, port):
    def limit_files(size):
        for file in tmp_path.glob("s*/pid"):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(int(file.read_text()), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    assert up(tmp_path, port).returncode == 0
    limit_files(20_000)
    with contextlib.closing(Client(port)) as client:
        assert client.call("SET", "k", "x" * 100_000) == "OK"
    result = run_gimbal("local", "down", "--dir", tmp_path)
    assert result.returncode == 1 and "--force" in result.stderr

    limit_files(resource.RLIM_INFINITY)
    wait_until(lambda: run_gimbal("local", "down", "--dir", tmp_path).returncode == 0, "the disks to work again")
    assert up(tmp_path, port).returncode == 0
    with contextlib.closing(Client(port)) as client:
        assert client.call("GET", "k") == "x" * 100_000


def test_up_after_a_crash_leaves_the_recovery_to_the_operator(tmp_path, port):
    assert up(tmp_path, port).returncode == 0
    assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
    assert "--servers 3" in run_gimbal("local", "up", "--dir", tmp_path, "--servers", 4).stderr
    assert "has disks" in run_gimbal("local", "up", "--dir", tmp_path, "--no-disk").stderr
    assert up(tmp_path, port).returncode == 0
    pids = [int(file.read_text()) for file in tmp_path.glob("*/pid")]
    for how in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, how)

    result = wait_until(lambda: (r := up(tmp_path, port)) and "not stopped" in r.stderr and r, "the refusal")
    assert result.returncode == 1 and "gimbal recover" in result.stderr


def test_up_keeps_the_data_if_the_shape_or_etcd_is_lost(tmp_path, port):
    assert up(tmp_path, port).returncode == 0
    with contextlib.closing(Client(port)) as client:
        assert client.call("SET", "k", "kept") == "OK"
    assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
    (tmp_path / "cluster.json").rename(tmp_path / "elsewhere")
    assert "may hold data" in up(tmp_path, port).stderr
    (tmp_path / "elsewhere").rename(tmp_path / "cluster.json")

    shutil.rmtree(tmp_path / "etcd1/data")
    result = up(tmp_path, port)
    assert result.returncode == 1 and "running now" in result.stderr, result.stderr
    wait_until(lambda: run_gimbal("recover", "--at", f"127.0.0.1:{port + 400}").returncode == 0, "the recovery")
    with contextlib.closing(Client(port)) as client:
        wait_until(lambda: client.call("GET", "k") == "kept", "the key")


def test_up_fails_cleanly_if_a_port_is_taken(tmp_path, port):
    with socket.create_server(("127.0.0.1", port + 402)):
        result = up(tmp_path, port)
    assert result.returncode == 1 and str(port + 402) in result.stderr
    assert_ports_free(port, port + 499)


def test_up_stops_the_rest_if_a_process_cannot_start(tmp_path, port):
    result = run_gimbal("local", "up", "--dir", tmp_path, "--port", port, "--memory", "1K")
    assert result.returncode == 1 and "--memory must be" in result.stderr
    assert_ports_free(port, port + 499)
    assert up(tmp_path, port).returncode == 0


def test_down_stops_restarted_processes_but_no_stranger(tmp_path, port):
    assert up(tmp_path, port).returncode == 0
    assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
    with subprocess.Popen(["sleep", "60"]) as stranger, subprocess.Popen([tmp_path / "s1/run"]) as ours:
        (tmp_path / "s2/pid").write_text(str(stranger.pid))
        wait_until(lambda: (tmp_path / "s1/log").read_text().count("serving at") == 2, "the restart")
        assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
        assert ours.wait(60) == 0 and stranger.poll() is None
        stranger.kill()


def test_the_advice_of_a_secure_cluster_works_and_it_resumes_secure(tmp_path, port):
    for flags in (["--secure"], []):
        result = run_gimbal("local", "up", "--dir", tmp_path, "--port", port, "--servers", 3, "--threads", 1, *flags)
        assert result.returncode == 0, result.stderr
        assert run_gimbal("status", "--at", f"127.0.0.1:{port + 400}").returncode == 1
        advice = result.stdout.partition("\n\n")[2]
        followed = subprocess.run(["bash", "-ec", advice], capture_output=True, text=True,
                                  env={"PATH": f"{GIMBAL.parent}:{os.environ['PATH']}"})
        assert followed.returncode == 0 and followed.stdout.startswith("OK"), followed.stderr
    assert (tmp_path / "secrets").stat().st_mode & 0o077 == 0


def test_down_does_not_wait_for_servers_without_disks_to_hand_over(tmp_path, port):
    assert run_gimbal("local", "up", "--dir", tmp_path, "--port", port, "--servers", 3, "--no-disk").returncode == 0
    assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0
    assert all("stopping at once" in (tmp_path / name / "log").read_text() for name in ("s1", "s2", "s3"))


def open_to_all(path):
    path.chmod(0o1777)


def give_away(path):
    if os.geteuid() != 0:
        pytest.skip("only root can give a file to another user")
    os.chown(path, 65534, 65534, follow_symlinks=False)


@pytest.mark.parametrize("spoil, part", [
    (open_to_all, "above/cluster"), (open_to_all, "above/cluster/s1"), (open_to_all, "above/cluster/s1/pid"),
    (lambda path: path.chmod(0o777), "above"), (give_away, "above"), (give_away, "above/cluster"),
    (give_away, "above/cluster/s1"), (give_away, "link")])
def test_a_folder_that_another_user_could_change_is_refused(tmp_path, port, spoil, part):
    server = tmp_path / "above/cluster/s1"
    server.mkdir(parents=True)
    (tmp_path / "link").symlink_to("above/cluster")
    (server / "run").write_text("#!/bin/sh\n# Written by `gimbal local up`.\n")
    (server / "pid").touch()
    spoil(tmp_path / part)
    with subprocess.Popen(["sleep", "60"], cwd=server) as bystander:
        (server / "pid").write_text(str(bystander.pid))
        results = [up(tmp_path / "link", port), run_gimbal("local", "down", "--dir", tmp_path / "link")]
        assert bystander.poll() is None
        bystander.kill()
    for result in results:
        assert result.returncode == 1 and str(tmp_path / part) in result.stderr and "their code" in result.stderr


def test_a_web_page_cannot_reach_etcd(tmp_path, port):
    assert up(tmp_path, port).returncode == 0
    trusting = ssl.create_default_context()
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    for scheme, etcd in (("http", port + 410), ("http", port + 411), ("https", port + 410)):
        request = urllib.request.Request(f"{scheme}://127.0.0.1:{etcd}/v3/kv/range", b'{"key": "AA=="}',
                                         {"Origin": "http://evil.example", "Content-Type": "text/plain"})
        with pytest.raises((OSError, http.client.HTTPException)):
            urllib.request.urlopen(request, timeout=60, context=trusting)


def test_a_link_that_another_user_could_replace_is_not_followed(tmp_path, port):
    for folder in ("open", "cluster"):
        (tmp_path / folder).mkdir()
    (tmp_path / "open").chmod(0o777)
    (tmp_path / "open/anybodys").symlink_to("../cluster")
    (tmp_path / "mine").symlink_to("open/anybodys")
    result = run_gimbal("local", "down", "--dir", tmp_path / "mine")
    assert result.returncode == 1 and f"other users can write {tmp_path}/open" in result.stderr


def lets_a_stranger_in(etcd_port):
    trusting = ssl.create_default_context()
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    for scheme in ("http", "https"):
        with contextlib.suppress(OSError, http.client.HTTPException), urllib.request.urlopen(
                f"{scheme}://127.0.0.1:{etcd_port}/members", timeout=60, context=trusting):
            return True
    return False


def test_etcd_needs_a_certificate_at_its_port_for_peers(tmp_path, port):
    assert up(tmp_path, port).returncode == 0
    assert not lets_a_stranger_in(port + 411)


@pytest.mark.parametrize("members", [1, 3, 5])
def test_a_folder_whose_etcd_had_no_tls_for_peers_is_resumed(tmp_path, port, members, monkeypatch):
    # While it is on the path, this starts each member with the flags that 0.2.0 gave it.
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/etcd").write_text(f"""#!/bin/sh
sed -i -E 's# --peer-[^ ]*##g; s#(peer-urls|etcd[0-9])=https#\\1=http#g
           s#^exec etcd#exec {shutil.which("etcd")}#' run && exec ./run
""")
    (tmp_path / "bin/etcd").chmod(0o700)
    with monkeypatch.context() as older:
        older.setenv("PATH", f"{tmp_path}/bin", prepend=":")
        assert run_gimbal("local", "up", "--dir", tmp_path, "--port", port, "--servers", 3,
                          "--threads", 1, "--etcd-members", members).returncode == 0
    assert lets_a_stranger_in(port + 411)
    with contextlib.closing(Client(port)) as client:
        assert client.call("SET", "k", "v") == "OK"
    assert run_gimbal("local", "down", "--dir", tmp_path).returncode == 0

    resumed = up(tmp_path, port)
    assert resumed.returncode == 0, resumed.stderr
    assert not lets_a_stranger_in(port + 411)
    with contextlib.closing(Client(port)) as client:
        assert client.call("GET", "k") == "v"
