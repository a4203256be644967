"""`gimbal check`, beside the bidders."""

import json
import shutil
import signal
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path

from ..rig.generator import GENERATOR
from .machine import Machine
from .plan import Server

CHECK_RATE = 300
CLOCK_SKEW_SECONDS = 0.1


class History:
    """It is recorded from now until judge()."""

    def __init__(self, machine: Machine, flags: Sequence[str]) -> None:
        self._path = machine.scratch / "check.history"
        self._path.unlink(missing_ok=True)
        self._check = machine.launch(
            "check", GENERATOR, "check", "--cluster", machine.plan.seeds, *flags,
            "--rate", CHECK_RATE, "--seconds", 1e6, "--record", self._path, "--no-judge",
            "--wall-clock")

    def judge(self, outages: Iterable[tuple[Server, float, float]]) -> str:
        """Outages are in Unix time. The report has them, so their length is not judged."""
        self._check.send_signal(signal.SIGINT)
        self._check.wait()
        listed = self._path.with_name("outages.json")
        listed.write_text(json.dumps([
            {"host": server.host, "from_ns": round((start - CLOCK_SKEW_SECONDS) * 1e9),
             "to_ns": round((end + CLOCK_SKEW_SECONDS) * 1e9)} for server, start, end in outages]))
        judged = subprocess.run([GENERATOR, "check", self._path, "--outages", listed,
                                 "--allow-outages", "--json"], capture_output=True, text=True)
        broken = json.loads(judged.stdout or "{}").get("violations", {judged.stderr: 1})
        return "passed" if judged.returncode == 0 else "FAILED: " + ", ".join(
            f"{name} {count}" for name, count in broken.items() if count)

    def keep_in(self, folder: Path) -> None:
        """After judge(), so that it can be judged again."""
        folder.mkdir()
        for path in (self._path, self._path.with_name("outages.json")):
            shutil.copy(path, folder)
