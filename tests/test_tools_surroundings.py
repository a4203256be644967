"""The tools do no harm when what is around them is not as they expect."""

import http.server
import socketserver
import subprocess
import threading
import time

import pytest

from harness import GIMBAL, run_gimbal
from test_late_writes import OwnsEverySlot
from test_transfer import transfer


def test_a_backup_with_closed_standard_descriptors_can_be_restored(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "backup"
    cluster.client().pipeline([("SET", f"k{number}", "x" * 1000) for number in range(3000)])
    # Slow enough to show its progress.
    backup = [GIMBAL, "backup", file, "--max-rate", "2M", "--servers", cluster["s1"].address]
    subprocess.run(["sh", "-c", '"$@" 2>&-', "sh", *backup], check=True)
    restored = transfer(cluster, "restore", file)
    assert restored.returncode == 0 and '"records":3000' in restored.stdout, restored.stderr


@pytest.mark.parametrize("command", ["accept-loss 0-16383 --dry-run", "status"])
def test_nothing_is_ordered_of_a_coordinator_of_0_1_0(request, command):
    orders = []

    class OldCoordinator(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/operations":
                return self.send_error(404)
            self.send_response(200)
            self.send_header("Content-Length", "2")
            self.end_headers()
            self.wfile.write(b"{}")

        def do_POST(self):
            orders.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.do_GET()

    old = http.server.ThreadingHTTPServer(("127.0.0.1", 0), OldCoordinator)
    request.addfinalizer(old.server_close)
    threading.Thread(target=old.serve_forever, daemon=True).start()
    request.addfinalizer(old.shutdown)
    done = run_gimbal(*command.split(), "--at", f"127.0.0.1:{old.server_port}")
    assert (orders, done.returncode) == ([], 1) and "0.1.0" in done.stderr


@pytest.mark.parametrize("written, complaint", [
    *((f"zone = a{space}".encode(), "invisible")
      for space in "\u202f\u2009\u3000\u2060\u202a\u00ad"),
    (b"zone = a\xa0", "not UTF-8"),
    ("zone = \u201ca\u201d".encode(), "curly quotes"),
    (b"data-dir = ~/data", "only a shell"),
    (b"threads = 010", "octal"),
], ids=range(10))
def test_a_setting_that_is_not_what_it_looks_like_is_refused(tmp_path, written, complaint):
    # The second line keeps the server from starting in any case.
    (tmp_path / "conf").write_bytes(written + b"\nunknown = 1\n")
    done = run_gimbal("server", "--name", "s1", "--coordinators", "127.0.0.1:1",
                      "--config", tmp_path / "conf")
    assert done.returncode == 2 and complaint in done.stderr, done.stderr


def test_an_import_takes_no_time_from_a_seed_that_has_not_joined(request, new_cluster, new_redis):
    class LoneAndSlow(OwnsEverySlot):
        def reply_to(self, words):
            if words == ["TIME"]:
                return f"*2\r\n$10\r\n{int(time.time()) - 7200}\r\n$1\r\n0"
            replies = {"CLOCK": "*2\r\n:1\r\n:0", "CLUSTER": ":0", "MAP": "-CLUSTERDOWN"}
            return replies.get(words[:2][-1], "+OK")

    seed = socketserver.ThreadingTCPServer(("127.0.0.1", 0), LoneAndSlow)
    threading.Thread(target=seed.serve_forever).start()
    request.addfinalizer(seed.server_close)
    request.addfinalizer(seed.shutdown)
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis()
    source.call("SET", "hour", 1, "EX", 3600)
    seeds = f"127.0.0.1:{seed.server_address[1]},{cluster['s1'].address}"
    done = run_gimbal("import", "--redis", address, "--servers", seeds)
    assert done.returncode == 0 and cluster.client().call("EXISTS", "hour") == 1, done.stderr


def test_a_tool_works_through_a_proxy(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    assert cluster.client().call("SET", "k", 1) == "OK"
    done = run_gimbal("flush", "--yes", "--servers", cluster.add_proxy().address)
    assert (done.returncode, cluster.client().call("GET", "k")) == (0, None), done.stderr
