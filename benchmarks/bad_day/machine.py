"""The processes, packet filter and files of one machine."""

import contextlib
import gzip
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from .plan import SERVER_PORTS, Plan


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def holds_by(deadline: float, condition: Callable[[], object]) -> bool:
    """A process that does not answer counts as a no."""
    while True:
        with contextlib.suppress(OSError):
            if condition():
                return True
        if time.time() > deadline:
            return False
        time.sleep(0.1)


def _stat(pid: int | str) -> list[str]:
    """The fields of /proc/PID/stat from the process's state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


class Machine:
    def __init__(self, plan: Plan, index: int, results: Path, scratch: Path) -> None:
        self.plan, self.index, self.address = plan, index, plan.addresses[index]
        self.is_control, self.is_client = index == 0, 0 < index <= plan.clients
        self.server = next((each for each in plan.servers if each.host == self.address), None)
        self._results, self.scratch = results, scratch.resolve() / f"{plan.system}-{index}"
        self._notes: list[str] = []
        for folder in (results, self.scratch):
            folder.mkdir(parents=True, exist_ok=True)

    def note(self, text: str) -> None:
        """What it did or could not do, for the report."""
        self._notes.append(text)

    def take_notes(self) -> list[str]:
        notes, self._notes = self._notes, []
        return notes

    def save(self, name: str, result: dict) -> None:
        with gzip.open(self._results / f"{name}.{self.index}.json.gz", "wt") as file:
            json.dump(result, file, separators=(",", ":"))

    def launch(self, name: str, *command: object,
               stdin: int = subprocess.DEVNULL) -> subprocess.Popen:
        """Starts a process that may outlive this one."""
        with (self.scratch / f"{name}.log").open("a") as log:
            process = subprocess.Popen(list(map(str, command)), stdin=stdin, stdout=log, stderr=log)
        (self.scratch / f"{name}.pid").write_text(f"{process.pid} {_stat(process.pid)[19]}")
        return process

    def last_words(self, name: str) -> str:
        return (self.scratch / f"{name}.log").read_text(errors="replace")[-200:].strip()

    def pid(self, name: str) -> int | None:
        """None unless it runs. Its start time tells it from a later one with the same number."""
        with contextlib.suppress(OSError):
            pid, started = (self.scratch / f"{name}.pid").read_text().split()
            stat = _stat(pid)
            # The first thread is a zombie while the others still hold the ports.
            if stat[19] == started and (stat[0] != "Z" or stat[17] != "1"):
                return int(pid)
        return None

    def signal(self, name: str, number: int) -> None:
        if pid := self.pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill_all(self) -> None:
        for path in self.scratch.glob("*.pid"):
            self.signal(path.stem, signal.SIGKILL)

    def drop_packets(self, senders: Sequence[str], percent: int) -> None:
        """On the servers' and coordinator's ports. It replaces the last call, and 0 ends it."""
        ports = f"{self.plan.server_port}-{self.plan.server_port + SERVER_PORTS + 1}"
        self._drop([], "input", percent, [
            f"ip saddr {{ {', '.join(senders)} }} tcp {end} {ports}" for end in ("sport", "dport")])

    def drop_in_router(self, side: Sequence[str], other_side: Sequence[str], percent: int) -> None:
        """Both ways, for all machines at once, and without taking their CPUs to say so."""
        self._drop(["nsenter", "--net", f"--target={self.plan.router}"], "forward", percent, [
            f"ip saddr {{ {', '.join(senders)} }} ip daddr {{ {', '.join(receivers)} }}"
            for senders, receivers in ((side, other_side), (other_side, side))])

    @staticmethod
    def _drop(enter: list[str], hook: str, percent: int, matches: list[str]) -> None:
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(f"{match} {chance} drop; " for match in matches)
        script = "add table ip bad_day\ndelete table ip bad_day\n"
        if percent:
            chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rules}}}"
            script += f"table ip bad_day {{\n{chain}\n}}\n"
        done = subprocess.run([*enter, "nft", "-f", "-"], input=script, text=True,
                              capture_output=True)
        if done.returncode != 0:
            raise OSError(f"nft: {done.stderr.strip()[:100]}")
