"""The tools do no harm when what is around them is not as they expect."""

import http.server
import subprocess
import threading

import pytest

from harness import GIMBAL, run_gimbal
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
