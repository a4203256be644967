"""One child process, and the faults that can befall it."""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import time
from pathlib import Path

GIMBAL = Path(os.environ.get("GIMBAL", Path(__file__).parents[2] / "build/gimbal")).resolve()

# For a loaded machine. Only a test that is going to fail waits this long.
PATIENCE = 60

# A race should end the process, so that the test notices.
os.environ.setdefault("TSAN_OPTIONS", "halt_on_error=1")


def wait_until(condition, what="the condition", timeout=PATIENCE):
    """Returns the condition's first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(0.02)
    return result


def run_gimbal(*args, **options):
    command = [GIMBAL, *map(str, args)]
    return subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE, **options)


def pause_together(processes):
    """Signals them all before it waits for any, so that the last ones have no time to take over from the first."""
    for process in processes:
        os.kill(process.pid, signal.SIGSTOP)
    for process in processes:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)


class Host:
    """Where a process runs. Gimbal takes servers with the same address for one machine."""

    def __init__(self, address="127.0.0.1"):
        self.address = address

    def command(self, *words):
        # setpriv ends it if the test runner dies without cleaning up.
        return [str(word) for word in ("setpriv", "--pdeathsig", "KILL", *words)]


class Process:
    """`command` and `environment` may be changed before a start."""

    def __init__(self, name, port, command, folder, host=Host(), environment=()):
        self.name, self.port, self.host = name, port, host
        self.address = f"{host.address}:{port}"
        self.environment = dict(environment)
        self.command = [str(word) for word in command]
        self.log_path = folder / f"{name}.log"
        self._popen = None
        self._ended_by_test = False

    def start(self):
        with open(self.log_path, "ab") as log:
            self._popen = subprocess.Popen(self.host.command(*self.command), stdin=subprocess.DEVNULL,
                                           stdout=log, stderr=log, env={**os.environ, **self.environment})
        self._ended_by_test = False
        return self

    @property
    def pid(self):
        return self._popen.pid

    def kill(self, how=signal.SIGKILL):
        """Returns its exit code."""
        self.signal(how)
        return self.wait()

    def terminate(self):
        """Does not wait."""
        self._popen.terminate()

    def signal(self, how, spares_the_witness=False):
        """Does not wait. A kill takes a server's witness too, as the loss of its machine would."""
        if how == signal.SIGKILL and not spares_the_witness:
            for child in self.children():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(child, how)
        self._ended_by_test |= how in (signal.SIGKILL, signal.SIGTERM)
        self._popen.send_signal(how)

    def children(self):
        if not self.running():
            return []
        listed = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text()
        return [int(pid) for pid in listed.split()]

    def wait(self, timeout=PATIENCE):
        """For one that was told to end. Returns its exit code."""
        self._ended_by_test = True
        return self._popen.wait(timeout)

    def restart(self):
        self.kill()
        self.start()

    def pause(self):
        pause_together([self])

    def resume(self):
        self._popen.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def thread_stopped(self, name):
        """Only that thread stands still, as it would in a system call that hangs."""
        seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
        thread = next(int(task.name) for task in Path(f"/proc/{self.pid}/task").iterdir()
                      if (task / "comm").read_text().strip() == name)
        ptrace = lambda request: ctypes.CDLL(None).ptrace(request, thread, None, None) == 0
        assert ptrace(seize) and ptrace(interrupt)
        os.waitpid(thread, any_thread)
        try:
            yield
        finally:
            ptrace(detach)

    def running(self):
        return self._popen.poll() is None

    def crashed(self):
        return not self.running() and not self._ended_by_test

    def log(self):
        return self.log_path.read_text(errors="replace")

    def resident_bytes(self):
        return self._status_bytes("VmRSS")

    def peak_resident_bytes(self):
        return self._status_bytes("VmHWM")

    def _status_bytes(self, name):
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(re.search(rf"{name}:\s+(\d+)", status)[1]) * 1024

    def cpu_seconds(self):
        user, system = Path(f"/proc/{self.pid}/stat").read_text().split()[13:15]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def descriptors(self):
        return len(os.listdir(f"/proc/{self.pid}/fd"))
