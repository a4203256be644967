"""Each script in scripts/ shows one of the README's known issues, so each of these tests is expected to fail.

A script's first lines say what happens and why. It exits with 1 while its bug is there, and most exit with 0 under
CONTROL=1, which leaves the trigger out. Several are races, so a pass does not show that a bug is gone.
When a bug is fixed, its script gives way to an ordinary test, or moves to the list in test_mended.py.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import GIMBAL

FOLDER = Path(__file__).parent / "scripts"
SCRIPTS = sorted(path for path in FOLDER.glob("*.py") if not path.name.startswith("rig"))
# These show their bug only with a setting.
SETTINGS = {"large_writes_break_links": {"RATE": "50mbit"}}


def run_script(script, settings):
    """Returns its verdict, which is None if it gave none, and all that it printed."""
    # With a network and processes of its own, a script meets no other's ports, and nothing outlives it.
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    done = subprocess.run(
        ["timeout", "--signal=KILL", "200", "unshare", *user, "--net", "--pid", "--kill-child", "--mount-proc",
         "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh", sys.executable, "-B", script, GIMBAL],
        stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace",
        env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin", "PYTHONPATH": str(FOLDER), **settings})
    verdicts = [line for line in done.stdout.splitlines() if line.startswith(("ok: ", "DEFECT: "))]
    return verdicts[-1] if verdicts else None, done.stdout + done.stderr


@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_known_issue(script):
    verdict, output = run_script(script, SETTINGS.get(script.stem, {}))
    if verdict is None:
        pytest.skip(f"its set-up failed: {output[-200:]}")
    assert verdict.startswith("ok: "), verdict
