"""The harness lets no test pass or fail for the wrong reason."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness import Cluster, NetworkedCluster, assert_holds, load

TESTS = Path(__file__).parent


@pytest.mark.parametrize("body, outcome", [
    ("promise(False, 'the issue')", "1 xfailed"),
    ("promise(True, 'it is mended')", "1 failed"),
    ("assert False, 'a broken set-up'", "1 failed"),
    ("time.sleep(60)", "1 failed"),
    ("pytest.xfail('an excuse')", "1 failed"),
    ("c1 = new_cluster(servers=0, init=False)['c1']; c1.signal(signal.SIGABRT); "
     "wait_until(c1.crashed); promise(False, 'the issue, and a crash')", "1 xfailed, 1 error"),
], ids=["issue", "mended", "set-up", "hang", "excuse", "crash"])
def test_a_known_issue_must_fail_in_its_own_way(tmp_path, body, outcome):
    shutil.copy(TESTS / "conftest.py", tmp_path)
    (tmp_path / "test_issue.py").write_text(
        "import pytest, signal, time\nfrom harness import known_issue, promise, wait_until\n"
        f"@known_issue('an issue')\ndef test_issue(new_cluster):\n    {body}\n")
    timeout = 1 if body == "time.sleep(60)" else 60
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", f"--timeout={timeout}", "--basetemp=temporary"],
        cwd=tmp_path, env={**os.environ, "PYTHONPATH": str(TESTS)}, capture_output=True, text=True)
    assert result.stdout.splitlines()[-1].startswith(outcome + " in "), result.stdout
    assert result.returncode == (0 if outcome == "1 xfailed" else 1)


@pytest.mark.parametrize("kind", [Cluster, NetworkedCluster])
def test_servers_can_share_machines(new_cluster, kind):
    cluster = new_cluster(kind=kind, servers=4, machines=3)
    addresses = [server.host.address for server in cluster.servers]
    assert len(set(addresses)) == 3 and addresses[0] == addresses[3]
    assert_holds(cluster.client("s2"), load(cluster.client(), (0, 16383), 20_000))
    cluster.wait_admitted()
    cluster.assert_copies_identical(0, 99)
    assert cluster.add_proxy().running() and cluster.etcd_leader() == "etcd1"
