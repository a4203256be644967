"""Finds and runs the scripts that show open bugs. CONTRIBUTING.md says how to write one."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import GIMBAL

ROOT = Path(__file__).resolve().parents[2]
FOLDER = ROOT / "tests/open/scripts"
SHOWN, NOT_SHOWN, NO_VERDICT, NOT_RUN = OUTCOMES = "shown", "not shown", "no verdict", "not run"

# Where prepare.sh puts the other programs. The environment may name other places.
OTHERS = {name: os.environ.get(name, str(ROOT / path)) for name, path in {
    "NEW_PYTHON": "build/others/peers/bin/python",
    "NEW_REDIS": "build/others/peers/bin/redis-server",
    "NODE_PATH": "tests/clients/node_modules",
}.items()}
NEEDS = {**OTHERS, "TUN": "/dev/net/tun",
         "CLIENT_LIBRARY": str(Path(GIMBAL).parent / "src/client/libgimbal-client.a")}

# The shell is the first process of its namespace, so nothing that the script starts outlives it.
ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc",
            "sh", "-c", 'ulimit -c 0; ip link set lo up && "$@"; exit $?', "sh"]


class Script:
    def __init__(self, path):
        self.path, self.name = path, path.stem
        notes = dict(re.findall(r"^# (Takes|Needs|Shows|Heavy|Safe): (.+)", path.read_text(), re.M))
        self.seconds = int(notes.get("Takes", "30 s").removesuffix(" s"))
        self.needs = notes.get("Needs", "").split()
        self.always_shows = notes.get("Shows") == "always"
        self.heavy = "Heavy" in notes
        self.safe_setting = notes.get("Safe")

    def run(self, **variables):
        """Returns the outcome, what was seen, and all of the output."""
        for need in self.needs:
            if not os.access(NEEDS[need], os.R_OK):
                advice = "; run tests/open/prepare.sh" if need in OTHERS else ""
                return NOT_RUN, f"it needs {need}, and cannot open {NEEDS[need]}{advice}", ""
        limit = 60 + 2 * self.seconds
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            done = subprocess.run(
                ["timeout", "--foreground", "--signal=KILL", str(limit), *ISOLATED,
                 sys.executable, self.path, os.path.abspath(GIMBAL)],
                stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace",
                cwd=folder, env={**os.environ, **OTHERS, **variables, "TMPDIR": folder})
        output = done.stdout + done.stderr
        word, seen = [("", ""), *re.findall(r"^(ok|DEFECT): (.*)", done.stdout, re.M)][-1]
        if outcome := {("DEFECT", 1): SHOWN, ("ok", 0): NOT_SHOWN}.get((word, done.returncode)):
            return outcome, seen, output
        if done.returncode in (137, -9):
            return NO_VERDICT, f"it was killed; its limit is {limit} s", output
        return NO_VERDICT, (output.strip() or f"exit {done.returncode}").splitlines()[-1], output


def scripts():
    """Longest first, so that no worker is left alone at the end."""
    paths = (path for path in sorted(FOLDER.glob("*.py")) if path.stem.split("_")[0] != "rig")
    return sorted(map(Script, paths), key=lambda script: -script.seconds)
